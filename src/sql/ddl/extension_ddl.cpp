#include "sql/ddl/extension_ddl.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/catalog/extensions.h"
#include "sql/ddl/drop.h"

namespace holdfast::sql {
namespace {

void create_extension(CatalogEditor& editor, const std::string& name,
                      const ast::ChangeExtensions& statement) {
  if (std::ranges::count(kKnownExtensions, name, &KnownExtension::name) == 0) {
    throw_unsupported(fmt::format("extension \"{}\"", name));
  }
  DataAccess& access = editor.get_access();
  const std::string key = make_extension_key(name);
  if (!access.get_reader().read_entry(kCatalogTree, key, ReadMode::kLatest) &&
      access.get_writer().insert_entry(kCatalogTree, key,
                                       encode_catalog_entry(access.get_writer().allocate_id()))) {
    const std::string schema_name = statement.schema == kCatalogSchema || name == "plpgsql"
                                        ? std::string(kCatalogSchema)
                                        : editor.qualify_new_name({statement.schema, name}).schema;
    const std::string schema = encode_catalog_entry(*editor.open_reader().find_schema(schema_name));
    access.get_writer().put_entry(kCatalogTree, make_extension_schema_key(name), schema);
    return;
  }
  const std::string message = fmt::format("extension \"{}\" already exists", name);
  if (!statement.is_conditional) throw_sql_error(sqlstate::kDuplicateObject, message);
  editor.send_notice(message + ", skipping", sqlstate::kDuplicateObject);
}

}  // namespace

void change_extensions(CatalogEditor& editor, const ast::ChangeExtensions& statement) {
  using Action = ast::ChangeExtensions::Action;
  DataAccess& access = editor.get_access();
  for (const std::string& name : statement.names) {
    if (statement.action == Action::kCreate) {
      create_extension(editor, name, statement);
    } else if (!access.get_reader().read_entry(kCatalogTree, make_extension_key(name),
                                               ReadMode::kLatest)) {
      const std::string message = fmt::format("extension \"{}\" does not exist", name);
      if (!statement.is_conditional) throw_sql_error(sqlstate::kUndefinedObject, message);
      editor.send_notice(message + ", skipping");
    } else if (statement.action == Action::kDrop) {
      drop_extension(editor, name, statement.is_cascade);
    }
  }
}

}  // namespace holdfast::sql

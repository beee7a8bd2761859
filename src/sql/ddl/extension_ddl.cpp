#include "sql/ddl/extension_ddl.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/catalog/extensions.h"

namespace holdfast::sql {
namespace {

void create_extension(CatalogEditor& editor, const std::string& name, bool if_not_exists) {
  if (std::ranges::count(kKnownExtensions, name, &KnownExtension::name) == 0) {
    throw_unsupported(fmt::format("extension \"{}\"", name));
  }
  DataAccess& access = editor.get_access();
  const std::string key = make_extension_key(name);
  if (!access.get_reader().read_entry(kCatalogTree, key, ReadMode::kLatest) &&
      access.get_writer().insert_entry(kCatalogTree, key,
                                       encode_catalog_entry(access.get_writer().allocate_id()))) {
    return;
  }
  const std::string message = fmt::format("extension \"{}\" already exists", name);
  if (!if_not_exists) throw_sql_error(sqlstate::kDuplicateObject, message);
  editor.send_notice(message + ", skipping", sqlstate::kDuplicateObject);
}

}  // namespace

void change_extensions(CatalogEditor& editor, const ast::ChangeExtensions& statement) {
  using Action = ast::ChangeExtensions::Action;
  DataAccess& access = editor.get_access();
  for (const std::string& name : statement.names) {
    if (statement.action == Action::kCreate) {
      create_extension(editor, name, statement.is_conditional);
    } else if (!access.get_reader().read_entry(kCatalogTree, make_extension_key(name),
                                               ReadMode::kLatest)) {
      const std::string message = fmt::format("extension \"{}\" does not exist", name);
      if (!statement.is_conditional) throw_sql_error(sqlstate::kUndefinedObject, message);
      editor.send_notice(message + ", skipping");
    } else if (statement.action == Action::kDrop) {
      access.get_writer().erase_entry(kCatalogTree, make_extension_key(name));
    }
  }
}

}  // namespace holdfast::sql

#include "sql/ddl/schema_ddl.h"
#include <fmt/format.h>
#include <set>
#include "sql/catalog/virtual_tables.h"
#include "sql/ddl/defaults_ddl.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/role_ddl.h"

namespace holdfast::sql {
namespace {

std::optional<SchemaDefinition> lock_schema(CatalogEditor& editor, std::string_view name,
                                            LockMode mode) {
  editor.get_access().get_locks().lock_key(kCatalogTree, make_schema_key(name), mode);
  return editor.open_reader().find_schema(name);
}

}  // namespace

void store_schema(CatalogEditor& editor, const SchemaDefinition& schema) {
  editor.get_access().get_writer().put_entry(kCatalogTree, make_schema_key(schema.name),
                                             encode_catalog_entry(schema));
}

void create_schema(CatalogEditor& editor, const ast::CreateSchema& statement) {
  const std::string name(resolve_role_name(editor.get_context(), statement.name));
  if (name.starts_with("pg_")) {
    throw SqlException({.sqlstate = sqlstate::kReservedName,
                        .message = fmt::format("unacceptable schema name \"{}\"", name),
                        .detail = "The prefix \"pg_\" is reserved for system schemas."});
  }
  if (editor.open_reader().find_schema(name) || lock_schema(editor, name, LockMode::kForUpdate)) {
    const std::string message = fmt::format("schema \"{}\" already exists", name);
    if (!statement.if_not_exists) throw_sql_error(sqlstate::kDuplicateSchema, message);
    editor.send_notice(message + ", skipping", sqlstate::kDuplicateSchema);
    return;
  }
  if (name == kPublicSchema) {
    store_schema(editor,
                 {.id = find_builtin_schema(name)->id, .name = name, .is_usage_revoked = true});
    return warn_about_new_owners(editor, statement.new_owners);
  }
  DataAccess& access = editor.get_access();
  const ObjectId id = access.get_writer().allocate_id();
  store_schema(editor, {.id = id, .name = name});
  if (!access.get_reader().read_entry(kCatalogTree, make_schema_marker_key(), ReadMode::kLatest)) {
    access.get_writer().put_entry(kCatalogTree, make_schema_marker_key(),
                                  encode_catalog_entry(true));
  }
  grant_on_created_schema(editor, id);
  warn_about_new_owners(editor, statement.new_owners);
}

void drop_schemas(CatalogEditor& editor, const ast::DropSchema& statement) {
  for (const std::string& name : std::set(statement.names.begin(), statement.names.end())) {
    const std::optional<SchemaDefinition> schema = lock_schema(editor, name, LockMode::kForUpdate);
    if (!schema) {
      if (!statement.if_exists) throw_undefined_schema(name);
      editor.send_notice(fmt::format("schema \"{}\" does not exist, skipping", name));
      continue;
    }
    if (schema->id < kFirstUserTree && name != kPublicSchema)
      throw_unsupported("dropping schema " + name);
    drop_schema_contents(editor, *schema, statement.is_cascade);
    drop_schema_defaults(editor, schema->id);
    if (name == kPublicSchema) {
      store_schema(editor,
                   {.id = schema->id, .name = name, .is_usage_revoked = true, .is_dropped = true});
    } else {
      editor.get_access().get_writer().erase_entry(kCatalogTree, make_schema_key(schema->name));
    }
  }
}

void change_public_usage(CatalogEditor& editor, const ast::Grant& statement) {
  SchemaDefinition schema = *lock_schema(editor, kPublicSchema, LockMode::kForNoKeyUpdate);
  if (std::exchange(schema.is_usage_revoked, statement.is_revoke) != statement.is_revoke)
    store_schema(editor, schema);
}

void set_schema_comment(CatalogEditor& editor, const ast::CommentOnSchema& statement) {
  auto schema = lock_schema(editor, statement.name, LockMode::kForNoKeyUpdate);
  if (!schema) throw_undefined_schema(statement.name);
  schema->comment = statement.text;
  store_schema(editor, *schema);
}

}  // namespace holdfast::sql

#include "sql/ddl/catalog_editor.h"

#include <fmt/format.h>

#include "sql/catalog/authorizer.h"
#include "sql/catalog/enums.h"
#include "sql/system_catalog/definition_text.h"

namespace holdfast::sql {

namespace {

// `stored_value` is an encoded StoredDefinition, or is empty.
std::set<ObjectId> decode_constraint_ids(std::string_view stored_value) {
  std::set<ObjectId> ids;
  if (stored_value.empty()) return ids;
  const auto definition = decode_value<StoredDefinition>(stored_value);
  if (const auto* table = std::get_if<TableDefinition>(&definition)) {
    for (const auto& [name, id] : table->list_constraints()) ids.insert(id);
  }
  return ids;
}

void update_constraint_entries(DataAccess& access, ObjectId table_id, std::string_view old_value,
                               std::string_view new_value) {
  std::set<ObjectId> old_ids = decode_constraint_ids(old_value);
  for (const ObjectId id : decode_constraint_ids(new_value)) {
    if (old_ids.erase(id) > 0) continue;
    access.put_entry(kCatalogTree, make_constraint_key(id), encode_value(table_id));
  }
  for (const ObjectId id : old_ids) {
    const std::string key = make_constraint_key(id);
    if (access.read_entry(kCatalogTree, key, ReadMode::kLatest)) {
      access.erase_entry(kCatalogTree, key);
    }
  }
}

}  // namespace

CatalogReader& CatalogEditor::open_reader() {
  flush_changes();
  return reader_.emplace(context_, ReadMode::kLatest);
}

void CatalogEditor::bind_under_locks(
    const std::function<void(const BindingContext&)>& bind_and_lock) {
  flush_changes();
  const auto use_catalog = [&](CatalogReader& catalog) {
    bind_and_lock({get_function_registry(), catalog, context_, nullptr, parameters_});
  };
  read_catalog_under_locks(context_, use_catalog, [](ObjectId) { return true; });
}

std::optional<RelationEntry> CatalogEditor::lock_relation(const ast::RelationName& name,
                                                          LockMode mode, WaitPolicy policy) {
  open_reader().check_schema_usage(name.schema);
  // The name may refer to another relation after the wait, so it is resolved again.
  for (ObjectId locked_id = kNoObject;;) {
    std::optional<RelationEntry> entry = open_reader().find_relation(name.schema, name.name);
    if (!entry || entry->table_id == locked_id) return entry;
    if (entry->kind == RelationKind::kVirtualTable) {
      throw_sql_error(sqlstate::kInsufficientPrivilege,
                      fmt::format("permission denied: \"{}\" is a system catalog", name.name));
    }
    if (required_privileges_) check_any_privilege(context_, entry->table_id, *required_privileges_);
    if (!lock_table(get_access(), entry->table_id, mode, policy)) {
      throw_sql_error(sqlstate::kLockNotAvailable,
                      fmt::format("could not obtain lock on relation \"{}\"", name.name));
    }
    get_access().refresh_snapshot();
    locked_id = entry->table_id;
  }
}

std::optional<RelationEntry> CatalogEditor::lock_existing_relation(const ast::RelationName& name,
                                                                   LockMode mode, bool if_exists) {
  std::optional<RelationEntry> entry = lock_relation(name, mode);
  if (entry) return entry;
  if (!if_exists) open_reader().check_schema_exists(name.schema);
  if (!if_exists) throw_undefined_relation({name.schema, name.name});
  send_notice(fmt::format("relation \"{}\" does not exist, skipping", name.name));
  return std::nullopt;
}

void CatalogEditor::lock_referenced_relation(ObjectId id) const {
  if (id < kFirstUserTree) return;
  const auto find_relation = [&] {
    return CatalogReader(context_, ReadMode::kLatest).find_relation(id);
  };
  const std::optional<RelationEntry> relation = find_relation();
  if (relation) lock_table(get_access(), relation->table_id, LockMode::kAccessShare);
  if (find_relation()) return;
  throw_undefined_relation({.name = relation ? relation->name : std::to_string(to_integer(id))});
}

std::string CatalogEditor::store_expression(const ast::Expression& expression,
                                            const BindingRecord& record) {
  for (const ObjectId id : record.regclass_ids) lock_referenced_relation(id);
  return make_stored_expression(expression, record, open_reader());
}

void CatalogEditor::reject_if_in_use(TreeId id, std::string_view command_name,
                                     std::string_view name) const {
  if (std::ranges::count(context_.cursor_object_ids, id) == 0) return;
  throw SqlException(
      {.sqlstate = sqlstate::kObjectInUse,
       .message = fmt::format(
           "cannot {} \"{}\" because it is being used by active queries in this session",
           command_name, name),
       .hint = "Close the cursors that read it first."});
}

StoredDefinition& CatalogEditor::edit_definition(ObjectId id, LockMode mode) {
  DataAccess& access = get_access();
  const std::string key = make_definition_key(id);
  lock_table(access, id, mode);
  access.lock_key(kCatalogTree, key, LockMode::kForUpdate);
  access.refresh_snapshot();
  if (const auto edited = definitions_by_id_.find(id); edited != definitions_by_id_.end()) {
    return edited->second.definition;
  }
  const std::optional<Entry> entry = access.read_entry(kCatalogTree, key, ReadMode::kLocking);
  if (!entry || (entry->is_newer_than_snapshot &&
                 context_.concurrency_mode == ConcurrencyMode::kTransactionSnapshot)) {
    throw_concurrent_change(fmt::format("the relation with OID {}", to_integer(id)));
  }
  auto definition = decode_value<StoredDefinition>(entry->value);
  ReleaseTraces traces;
  if (auto* table = std::get_if<TableDefinition>(&definition)) {
    traces = find_release_traces(*table, access);
    CatalogReader catalog(context_, ReadMode::kLatest);
    upgrade_definition(*table, catalog, context_);
  }
  // The upgrade alone is no change, so it is stored with the first one.
  EditedDefinition& edited = definitions_by_id_[id];
  edited.stored_value = encode_value(definition);
  edited.definition = std::move(definition);
  edited.unstored_traces = traces;
  return edited.definition;
}

void CatalogEditor::store_release_traces(ObjectId id, EditedDefinition& edited) const {
  const ReleaseTraces traces = std::exchange(edited.unstored_traces, {});
  const auto* table = std::get_if<TableDefinition>(&edited.definition);
  // An invalid view stays incomplete, so even the lack of traces is stored before it changes.
  const bool is_incomplete = table != nullptr && !table->extension->text->upgrade->is_complete;
  if (!traces.has_first_release && !traces.has_second_release && !is_incomplete) return;
  const std::string key = make_release_traces_key(id);
  if (!get_access().read_entry(kCatalogTree, key, ReadMode::kLatest))
    get_access().put_entry(kCatalogTree, key, encode_value(traces));
}

TableDefinition& CatalogEditor::edit_table(ObjectId id, LockMode mode) {
  return std::get<TableDefinition>(edit_definition(id, mode));
}

SequenceDefinition& CatalogEditor::edit_sequence(ObjectId id, LockMode mode) {
  return std::get<SequenceDefinition>(edit_definition(id, mode));
}

TableDefinition& CatalogEditor::edit_table(const ast::RelationName& name, LockMode mode) {
  const std::optional<RelationEntry> entry = lock_existing_relation(name, mode);
  if (entry->kind != RelationKind::kTable) throw_wrong_kind(name.name, RelationKind::kTable);
  return edit_table(entry->id, mode);
}

ast::RelationName CatalogEditor::qualify_new_name(ast::RelationName name) {
  if (name.schema.empty()) {
    const std::vector<std::string>& path = open_reader().get_search_path();
    if (path.empty())
      throw_sql_error(sqlstate::kInvalidSchemaName, "no schema has been selected to create in");
    name.schema = path.front();
  }
  if (name.schema == kPublicSchema) return name;
  get_access().lock_key(kCatalogTree, make_schema_key(name.schema), LockMode::kForKeyShare);
  const std::optional<SchemaDefinition> schema = open_reader().find_schema(name.schema);
  if (!schema) throw_undefined_schema(name.schema);
  if (schema->id < kFirstUserTree) {
    throw_sql_error(sqlstate::kInsufficientPrivilege,
                    fmt::format("permission denied to create \"{}.{}\"", name.schema, name.name));
  }
  return name;
}

bool CatalogEditor::is_creation_skipped(const ast::RelationName& name, bool if_not_exists) {
  if (!if_not_exists) return false;
  const std::string key = make_name_key(name.schema, name.name);
  flush_changes();
  if (!get_access().read_entry(kCatalogTree, key, ReadMode::kLatest)) {
    // Concurrent statements with IF NOT EXISTS wait here, so that only the first one creates.
    get_access().lock_key(kCatalogTree, key, LockMode::kForUpdate);
    if (!get_access().read_entry(kCatalogTree, key, ReadMode::kLocking)) return false;
  }
  send_notice(fmt::format("relation \"{}\" already exists, skipping", name.name),
              sqlstate::kDuplicateTable);
  return true;
}

ObjectId CatalogEditor::register_relation(const ast::RelationName& name, RelationKind kind) {
  const ObjectId id = get_access().allocate_id();
  created_relations_.push_back({kind, id, id, name.name, {{name.schema}}});
  add_name(created_relations_.back());
  return id;
}

TableDefinition& CatalogEditor::create_table(const ast::RelationName& name, RelationKind kind) {
  const ObjectId id = register_relation(name, kind);
  const TreeId tree_id = kind == RelationKind::kTable ? get_access().allocate_id() : kNoObject;
  return definitions_by_id_[id].definition.emplace<TableDefinition>(TableDefinition{
      .id = id,
      .name = name.name,
      .kind = kind,
      .tree_id = tree_id,
      .extension = {{.schema = name.schema, .text = {{.upgrade = {{.is_complete = true}}}}}}});
}

SequenceDefinition& CatalogEditor::create_sequence(const ast::RelationName& name) {
  const ObjectId id = register_relation(name, RelationKind::kSequence);
  return definitions_by_id_[id].definition.emplace<SequenceDefinition>(
      SequenceDefinition{.id = id, .name = name.name, .extension = {{name.schema}}});
}

void CatalogEditor::add_name(const RelationEntry& entry) {
  const std::string value = encode_value(entry);
  if (!get_access().insert_entry(kCatalogTree, make_name_key(entry.get_schema_name(), entry.name),
                                 value)) {
    throw_sql_error(sqlstate::kDuplicateTable,
                    fmt::format("relation \"{}\" already exists", entry.name));
  }
  // In PostgreSQL, the relation's row type would need the name.
  if (entry.kind != RelationKind::kIndex &&
      get_access().read_entry(kCatalogTree, make_type_name_key(entry.get_schema_name(), entry.name),
                              ReadMode::kLatest)) {
    throw_sql_error(sqlstate::kDuplicateObject,
                    fmt::format("type \"{}\" already exists", entry.name));
  }
  get_access().put_entry(kCatalogTree, make_id_key(entry.id), value);
}

void CatalogEditor::rename_relation(RelationEntry entry, const ast::RelationName& new_name) {
  const std::string old_key = make_name_key(entry.get_schema_name(), entry.name);
  entry.name = new_name.name;
  entry.extension->schema = new_name.schema;
  add_name(entry);
  get_access().erase_entry(kCatalogTree, old_key);
}

void CatalogEditor::remove_name(const RelationEntry& entry) {
  const ObjectId id = entry.id;
  get_access().erase_entry(kCatalogTree, make_name_key(entry.get_schema_name(), entry.name));
  get_access().erase_entry(kCatalogTree, make_id_key(id));
  for (const std::string& key : {make_ascii_columns_key(id), make_index_version_key(id)}) {
    if (get_access().read_entry(kCatalogTree, key, ReadMode::kLatest))
      get_access().erase_entry(kCatalogTree, key);
  }
}

void CatalogEditor::remove_definition(ObjectId id) {
  EditedDefinition& edited = definitions_by_id_.at(id);
  edited.is_removed = true;
  store_release_traces(id, edited);
  update_constraint_entries(get_access(), id, edited.stored_value, "");
  std::visit([&](const auto& definition) { remove_name(make_relation_entry(definition)); },
             edited.definition);
  get_access().erase_entry(kCatalogTree, make_definition_key(id));
}

bool CatalogEditor::is_removed(ObjectId id) const {
  const auto edited = definitions_by_id_.find(id);
  return edited != definitions_by_id_.end() && edited->second.is_removed;
}

void CatalogEditor::lock_used_enums(const TableDefinition& table) const {
  for (const ObjectId id : find_enum_references(table)) {
    get_access().lock_key(kCatalogTree, make_enum_key(id), LockMode::kForKeyShare);
    if (!get_access().read_entry(kCatalogTree, make_enum_key(id), ReadMode::kLatest)) {
      throw_concurrent_change("an enum type");
    }
  }
}

void CatalogEditor::flush_changes() {
  for (auto& [id, edited] : definitions_by_id_) {
    if (edited.is_removed) continue;
    std::string value = encode_value(edited.definition);
    if (value == edited.stored_value) continue;
    if (const auto* table = std::get_if<TableDefinition>(&edited.definition)) {
      lock_used_enums(*table);
    }
    store_release_traces(id, edited);
    get_access().put_entry(kCatalogTree, make_definition_key(id), value);
    update_constraint_entries(get_access(), id, edited.stored_value, value);
    edited.stored_value = std::move(value);
  }
  get_access().advance_command();
}

void CatalogEditor::send_notice(std::string message, SqlState sqlstate) const {
  context_.session.send_notice("NOTICE", {.sqlstate = sqlstate, .message = std::move(message)});
}

}  // namespace holdfast::sql

#include "sql/ddl/catalog_editor.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "sql/binder/definition_binder.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/generated_names.h"
#include "sql/ddl/pending_checks.h"
#include "sql/ddl/row_type_uses.h"
#include "sql/ddl/temporary_objects.h"
#include "sql/distribution/distributed_tables.h"
#include "sql/migration/catalog_migration.h"
#include "txn/system_trees.h"

namespace holdfast::sql {

namespace {

CatalogValues derive_entries(const StoredDefinition& definition) {
  const auto* table = std::get_if<TableDefinition>(&definition);
  return table != nullptr ? make_derived_entries(*table) : CatalogValues();
}

bool is_converted_value(DataAccess& access, std::string_view key, std::string_view value) {
  return has_released_catalog(access, ReadMode::kSnapshot) &&
         CatalogStore(access, ReadMode::kSnapshot).read_value(key) == value;
}

void lock_referenced_relation(DataAccess& access, ObjectId id) {
  const auto find_relation = [&] {
    return CatalogReader(access, ReadMode::kLatest).find_relation(id);
  };
  const std::optional<RelationEntry> relation = find_relation();
  if (relation) lock_table(access, relation->table_id, LockMode::kAccessShare);
  if (find_relation()) return;
  throw_undefined_relation({.name = relation ? relation->name : std::to_string(to_integer(id))});
}

// Returns whether the entry still exists once it is locked against DROP.
bool lock_referenced_entry(DataAccess& access, const std::string& key) {
  access.get_locks().lock_key(kCatalogTree, key, LockMode::kForKeyShare);
  return access.get_reader().read_entry(kCatalogTree, key, ReadMode::kLatest).has_value();
}

// Returns an empty string if there is none.
std::string read_current_definition(DataAccess& access, ObjectId id) {
  const std::optional<Entry> entry =
      access.get_reader().read_entry(kCatalogTree, make_definition_key(id), ReadMode::kCurrent);
  return std::string(entry ? entry->value : "");
}

// A routine that the statement has called may have stored a change that the next one would undo.
void reject_nested_change(DataAccess& access, const TableDefinition& table,
                          std::string_view expected_value) {
  if (read_current_definition(access, table.id) != expected_value)
    throw_object_in_use("alter table", table.name);
}

void lock_schema_name(DataAccess& access, const std::string& schema) {
  access.get_locks().lock_key(kCatalogTree, make_schema_key(schema), LockMode::kForKeyShare);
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
    bind_and_lock({get_function_registry(), catalog, context_, parameters_});
  };
  read_catalog_under_locks(context_, use_catalog, [](ObjectId) { return true; });
}

void CatalogEditor::resolve_under_locks(
    absl::FunctionRef<TreeDependencies(const BindingContext&)> resolve) {
  do {
    lock_dependencies(resolve(open_binding_context()));
  } while (!reader_.value().get_read_set().is_current(get_access(), ReadMode::kLatest));
}

StoredExpression CatalogEditor::define_locked_expression(const ast::Expression& expression,
                                                         const ExpressionOptions& options) {
  StoredExpression stored;
  resolve_under_locks([&](const BindingContext& context) {
    stored = define_expression(expression, options, context);
    return collect_dependencies(stored, kNoObject);
  });
  return stored;
}

void CatalogEditor::lock_dependencies(const TreeDependencies& dependencies) const {
  std::set<ObjectId> relation_ids = dependencies.relation_ids;
  for (const auto& [id, number] : dependencies.columns) relation_ids.insert(id);
  for (const ObjectId id : relation_ids) {
    if (id >= kFirstUserTree) lock_table(get_access(), id, LockMode::kAccessShare);
  }
  for (const ObjectId id : dependencies.enum_ids)
    lock_referenced_entry(get_access(), make_enum_key(id));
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
    if (mode != LockMode::kAccessShare) check_restriction(entry->schema);
    if (required_privileges_) check_any_privilege(context_, entry->table_id, *required_privileges_);
    if (!lock_table(get_access(), entry->table_id, mode, policy)) {
      throw_sql_error(sqlstate::kLockNotAvailable,
                      fmt::format("could not obtain lock on relation \"{}\"", name.name));
    }
    // has_locked_temporary_object() finds this lock even after the relation is dropped.
    if (is_temporary_schema(entry->schema)) lock_schema_name(get_access(), entry->schema);
    get_access().get_reader().refresh_snapshot();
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

std::vector<TablePtr> CatalogEditor::lock_hierarchy(ObjectId root_id, LockMode mode) {
  flush_changes();
  std::vector<ObjectId> ids = {root_id};
  std::set<ObjectId> listed_ids;
  std::vector<TablePtr> tables;
  while (tables.size() < ids.size()) {
    const ObjectId id = ids[tables.size()];
    lock_table(get_access(), id, mode);
    const TablePtr table = CatalogReader(get_access(), ReadMode::kLatest).find_table(id);
    if (!table) throw_concurrent_change(fmt::format("the relation with OID {}", to_integer(id)));
    for (const ChildTable& child : table->children) {
      if (listed_ids.insert(child.id).second) ids.push_back(child.id);
    }
    tables.push_back(table);
  }
  get_access().get_reader().refresh_snapshot();
  return tables;
}

CatalogEditor::ReferenceScope::~ReferenceScope() {
  for (auto& ids = editor_.referenced_ids_; ids.size() > outer_count_; ids.pop_back())
    editor_.definitions_by_id_[ids.back()].is_referenced = false;
}

StoredDefinition& CatalogEditor::reference_definition(ObjectId id) {
  EditedDefinition& edited = definitions_by_id_[id];
  if (!std::exchange(edited.is_referenced, true)) referenced_ids_.push_back(id);
  unflushed_ids_.insert(id);
  return edited.definition;
}

StoredDefinition& CatalogEditor::edit_definition(ObjectId id, LockMode mode) {
  DataAccess& access = get_access();
  const std::string key = make_definition_key(id);
  store_migrated_catalog(access);
  record_change(id);
  lock_table(access, id, mode);
  access.get_locks().lock_key(kCatalogTree, key, LockMode::kForUpdate);
  access.get_reader().refresh_snapshot();
  if (const auto edited = definitions_by_id_.find(id); edited != definitions_by_id_.end()) {
    if (is_at_least(mode, edited->second.lock_mode)) edited->second.lock_mode = mode;
    return reference_definition(id);
  }
  const std::optional<Entry> entry =
      access.get_reader().read_entry(kCatalogTree, key, ReadMode::kLocking);
  const std::string value(entry ? entry->value : "");
  // The migration makes an entry newer without changing it.
  if (!entry || (entry->is_newer_than_snapshot &&
                 context_.concurrency_mode == ConcurrencyMode::kTransactionSnapshot &&
                 !is_converted_value(access, key, value))) {
    throw_concurrent_change(fmt::format("the relation with OID {}", to_integer(id)));
  }
  EditedDefinition edited{decode_catalog_entry<StoredDefinition>(value), value};
  edited.lock_mode = mode;
  std::visit([this](const auto& definition) { check_restriction(definition.schema); },
             edited.definition);
  edited.derived_entries = derive_entries(edited.definition);
  if (const auto* table = std::get_if<TableDefinition>(&edited.definition))
    edited_tables_.add_table(*table);
  definitions_by_id_.emplace(id, std::move(edited));
  return reference_definition(id);
}

TableDefinition& CatalogEditor::edit_table(ObjectId id, LockMode mode) {
  return std::get<TableDefinition>(edit_definition(id, mode));
}

void CatalogEditor::edit_children(const TableDefinition& parent,
                                  absl::FunctionRef<void(TableDefinition&)> edit) {
  if (parent.children.empty()) return;
  bool& is_referenced = definitions_by_id_.at(parent.id).is_referenced;
  const absl::Cleanup restore_reference = [&, old_value = std::exchange(is_referenced, false)] {
    is_referenced = old_value;
    unflushed_ids_.insert(parent.id);
  };
  for (const ChildTable& link : std::vector(parent.children)) {
    const ReferenceScope references(*this);
    edit(edit_child(parent, link.id));
  }
}

SequenceDefinition& CatalogEditor::edit_sequence(ObjectId id, LockMode mode) {
  return std::get<SequenceDefinition>(edit_definition(id, mode));
}

TableDefinition& CatalogEditor::edit_table(const ast::RelationName& name, LockMode mode) {
  TableDefinition& table = edit_stored_relation(name, mode);
  if (table.is_materialized_view()) throw_wrong_kind(name.name, RelationKind::kTable);
  return table;
}

TableDefinition& CatalogEditor::edit_stored_relation(const ast::RelationName& name, LockMode mode) {
  const std::optional<RelationEntry> entry = lock_existing_relation(name, mode);
  if (entry->kind != RelationKind::kTable) throw_wrong_kind(name.name, RelationKind::kTable);
  return edit_table(entry->id, mode);
}

void CatalogEditor::check_restriction(std::string_view schema) const {
  if (denial_ && !is_temporary_schema(schema)) throw SqlException(*denial_);
}

ast::RelationName CatalogEditor::qualify_new_name(ast::RelationName name) {
  if (name.schema.empty()) {
    const std::vector<std::string>& path = open_reader().get_search_path();
    if (path.empty())
      throw_sql_error(sqlstate::kInvalidSchemaName, "no schema has been selected to create in");
    name.schema = path.front();
  }
  check_restriction(name.schema);
  if (is_temporary_schema(name.schema)) {
    std::string own_schema = open_temporary_schema(*this, name.name);
    if (name.schema != kTemporarySchemaAlias && name.schema != own_schema)
      throw_sql_error(sqlstate::kInvalidTableDefinition,
                      "cannot create relations in temporary schemas of other sessions");
    name.schema = std::move(own_schema);
  }
  lock_schema_name(get_access(), name.schema);
  const std::optional<SchemaDefinition> schema = open_reader().find_schema(name.schema);
  if (!schema) throw_undefined_schema(name.schema);
  if (schema->id < kFirstUserTree && name.schema != kPublicSchema) {
    throw_sql_error(sqlstate::kInsufficientPrivilege,
                    fmt::format("permission denied to create \"{}.{}\"", name.schema, name.name));
  }
  return name;
}

bool CatalogEditor::is_creation_skipped(const ast::RelationName& name, bool if_not_exists) {
  if (!if_not_exists) return false;
  const std::string key = make_name_key(name.schema, name.name);
  flush_changes();
  if (!get_access().get_reader().read_entry(kCatalogTree, key, ReadMode::kLatest)) {
    // Concurrent statements with IF NOT EXISTS wait here, so that only the first one creates.
    get_access().get_locks().lock_key(kCatalogTree, key, LockMode::kForUpdate);
    if (!get_access().get_reader().read_entry(kCatalogTree, key, ReadMode::kLocking)) return false;
  }
  send_notice(fmt::format("relation \"{}\" already exists, skipping", name.name),
              sqlstate::kDuplicateTable);
  return true;
}

ObjectId CatalogEditor::register_relation(const ast::RelationName& name, RelationKind kind) {
  const ObjectId id = get_access().get_writer().allocate_id();
  created_relations_.push_back({kind, id, id, name.schema, name.name});
  add_name(created_relations_.back());
  return id;
}

TableDefinition& CatalogEditor::create_table(const ast::RelationName& name, RelationKind kind) {
  const ObjectId id = register_relation(name, kind);
  const TreeId tree_id =
      kind == RelationKind::kTable ? get_access().get_writer().allocate_id() : kNoObject;
  return reference_definition(id).emplace<TableDefinition>(TableDefinition{
      .id = id, .schema = name.schema, .name = name.name, .kind = kind, .tree_id = tree_id});
}

SequenceDefinition& CatalogEditor::create_sequence(const ast::RelationName& name) {
  const ObjectId id = register_relation(name, RelationKind::kSequence);
  return reference_definition(id).emplace<SequenceDefinition>(
      SequenceDefinition{.id = id, .schema = name.schema, .name = name.name});
}

void CatalogEditor::add_name(const RelationEntry& entry) {
  record_change(entry.id);
  if (first_named_id_ == kNoObject) first_named_id_ = entry.id;
  if (is_temporary_schema(entry.schema)) context_.session.add_temporary_name(entry.name);
  const std::string value = encode_catalog_entry(entry);
  if (!get_access().get_writer().insert_entry(kCatalogTree, make_name_key(entry.schema, entry.name),
                                              value)) {
    throw_sql_error(sqlstate::kDuplicateTable,
                    fmt::format("relation \"{}\" already exists", entry.name));
  }
  // In PostgreSQL, the relation's row type would need the name.
  if (entry.kind != RelationKind::kIndex &&
      get_access().get_reader().read_entry(
          kCatalogTree, make_type_name_key(entry.schema, entry.name), ReadMode::kLatest)) {
    throw_sql_error(sqlstate::kDuplicateObject,
                    fmt::format("type \"{}\" already exists", entry.name));
  }
  get_access().get_writer().put_entry(kCatalogTree, make_id_key(entry.id), value);
}

void CatalogEditor::rename_relation(RelationEntry entry, const ast::RelationName& new_name) {
  const std::string old_key = make_name_key(entry.schema, entry.name);
  entry.name = new_name.name;
  entry.schema = new_name.schema;
  add_name(entry);
  get_access().get_writer().erase_entry(kCatalogTree, old_key);
}

void CatalogEditor::remove_name(const RelationEntry& entry) {
  const ObjectId id = entry.id;
  get_access().get_writer().erase_entry(kCatalogTree, make_name_key(entry.schema, entry.name));
  get_access().get_writer().erase_entry(kCatalogTree, make_id_key(id));
}

void CatalogEditor::remove_definition(ObjectId id) {
  EditedDefinition& edited = definitions_by_id_.at(id);
  edited.is_removed = true;
  update_derived_entries(edited, {});
  std::visit([&](const auto& definition) { remove_name(make_relation_entry(definition)); },
             edited.definition);
  get_access().get_writer().erase_entry(kCatalogTree, make_definition_key(id));
}

bool CatalogEditor::is_removed(ObjectId id) const {
  const auto edited = definitions_by_id_.find(id);
  return edited != definitions_by_id_.end() && edited->second.is_removed;
}

void CatalogEditor::lock_referenced_object(const DependencyEntry& dependency) const {
  DataAccess& access = get_access();
  const ObjectId id = dependency.referenced_id;
  if (dependency.referenced_kind == ReferencedKind::kEnum) {
    if (!lock_referenced_entry(access, make_enum_key(id))) throw_concurrent_change("an enum type");
  } else if (dependency.referenced_kind == ReferencedKind::kRoutine) {
    if (!lock_referenced_entry(access, make_routine_key(id))) throw_concurrent_change("a function");
  } else if (dependency.referenced_kind == ReferencedKind::kSchema) {
    const auto find_name = [&]() -> std::optional<std::string> {
      const auto schemas = CatalogReader(access, ReadMode::kLatest).list_schemas();
      const auto schema = std::ranges::find(schemas, id, &SchemaDefinition::id);
      return schema != schemas.end() ? std::optional(schema->name) : std::nullopt;
    };
    const std::optional<std::string> name = find_name();
    if (!name || !lock_referenced_entry(access, make_schema_key(*name)) || !find_name()) {
      throw_undefined_schema(name.value_or(std::to_string(to_integer(id))));
    }
  } else {
    lock_referenced_relation(access, id);
  }
}

void CatalogEditor::update_derived_entries(EditedDefinition& edited, CatalogValues entries) const {
  CatalogValues old_entries = std::exchange(edited.derived_entries, std::move(entries));
  for (const auto& [key, value] : edited.derived_entries) {
    if (old_entries.erase(key) > 0) continue;
    if (get_key_kind(key) == CatalogKeyKind::kDependency) {
      lock_referenced_object(decode_catalog_entry<DependencyEntry>(value));
    }
    get_access().get_writer().put_entry(kCatalogTree, key, value);
  }
  for (const auto& [key, value] : old_entries)
    get_access().get_writer().erase_entry(kCatalogTree, key);
}

void CatalogEditor::check_edited_tables() {
  CatalogReader& catalog = open_reader();
  for (const auto& [id, edited] : definitions_by_id_) {
    const auto* table = std::get_if<TableDefinition>(&edited.definition);
    if (table == nullptr || edited.is_removed) continue;
    check_distribution_rules(*table, catalog);
    if (table->shard_column != 0) continue;
    for (const ColumnDefinition& column : table->columns) {
      if (column.missing_value)
        context_.distribution->add_copied_value(column.name, *column.missing_value);
    }
  }
}

void CatalogEditor::reload_edited_tables() {
  for (auto& [id, edited] : definitions_by_id_) {
    auto* table = std::get_if<TableDefinition>(&edited.definition);
    if (table == nullptr || edited.is_removed) continue;
    std::string value = read_current_definition(get_access(), id);
    if (value == edited.stored_value || value.empty()) continue;
    *table = std::get<TableDefinition>(decode_catalog_entry<StoredDefinition>(value));
    edited.derived_entries = derive_entries(edited.definition);
    edited.stored_value = std::move(value);
  }
}

void CatalogEditor::run_with_old_definition(const TableDefinition& old_table,
                                            absl::FunctionRef<void()> run) {
  DataAccess& access = get_access();
  const auto store_value = [&](std::string_view value) {
    access.get_writer().put_entry(kCatalogTree, make_definition_key(old_table.id), value);
    access.advance_command();
  };
  const std::string old_value = encode_catalog_entry(StoredDefinition(old_table));
  store_value(old_value);
  run();
  reject_nested_change(access, old_table, old_value);
  store_value(definitions_by_id_.at(old_table.id).stored_value);
}

void CatalogEditor::check_table_change(const EditedDefinition& edited,
                                       CatalogReader& catalog) const {
  const auto& table = std::get<TableDefinition>(edited.definition);
  reject_nested_change(get_access(), table, edited.stored_value);
  const auto old_table =
      std::get<TableDefinition>(decode_catalog_entry<StoredDefinition>(edited.stored_value));
  used_objects_.check_table_change(old_table, table);
  reject_pending_events(old_table, table, get_access());
  check_row_type_change(old_table, table, catalog);
}

void CatalogEditor::store_definition(ObjectId id, EditedDefinition& edited) {
  auto* table = std::get_if<TableDefinition>(&edited.definition);
  if (table != nullptr) update_not_null_names(*table);
  std::string value = encode_catalog_entry(edited.definition);
  if (value == edited.stored_value) return;
  CatalogReader catalog(get_access(), ReadMode::kLatest);
  if (table != nullptr && !context_.session.get_temporary_schema().name.empty())
    check_persistence(*table, catalog);
  if (table != nullptr && !edited.stored_value.empty()) check_table_change(edited, catalog);
  if (table != nullptr) edited_tables_.add_table(*table);
  get_access().get_writer().put_entry(kCatalogTree, make_definition_key(id), value);
  update_derived_entries(edited, derive_entries(edited.definition));
  edited.stored_value = std::move(value);
}

void CatalogEditor::flush_changes() {
  for (auto id = unflushed_ids_.begin(); id != unflushed_ids_.end();) {
    EditedDefinition& edited = definitions_by_id_.at(*id);
    if (!edited.is_removed) store_definition(*id, edited);
    id = edited.is_referenced && !edited.is_removed ? std::next(id) : unflushed_ids_.erase(id);
  }
  get_access().advance_command();
}

void CatalogEditor::send_notice(std::string message, SqlState sqlstate) const {
  if (!sends_notices_) return;
  context_.session.send_notice("NOTICE", {.sqlstate = sqlstate, .message = std::move(message)});
}

}  // namespace holdfast::sql

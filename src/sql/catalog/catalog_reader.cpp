#include "sql/catalog/catalog_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>

#include "common/lru_cache.h"
#include "sql/catalog/absent_relations.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/extensions.h"
#include "sql/catalog/harmless_changes.h"
#include "sql/catalog/implicit_role.h"
#include "sql/catalog/virtual_tables.h"
#include "sql/parser/name_text.h"
#include "txn/table_lock_key.h"

namespace holdfast::sql {
namespace {

template <typename Value = RelationEntry>
std::optional<Value> decode_entry(const std::optional<std::string>& value) {
  if (!value) return std::nullopt;
  return decode_catalog_entry<Value>(*value);
}

template <typename Definition>
std::shared_ptr<const Definition> decode_definition(std::string_view value) {
  auto stored = decode_catalog_entry<StoredDefinition>(value);
  auto* definition = std::get_if<Definition>(&stored);
  return definition ? std::make_shared<const Definition>(std::move(*definition)) : nullptr;
}

// The cache's key is the encoding itself, so no change of the catalog can outdate an entry.
TablePtr decode_shared_table(std::string_view value) {
  constexpr std::size_t kCapacityBytes = std::size_t{32} << 20;
  static std::mutex mutex;
  static LruCache<TablePtr> tables(kCapacityBytes);
  {
    const std::scoped_lock lock(mutex);
    if (const TablePtr* table = tables.find_value(value)) return *table;
  }
  TablePtr table = decode_definition<TableDefinition>(value);
  if (table == nullptr) return nullptr;
  const std::scoped_lock lock(mutex);
  tables.insert_value(value, table,
                      value.size() + sizeof(TableDefinition) +
                          table->columns.size() * sizeof(ColumnDefinition) +
                          table->indexes.size() * sizeof(IndexDefinition));
  return table;
}

// Follows a lookup that has found `name` in `schema`. See kImplicitRoleMark.
void check_temporary_name(std::string_view schema, std::string_view name,
                          const ExecutionContext* context, std::optional<RoleId>& plan_role_id) {
  if (context == nullptr || schema == kTemporarySchemaAlias || !is_temporary_schema(schema)) return;
  plan_role_id = context->role_id;
  if (std::ranges::count(context->cursor_object_ids, kImplicitRoleMark) == 0) return;
  throw SqlException(
      {.sqlstate = sqlstate::kInsufficientPrivilege,
       .message = fmt::format("permission denied for temporary object {}", name),
       .detail = "A foreign key action or a deferred trigger is running as another role.",
       .hint = "Qualify the name with its schema, or with pg_temp for the temporary object."});
}

}  // namespace

bool CatalogReadSet::is_current(DataAccess& access, ReadMode mode) const {
  const std::optional<std::uint64_t> version = access.get_reader().get_stable_catalog_version();
  if (version && version == load_relaxed(validated_version_)) return true;
  CatalogStore store(access, mode);
  for (const auto& [key, value] : values_by_key_) {
    if (store.read_value(key) != value) return false;
  }
  if (version && version == access.get_reader().get_stable_catalog_version()) {
    store_relaxed(validated_version_, *version);
  }
  return true;
}

void CatalogReadSet::merge_entries(const CatalogReadSet& other) {
  values_by_key_.insert(other.values_by_key_.begin(), other.values_by_key_.end());
  validated_version_ = CatalogReadSet::kNoVersion;
}

const std::optional<std::string>& CatalogReader::read_value(std::string key) {
  auto& values = read_set_.values_by_key_;
  if (const auto known = values.find(key); known != values.end()) return known->second;
  std::optional<std::string> value = store_.read_value(key);
  read_set_.validated_version_ = CatalogReadSet::kNoVersion;
  return values.emplace(std::move(key), std::move(value)).first->second;
}

std::optional<SchemaDefinition> CatalogReader::find_schema(std::string_view name) {
  if (auto schema =
          decode_entry<SchemaDefinition>(read_value(make_schema_key(resolve_schema_alias(name)))))
    return schema->is_dropped ? std::nullopt : schema;
  const SchemaDefinition* schema = find_builtin_schema(name);
  return schema == nullptr ? std::nullopt : std::optional(*schema);
}

std::vector<SchemaDefinition> CatalogReader::list_schemas() {
  auto schemas = store_.list_entries<SchemaDefinition>(make_schema_key(""));
  for (const SchemaDefinition& schema : get_builtin_schemas()) {
    if (std::ranges::count(schemas, schema.id, &SchemaDefinition::id) == 0)
      schemas.push_back(schema);
  }
  std::erase_if(schemas, std::mem_fn(&SchemaDefinition::is_dropped));
  return schemas;
}

bool CatalogReader::has_schema_usage(const SchemaDefinition& schema) {
  if (context_ == nullptr || is_usable_by_public(schema)) return true;
  if (is_temporary_schema(schema.name))
    return schema.name == resolve_schema_alias(kTemporarySchemaAlias);
  read_set_.role_id_ = context_->role_id;
  const auto role = context_->authorizer.find_role(*this, context_->user_name);
  const bool has_usage =
      role && role->id == context_->role_id &&
      (read_authorization(*this, *role).get_privileges(schema.id) & kUsagePrivilege) != 0;
  read_set_.schema_usages_[schema.id] = has_usage;
  return has_usage;
}

void CatalogReader::check_schema_exists(std::string_view name) {
  if (!name.empty() && !find_schema(name)) throw_undefined_schema(name);
}

void CatalogReader::check_schema_usage(std::string_view name) {
  if (name.empty() || name == kCatalogSchema) return;
  const std::optional<SchemaDefinition> schema = find_schema(name);
  if (!schema || has_schema_usage(*schema)) return;
  if (is_temporary_schema(name))
    throw_unsupported("access to the temporary objects of another session");
  throw_sql_error(sqlstate::kInsufficientPrivilege,
                  fmt::format("permission denied for schema {}", name));
}

const std::vector<std::string>& CatalogReader::get_search_path() {
  if (search_path_) return *search_path_;
  if (context_ == nullptr) return search_path_.emplace({std::string(kPublicSchema)});
  if (context_->running_plan != nullptr) read_set_.search_path_ = context_->get_search_path_text();
  if (!read_set_.search_path_) read_set_.search_path_ = context_->search_path;
  std::vector<std::string> path;
  for (std::string& name : parse_identifier_list(*read_set_.search_path_, ',').value_or(path)) {
    if (name == "$user") {
      // Without the marker, all roles share their plans.
      if (!read_value(make_schema_marker_key())) continue;
      read_set_.role_id_ = context_->role_id;
      name = context_->user_name;
    }
    if (name == kTemporarySchemaAlias) {
      name = resolve_schema_alias(kTemporarySchemaAlias);
    } else if (name != kCatalogSchema) {
      const std::optional<SchemaDefinition> schema = find_schema(name);
      if (!schema || !has_schema_usage(*schema)) continue;
    }
    if (std::ranges::count(path, name) == 0) path.push_back(std::move(name));
  }
  return search_path_.emplace(std::move(path));
}

std::vector<std::string> CatalogReader::list_searched_schemas() {
  std::vector<std::string> names = get_search_path();
  if (std::ranges::count(names, kCatalogSchema) == 0) names.emplace(names.begin(), kCatalogSchema);
  return names;
}

std::vector<std::string> CatalogReader::list_searched_schemas(std::string_view name) {
  std::vector<std::string> names = list_searched_schemas();
  if (context_ == nullptr || std::ranges::any_of(names, is_temporary_schema)) return names;
  const NameFilter filter = make_name_filter(name);
  if ((context_->session.get_temporary_schema().object_names & filter) == 0) {
    read_set_.permanent_names_ |= filter;
  } else {
    names.emplace(names.begin(), resolve_schema_alias(kTemporarySchemaAlias));
  }
  return names;
}

std::string_view CatalogReader::resolve_schema_alias(std::string_view name) {
  if (name != kTemporarySchemaAlias || context_ == nullptr) return name;
  const std::string& own_name = context_->session.get_temporary_schema().name;
  if (read_set_.temporary_schema_ != own_name) read_set_.temporary_schema_ = own_name;
  return own_name.empty() ? name : std::string_view(*read_set_.temporary_schema_);
}

std::optional<RelationEntry> CatalogReader::find_relation(std::string_view schema,
                                                          std::string_view name) {
  if (!schema.empty()) {
    if (const TablePtr table = find_virtual_table(schema, name)) return make_relation_entry(*table);
    if (schema == kCatalogSchema) return std::nullopt;
    auto relation = decode_entry(read_value(make_name_key(resolve_schema_alias(schema), name)));
    if (relation) check_temporary_name(schema, name, context_, read_set_.role_id_);
    return relation;
  }
  for (const std::string& searched_schema : list_searched_schemas(name)) {
    std::optional<RelationEntry> relation = find_relation(searched_schema, name);
    if (relation && relation->id != excluded_id_) return relation;
  }
  return std::nullopt;
}

std::optional<RelationEntry> CatalogReader::find_relation(ObjectId id) {
  if (const TablePtr table = find_virtual_table(id)) return make_relation_entry(*table);
  return decode_entry(read_value(make_id_key(id)));
}

TablePtr CatalogReader::get_table(const ast::RelationName& name) {
  const std::optional<RelationEntry> entry = find_relation(name.schema, name.name);
  if (!entry) throw_undefined_relation(name);
  if (entry->kind == RelationKind::kIndex || entry->kind == RelationKind::kSequence ||
      entry->kind >= RelationKind::kCompositeType) {
    throw_wrong_kind(name.name, RelationKind::kTable);
  }
  // With ReadMode::kLatest, a DROP may have been published since the name was read.
  TablePtr table = find_table(entry->id);
  if (!table) throw_undefined_relation(name);
  return table;
}

TablePtr CatalogReader::find_table(ObjectId id) {
  if (id < kFirstUserTree) return find_virtual_table(id);
  if (const auto known = tables_by_id_.find(id); known != tables_by_id_.end()) return known->second;
  const std::optional<std::string>& value = read_value(make_definition_key(id));
  return tables_by_id_[id] = value ? decode_shared_table(*value) : nullptr;
}

SequencePtr CatalogReader::find_sequence(ObjectId id) {
  const std::optional<std::string>& value = read_value(make_definition_key(id));
  return value ? decode_definition<SequenceDefinition>(*value) : nullptr;
}

TablePtr CatalogReader::find_constraint_table(ObjectId id) {
  const auto table_id = decode_entry<ObjectId>(read_value(make_constraint_key(id)));
  return table_id ? find_table(*table_id) : nullptr;
}

std::vector<DependencyEntry> CatalogReader::list_dependents(ObjectId referenced_id) {
  return store_.list_entries<DependencyEntry>(make_dependents_prefix(referenced_id));
}

std::vector<TablePtr> CatalogReader::select_tables(std::span<const RelationEntry> entries) {
  std::vector<TablePtr> tables;
  for (const RelationEntry& entry : entries) {
    if (entry.kind != RelationKind::kTable && entry.kind != RelationKind::kView) continue;
    if (TablePtr table = find_table(entry.id)) tables.push_back(std::move(table));
  }
  return tables;
}

std::vector<TablePtr> CatalogReader::select_type_relations(std::span<const RelationEntry> entries,
                                                           RelationKind kind) {
  std::vector<TablePtr> types;
  for (const RelationEntry& entry : entries) {
    if (TablePtr type = entry.kind == kind ? find_table(entry.id) : nullptr)
      types.push_back(std::move(type));
  }
  return types;
}

RelationKind CatalogReader::get_declared_kind(const RelationEntry& entry) {
  const TablePtr table = entry.kind == RelationKind::kTable ? find_table(entry.id) : nullptr;
  return table && table->is_materialized_view() ? RelationKind::kMaterializedView : entry.kind;
}

std::vector<SequencePtr> CatalogReader::select_sequences(std::span<const RelationEntry> entries) {
  std::vector<SequencePtr> sequences;
  for (const RelationEntry& entry : entries) {
    if (entry.kind != RelationKind::kSequence) continue;
    if (SequencePtr sequence = find_sequence(entry.id)) sequences.push_back(std::move(sequence));
  }
  return sequences;
}

std::vector<RelationEntry> CatalogReader::list_relations() {
  return store_.list_entries<RelationEntry>(make_name_key(kPublicSchema, ""));
}

std::optional<EnumDefinition> CatalogReader::find_enum(std::string_view schema,
                                                       std::string_view name) {
  if (!schema.empty()) {
    const auto id =
        decode_entry<ObjectId>(read_value(make_type_name_key(resolve_schema_alias(schema), name)));
    if (id) check_temporary_name(schema, name, context_, read_set_.role_id_);
    return id ? find_enum(*id) : std::nullopt;
  }
  for (const std::string& searched_schema : list_searched_schemas(name)) {
    if (auto definition = find_enum(searched_schema, name)) return definition;
  }
  return std::nullopt;
}

std::optional<EnumDefinition> CatalogReader::find_enum(ObjectId id) {
  return decode_entry<EnumDefinition>(read_value(make_enum_key(id)));
}

std::vector<EnumDefinition> CatalogReader::list_enums() {
  return store_.list_entries<EnumDefinition>(make_catalog_key(CatalogKeyKind::kEnum));
}

RoutinePtr CatalogReader::find_stored_routine(ObjectId id) {
  if (const auto known = routines_by_id_.find(id); known != routines_by_id_.end())
    return known->second;
  auto routine = decode_entry<RoutineDefinition>(read_value(make_routine_key(id)));
  return routines_by_id_[id] =
             routine ? std::make_shared<const RoutineDefinition>(std::move(*routine)) : nullptr;
}

std::vector<RoutinePtr> CatalogReader::find_stored_routines(std::string_view schema,
                                                            std::string_view name) {
  using IdList = std::vector<ObjectId>;
  std::vector<RoutinePtr> routines;
  for (const ObjectId id :
       decode_entry<IdList>(read_value(make_routine_name_key(resolve_schema_alias(schema), name)))
           .value_or(IdList())) {
    // With ReadMode::kLatest, a DROP may have been published since the name was read.
    if (RoutinePtr routine = find_stored_routine(id)) routines.push_back(std::move(routine));
  }
  return routines;
}

std::vector<RoutinePtr> CatalogReader::list_stored_routines() {
  std::vector<RoutinePtr> routines;
  for (RoutineDefinition& routine :
       store_.list_entries<RoutineDefinition>(make_catalog_key(CatalogKeyKind::kRoutine))) {
    routines.push_back(std::make_shared<const RoutineDefinition>(std::move(routine)));
  }
  return routines;
}

std::optional<RoleDefinition> CatalogReader::find_role(std::string_view name) {
  if (auto role = decode_entry<RoleDefinition>(read_value(make_role_key(name)))) return role;
  if (name != kMonitorRoleName) return std::nullopt;
  return RoleDefinition{.id = kMonitorRoleId, .name = std::string(name)};
}

std::vector<RoleDefinition> CatalogReader::list_roles() {
  return store_.list_entries<RoleDefinition>(make_role_key(""));
}

std::optional<InstalledExtension> CatalogReader::find_extension(std::string_view name) {
  const std::optional<std::string> id = read_value(make_extension_key(name));
  if (!id) return std::nullopt;
  const std::optional<std::string> schema = read_value(make_extension_schema_key(name));
  return InstalledExtension{
      decode_catalog_entry<ObjectId>(*id),
      schema
          ? decode_catalog_entry<SchemaDefinition>(*schema)
          : *find_schema(
                std::ranges::find(kKnownExtensions, name, &KnownExtension::name)->released_schema)};
}

RoleId CatalogReader::get_schema_owner_id() {
  return decode_entry<RoleId>(read_value(make_schema_owner_key())).value_or(kInitialRoleId);
}

ast::RelationName qualify_stored_name(ast::RelationName name) {
  if (name.schema.empty()) {
    name.schema = find_virtual_table(kCatalogSchema, name.name) ? kCatalogSchema : kPublicSchema;
  }
  return name;
}

void throw_undefined_relation(const ast::RelationName& name) {
  if ((name.schema.empty() || name.schema == "pg_catalog") && is_absent_system_relation(name.name))
    throw_unsupported(fmt::format("the system relation {}", name.name));
  throw SqlException({.sqlstate = sqlstate::kUndefinedTable,
                      .message = fmt::format("relation \"{}{}{}\" does not exist", name.schema,
                                             name.schema.empty() ? "" : ".", name.name),
                      .position = name.location + 1});
}

void throw_undefined_schema(std::string_view name) {
  throw_sql_error(sqlstate::kInvalidSchemaName, fmt::format("schema \"{}\" does not exist", name));
}

void throw_wrong_kind(std::string_view name, RelationKind expected_kind) {
  throw_sql_error(
      sqlstate::kWrongObjectType,
      fmt::format("\"{}\" is not {} {}", name, expected_kind == RelationKind::kIndex ? "an" : "a",
                  get_kind_name(expected_kind)));
}

void throw_concurrent_change(std::string_view description) {
  throw SqlException({.sqlstate = sqlstate::kSerializationFailure,
                      .message = fmt::format(
                          "could not serialize access due to concurrent update of {}", description),
                      .hint = "Retry the transaction."});
}

void read_catalog(ExecutionContext& context, absl::FunctionRef<void(CatalogReader&)> read) {
  while (true) {
    CatalogReader catalog(context);
    std::exception_ptr failure;
    try {
      return read(catalog);
    } catch (const SqlException& exception) {
      if (exception.get_error().sqlstate != sqlstate::kUndefinedTable) throw;
      failure = std::current_exception();
    }
    const ReadMode mode = get_catalog_read_mode(context.concurrency_mode);
    if (catalog.get_read_set().is_current(context.access, mode)) std::rethrow_exception(failure);
  }
}

void read_catalog_under_locks(ExecutionContext& context,
                              const std::function<void(CatalogReader&)>& read_and_lock,
                              absl::FunctionRef<bool(ObjectId)> is_written) {
  while (true) {
    CatalogReadSet read_set;
    read_catalog(context, [&](CatalogReader& catalog) {
      read_and_lock(catalog);
      read_set = catalog.get_read_set();
    });
    context.access.get_reader().refresh_snapshot();
    if (read_set.is_current(context.access, ReadMode::kLatest)) return;
    if (context.concurrency_mode == ConcurrencyMode::kTransactionSnapshot) {
      if (has_only_harmless_changes(read_set, context, is_written)) return;
      throw_concurrent_change("a table definition");
    }
  }
}

bool lock_table(DataAccess& access, ObjectId table_id, LockMode mode, WaitPolicy policy) {
  return access.get_locks().lock_key(kTableLockSpace, make_table_lock_key(table_id), mode, policy);
}

}  // namespace holdfast::sql

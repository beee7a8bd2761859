#pragma once

// Reads the catalog, which is a set of entries in kCatalogTree.
//
// A statement reads the catalog in its own view (get_catalog_read_mode), so that an old snapshot
// never uses a newer index. After it has its table locks, a statement that writes or locks rows
// checks its read set against ReadMode::kLatest. If that differs, it refreshes its snapshot and
// plans again, or fails with 40001 under a transaction snapshot (but see harmless_changes.h).

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/catalog_store.h"
#include "sql/catalog/definitions.h"
#include "sql/catalog/dependency_entries.h"
#include "sql/catalog/routine_definition.h"
#include "sql/execution_context.h"
#include "sql/types/format_settings.h"

namespace holdfast::sql {

using TablePtr = std::shared_ptr<const TableDefinition>;
using SequencePtr = std::shared_ptr<const SequenceDefinition>;

inline ReadMode get_catalog_read_mode(ConcurrencyMode mode) {
  return mode == ConcurrencyMode::kTwoPhaseLocking ? ReadMode::kLatest : ReadMode::kSnapshot;
}

// The catalog entries that a plan was built from, including those found absent.
class CatalogReadSet {
 public:
  // Returns whether every entry reads the same in `mode`. While the stable catalog version is that
  // of the last successful call, it reads nothing. Otherwise it may suspend.
  [[nodiscard]] bool is_current(DataAccess& access, ReadMode mode) const;

  // Returns whether the lookups would search the same schemas for the statement of `context`, and
  // the literals that chose an index would have the same values.
  [[nodiscard]] bool matches_session(const ExecutionContext& context) const {
    return (!search_path_ || *search_path_ == context.search_path) &&
           (!role_id_ || *role_id_ == context.role_id) &&
           matches_temporary_schema(context.session.get_temporary_schema()) &&
           (!needs_row_security_ || context.session.get_setting("row_security") != "off") &&
           (!time_zone_ || *time_zone_ == context.format_settings.time_zone) &&
           (!literal_settings_ || *literal_settings_ == get_literal_settings(context));
  }
  // Adds the entries of `other` whose keys this set lacks.
  void merge_entries(const CatalogReadSet& other);
  [[nodiscard]] const CatalogEntries& get_entries() const { return values_by_key_; }
  // Whether the lookups found that the role has USAGE, by the id of the schema.
  [[nodiscard]] const std::map<ObjectId, bool>& get_schema_usages() const { return schema_usages_; }

 private:
  friend class CatalogReader;

  using LiteralSettings = std::pair<absl::TimeZone, bool>;
  static LiteralSettings get_literal_settings(const ExecutionContext& context) {
    return {context.get_literal_settings().time_zone, context.get_literal_settings().is_day_first};
  }

  [[nodiscard]] bool matches_temporary_schema(const TemporarySchema& schema) const {
    return (permanent_names_ & schema.object_names) == 0 &&
           (!temporary_schema_ || *temporary_schema_ == schema.name);
  }

  CatalogEntries values_by_key_;
  std::map<ObjectId, bool> schema_usages_;

  // Each is absent if no lookup depended on it.
  std::optional<std::string> search_path_;
  std::optional<RoleId> role_id_;
  std::optional<std::string> temporary_schema_;
  std::optional<LiteralSettings> literal_settings_;
  std::optional<absl::TimeZone> time_zone_;
  bool needs_row_security_ = false;
  NameFilter permanent_names_ = 0;  // Their lookups have skipped the temporary schema.
  static constexpr std::uint64_t kNoVersion = ~std::uint64_t{0};
  // Shared by a worker and the write thread.
  mutable std::uint64_t validated_version_ = kNoVersion;
};

// Looks up definitions for one statement. Each entry is read once, so repeated lookups agree. The
// returned definitions outlive the reader. Any lookup may suspend.
//
// An empty `schema` stands for the search path, which is public in a reader without a context.
class CatalogReader {
 public:
  CatalogReader(DataAccess& access, ReadMode mode) : store_(access, mode) {}
  explicit CatalogReader(CatalogStore store) : store_(std::move(store)) {}
  CatalogReader(const ExecutionContext& context, ReadMode mode)
      : store_(context.access, mode), context_(&context) {}
  explicit CatalogReader(const ExecutionContext& context)
      : CatalogReader(context, get_catalog_read_mode(context.concurrency_mode)) {}

  // These two include the built-in schemas. The read set does not cover the list.
  std::optional<SchemaDefinition> find_schema(std::string_view name);
  std::vector<SchemaDefinition> list_schemas();
  bool has_schema_usage(const SchemaDefinition& schema);
  // Throws 3F000. An empty `name` passes.
  void check_schema_exists(std::string_view name);
  // Throws 42501 if the schema exists and the role lacks USAGE. An empty `name` passes.
  void check_schema_usage(std::string_view name);
  // Returns the schemas of search_path that exist and that the role may use.
  const std::vector<std::string>& get_search_path();
  // Like get_search_path, with pg_catalog in front unless the path names it.
  std::vector<std::string> list_searched_schemas();
  // For the relation or the type `name`, which is also searched in the temporary schema.
  std::vector<std::string> list_searched_schemas(std::string_view name);
  // Replaces pg_temp with the name of the session's temporary schema, if it has one.
  std::string_view resolve_schema_alias(std::string_view name);
  // From now on, only a qualified name finds the relation `id`.
  void exclude_from_search(ObjectId id) { excluded_id_ = id; }

  std::optional<RelationEntry> find_relation(std::string_view schema, std::string_view name);
  std::optional<RelationEntry> find_relation(ObjectId id);

  // Returns a table, a view or a virtual table. Throws 42P01 if `name` does not exist, and 42809 if
  // it is an index or a sequence.
  TablePtr get_table(const ast::RelationName& name);
  // These return null if `id` is not an object of that kind.
  TablePtr find_table(ObjectId id);
  SequencePtr find_sequence(ObjectId id);
  TablePtr find_constraint_table(ObjectId id);

  // Returns the uses of a relation, an enum type or a schema. The read set does not cover this.
  std::vector<DependencyEntry> list_dependents(ObjectId referenced_id);

  // Returns the stored tables and views in name order.
  std::vector<TablePtr> list_tables() { return select_tables(list_relations()); }
  // `kind` is kCompositeType or kDomain.
  std::vector<TablePtr> list_type_relations(RelationKind kind) {
    return select_type_relations(list_relations(), kind);
  }
  // Tells a materialized view from a table.
  RelationKind get_declared_kind(const RelationEntry& entry);
  std::vector<SequencePtr> list_sequences() { return select_sequences(list_relations()); }
  // These are like the three lists above, but consider only `entries`.
  std::vector<TablePtr> select_tables(std::span<const RelationEntry> entries);
  std::vector<TablePtr> select_type_relations(std::span<const RelationEntry> entries,
                                              RelationKind kind);
  std::vector<SequencePtr> select_sequences(std::span<const RelationEntry> entries);
  // Returns the stored relations in name order. The read set does not cover this.
  std::vector<RelationEntry> list_relations();

  std::optional<EnumDefinition> find_enum(std::string_view schema, std::string_view name);
  std::optional<EnumDefinition> find_enum(ObjectId id);
  // The read set does not cover this.
  std::vector<EnumDefinition> list_enums();

  // routines.h adds the built-in functions to these three. The read set does not cover the list.
  RoutinePtr find_stored_routine(ObjectId id);
  std::vector<RoutinePtr> find_stored_routines(std::string_view schema, std::string_view name);
  std::vector<RoutinePtr> list_stored_routines();
  std::optional<InstalledExtension> find_extension(std::string_view name);

  // These two know only stored roles; see Authorizer. The read set does not cover the list.
  std::optional<RoleDefinition> find_role(std::string_view name);
  std::vector<RoleDefinition> list_roles();
  RoleId get_schema_owner_id();
  template <typename Content>
  std::optional<Content> find_entry(std::string key) {
    const std::optional<std::string>& value = read_value(std::move(key));
    return value ? std::optional(decode_catalog_entry<Content>(*value)) : std::nullopt;
  }

  // Restricts the read set to statements to which the same policies apply.
  void record_row_security(const ExecutionContext& context) {
    read_set_.role_id_ = context.role_id;
    read_set_.needs_row_security_ = true;
  }

  // Restricts the read set to statements that read dates and times as that of `context` does.
  void record_literal_settings(const ExecutionContext& context) {
    read_set_.literal_settings_ = CatalogReadSet::get_literal_settings(context);
  }
  // Restricts it to statements that run in the time zone of `context`.
  void record_time_zone(const ExecutionContext& context) {
    read_set_.time_zone_ = context.format_settings.time_zone;
  }
  [[nodiscard]] const CatalogReadSet& get_read_set() const { return read_set_; }
  // The results of find_table() so far.
  [[nodiscard]] const std::map<ObjectId, TablePtr>& get_found_tables() const {
    return tables_by_id_;
  }

 private:
  const std::optional<std::string>& read_value(std::string key);

  CatalogStore store_;
  const ExecutionContext* context_ = nullptr;
  std::optional<std::vector<std::string>> search_path_;
  ObjectId excluded_id_ = kNoObject;
  CatalogReadSet read_set_;
  std::map<ObjectId, TablePtr> tables_by_id_;
  std::map<ObjectId, RoutinePtr> routines_by_id_;
};

// Returns `name` with the schema that it has in the stored text of a view.
ast::RelationName qualify_stored_name(ast::RelationName name);

// Throws 42P01 for `name`.
[[noreturn]] void throw_undefined_relation(const ast::RelationName& name);

// Throws 40001 for a relation that another transaction changed.
[[noreturn]] void throw_concurrent_change(std::string_view description);

// Throws 3F000.
[[noreturn]] void throw_undefined_schema(std::string_view name);

// Throws 42809 with the message `"<name>" is not a <expected_kind>`.
[[noreturn]] void throw_wrong_kind(std::string_view name, RelationKind expected_kind);

// Locks a table, view or sequence until the transaction ends. Returns false only with kNoWait.
bool lock_table(DataAccess& access, ObjectId table_id, LockMode mode,
                WaitPolicy policy = WaitPolicy::kWait);

// Calls `read` with a new reader, and again if it throws 42P01 and DDL was published meanwhile. A
// serializable reader can see the name of a table from before that DDL, and no definition.
void read_catalog(ExecutionContext& context, absl::FunctionRef<void(CatalogReader&)> read);

// Calls `read_and_lock`, which looks up tables and locks them, until what it read is the latest
// catalog. Under a transaction snapshot it throws 40001 instead of repeating, unless
// has_only_harmless_changes() with `is_written`.
void read_catalog_under_locks(ExecutionContext& context,
                              const std::function<void(CatalogReader&)>& read_and_lock,
                              absl::FunctionRef<bool(ObjectId)> is_written);

}  // namespace holdfast::sql

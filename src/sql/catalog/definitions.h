#pragma once

// The objects of the catalog. catalog_encoding.cpp numbers their fields.
//
// Storage of a table:
//   rows            In `tree_id`, keyed by the primary key. Without one, keyed by a hidden row id
//                   that the counter of `tree_id` generates.
//   index entry     Key: the index keys, then the row's key. No value.
//   unique entry    If no index key is NULL: the index keys alone, with the row's key as the value.

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/ids.h"
#include "sql/parser/ast_ddl.h"
#include "sql/privilege.h"
#include "sql/resolved/stored_tree.h"
#include "sql/trigger_kinds.h"
#include "sql/types/collation.h"
#include "sql/types/user_type.h"
#include "sql/types/value.h"

namespace holdfast::sql {

// The OID of a catalog object. It is stable, whereas the ids of its trees change with a rewrite.
using ObjectId = TreeId;
inline constexpr ObjectId kNoObject{0};

// 1-based, and never reused within a table.
using ColumnNumber = std::int16_t;

inline constexpr std::string_view kPublicSchema = "public";
inline constexpr std::string_view kCatalogSchema = "pg_catalog";

// The OID of a domain is computed like that of a row type, but no value has it.
constexpr TypeId get_declared_type(TypeId base_type, ObjectId domain_id) {
  return domain_id != kNoObject ? make_row_type(domain_id) : base_type;
}

struct SchemaDefinition {
  ObjectId id{};
  std::string name;
  std::string comment;
  bool is_usage_revoked = false;  // For public: PUBLIC lacks USAGE.
  bool is_dropped = false;        // For public, which exists without an entry.
};

struct InstalledExtension {
  ObjectId id{};
  SchemaDefinition schema;
};

struct NotNullConstraint {
  // Only a constraint that DDL has named has an id, and a row in pg_constraint. Clients of
  // PostgreSQL 15, the version that Holdfast reports, expect none for the others.
  ObjectId id = kNoObject;
  std::string name;
  std::string comment;
  // While a parent has NOT NULL on the column: whether this one remains when the parents drop
  // theirs. Earlier releases left it empty. Then it does if the table declares the column itself.
  std::optional<bool> is_local;
};

struct ColumnDefinition {
  std::string name;
  ColumnNumber number = 0;
  TypeId type_id{};
  std::int32_t type_modifier = -1;
  bool is_not_null = false;
  bool is_dropped = false;  // Invisible to SQL. Old rows may still hold a value of its type.
  // Empty: NULL. For a serial or identity column it is a call of nextval.
  StoredExpression default_expression;
  // Each write computes a generated column, which has no default. It reads no generated column.
  StoredExpression generation_expression;
  IdentityKind identity = IdentityKind::kNone;
  // The value of rows that were stored before the column was added. See encode_missing_value().
  std::optional<std::string> missing_value;
  ObjectId default_id = kNoObject;     // The OID of either expression in pg_attrdef.
  std::optional<Collation> collation;  // Empty: that of the type.
  NotNullConstraint not_null;          // Empty unless `is_not_null`. See update_not_null_names().
  std::string comment;
  bool is_only_inherited = false;  // It is dropped with the columns of the parents.
  ObjectId domain_id = kNoObject;  // If set, `type_id` is the base type of this domain.

  [[nodiscard]] bool is_generated() const { return !generation_expression.is_empty(); }
  [[nodiscard]] Collation get_collation() const {
    return collation.value_or(get_type_collation(type_id));
  }
  void set_collation(Collation value) {
    collation = value == get_type_collation(type_id) ? std::nullopt : std::optional(value);
  }
};

// The format is the binary wire format of get_representation_type(), or the storage format for a
// row type. Precondition: `value` is not NULL.
std::string encode_missing_value(TypeId type, const Value& value);
// Returns NULL if the column has none.
Value decode_missing_value(const ColumnDefinition& column);

struct IndexKey {
  ColumnNumber column_number = 0;  // 0 for an expression.
  StoredExpression expression;
  TypeId type_id{};
  bool is_descending = false;
  bool is_nulls_first = false;
  std::string clauses;  // Like ast::CreateIndex::key_clauses.
  KeyStrategy strategy = KeyStrategy::kOrdered;
  ExclusionOperator exclusion_operator = ExclusionOperator::kNone;  // Set for all keys or for none.

  [[nodiscard]] bool is_ordered() const { return strategy == KeyStrategy::kOrdered; }
};

// Also stands for the PRIMARY KEY, UNIQUE or EXCLUDE constraint of the same name.
struct IndexDefinition {
  ObjectId id{};
  std::string name;
  TreeId tree_id{};  // For the primary key, the table's tree.
  bool is_primary = false;
  bool is_unique = false;
  ObjectId constraint_id = kNoObject;            // kNoObject if CREATE INDEX made it.
  std::vector<IndexKey> keys;                    // Ascending columns for a constraint.
  StoredExpression predicate;                    // Empty unless the index is partial.
  std::vector<ColumnNumber> referenced_columns;  // Of the keys and the predicate, sorted.
  std::vector<ColumnNumber> included_columns;    // INCLUDE. They are not stored in the entries.
  // That with which the entries were computed (index_versions.h). Empty: none.
  std::string function_version;
  bool needs_rebuild = false;  // A task without a session has left entries that may be wrong.
  IndexMethod method = IndexMethod::kBtree;
  bool has_equal_nulls = false;  // NULLS NOT DISTINCT.
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  // A deferrable UNIQUE constraint. It is an exclusion constraint, so `is_unique` is false.
  bool is_deferrable_key = false;
  StorageParameters storage_parameters;  // They have no effect, and are kept for dumps.
  std::string comment;
  std::string constraint_comment;
  ObjectId parent_index_id =
      kNoObject;  // The index of the partitioned table, if it is part of one.
  // A writer looks a constant zone abbreviation of a key or the predicate up in its session's zone.
  bool reads_session_abbreviations = false;

  // Returns whether the entries are in the order of the keys.
  [[nodiscard]] bool is_ordered() const { return std::ranges::all_of(keys, &IndexKey::is_ordered); }
  [[nodiscard]] bool is_inverted() const {
    return keys.front().strategy >= KeyStrategy::kWholeValue;
  }
  [[nodiscard]] bool has_exclusion() const {
    return keys.front().exclusion_operator != ExclusionOperator::kNone;
  }
  [[nodiscard]] bool is_declared_unique() const { return is_unique || is_deferrable_key; }
  [[nodiscard]] std::optional<std::size_t> find_interval_key() const {
    const auto key = std::ranges::find(keys, KeyStrategy::kInterval, &IndexKey::strategy);
    return key != keys.end() ? std::optional<std::size_t>(key - keys.begin()) : std::nullopt;
  }
  // Returns whether a foreign key can reference the keys, so that their change needs kForUpdate.
  [[nodiscard]] bool can_be_referenced() const {
    return is_unique && predicate.is_empty() &&
           std::ranges::find(keys, 0, &IndexKey::column_number) == keys.end();
  }
};

struct CheckDefinition {
  ObjectId id{};
  std::string name;
  StoredExpression expression;
  std::vector<ColumnNumber> referenced_columns;  // Sorted.
  bool is_validated = true;  // False if old rows may violate it. Writes are checked regardless.
  // The migration found that its result may have changed. The table's next write validates it.
  bool needs_revalidation = false;
  std::string comment;
  bool is_no_inherit = false;
  bool is_only_inherited = false;  // As for a column.
};

struct ForeignKeyDefinition {
  ObjectId id{};
  std::string name;
  std::vector<ColumnNumber> columns;
  ObjectId referenced_table_id{};
  // Parallel to `columns`. A permutation of the keys of the referenced index, which is unique.
  std::vector<ColumnNumber> referenced_columns;
  ObjectId referenced_index_id{};
  bool is_match_full = false;
  ReferentialAction on_update = ReferentialAction::kNoAction;
  ReferentialAction on_delete = ReferentialAction::kNoAction;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  bool is_validated = true;
  std::string comment;
  ObjectId parent_id = kNoObject;  // The key of the partitioned table, if it is part of one.
  std::vector<ColumnNumber> padded_columns;  // Unpadded strings that reference a char(n).
};

struct TriggerDefinition {
  ObjectId id{};  // Replacing the trigger changes it.
  std::string name;
  ObjectId routine_id{};
  TriggerTiming timing = TriggerTiming::kAfter;
  std::uint8_t events = 0;  // A union of TriggerEvents.
  bool is_row_level = false;
  TriggerState state = TriggerState::kEnabled;
  std::vector<ColumnNumber> columns;  // UPDATE OF.
  StoredExpression condition;         // WHEN, on the columns of make_trigger_rows(). May be empty.
  std::vector<std::string> arguments;
  std::string old_table_name;  // REFERENCING. Each may be empty.
  std::string new_table_name;
  ObjectId parent_id = kNoObject;      // The trigger of the partitioned table that this one copies.
  ObjectId constraint_id = kNoObject;  // Of a constraint trigger.
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  std::string comment;

  [[nodiscard]] bool has_event(TriggerEvent event) const {
    return (events & to_integer(event)) != 0;
  }
  [[nodiscard]] bool has_transition_table() const {
    return !old_table_name.empty() || !new_table_name.empty();
  }
};

struct PolicyDefinition {
  ObjectId id{};
  std::string name;
  PolicyCommand command = PolicyCommand::kAll;
  bool is_restrictive = false;
  std::vector<RoleId> role_ids;  // Empty: PUBLIC.
  // USING and WITH CHECK. Each is empty, or SELECT FROM the table WHERE the condition.
  StoredQuery filter;
  StoredQuery check;
  std::string comment;
};

// A table's entry in a publication (publications.h).
struct PublicationMember {
  ObjectId id{};
  ObjectId publication_id{};
  std::vector<ColumnNumber> columns;  // Sorted. Empty: all.
  StoredExpression filter;            // May be empty.
};

// Identifies a foreign key that references a table. It may belong to that same table.
struct ForeignKeyReference {
  ObjectId table_id{};
  ObjectId constraint_id{};
};

// One end of a range partition: the values of the leading keys. The others are MINVALUE or
// MAXVALUE.
struct PartitionLimit {
  std::string values;  // See encode_bound_values().
  bool has_max_values = false;
};

struct PartitionBound {
  bool is_default = false;
  std::string list_values;
  PartitionLimit lower;
  PartitionLimit upper;
  std::int32_t modulus = 0;
  std::int32_t remainder = 0;
};

struct ChildTable {
  ObjectId id{};
  PartitionBound bound;  // Empty unless it is a partition.
};

// A table, a view, or a virtual table: a read-only relation of pg_catalog that has no tree, and
// whose rows come from virtual_tables.h.
struct TableDefinition {
  ObjectId id{};
  std::string schema{kPublicSchema};
  std::string name;
  RelationKind kind = RelationKind::kTable;
  TreeId tree_id{};
  std::vector<ColumnDefinition> columns;  // Element N has number N + 1. Includes dropped columns.
  std::vector<IndexDefinition> indexes;   // The primary key, if there is one, is first.
  std::vector<CheckDefinition> checks;    // Sorted by name, the order in which they are evaluated.
  std::vector<ForeignKeyDefinition> foreign_keys;
  std::vector<ForeignKeyReference> referencing_foreign_keys;
  std::vector<ObjectId> owned_sequence_ids;
  StoredQuery view_query;                // `columns` names and types its output.
  StorageParameters storage_parameters;  // They have no effect, and are kept for dumps.
  std::string comment;
  // In a distributed database: the shard key, or 0 for a table that is copied to every pair.
  ColumnNumber shard_column = 0;
  // See partitions.h.
  std::vector<ObjectId> parent_ids;
  bool is_partition = false;
  std::vector<ChildTable> children;
  PartitionStrategy partition_strategy = PartitionStrategy::kNone;
  std::vector<IndexKey> partition_keys;
  bool is_unpopulated = false;  // A materialized view WITH NO DATA.
  CommitAction commit_action = CommitAction::kNone;
  bool is_being_populated = false;  // A materialized view, which has no `view_query` meanwhile.
  // A view whose write privileges were granted by a release in which they permitted no write.
  bool is_read_only_view = false;
  bool is_refreshed_under_policies = false;  // A materialized view whose creator had no BYPASSRLS.

  [[nodiscard]] bool is_materialized_view() const {
    return kind == RelationKind::kTable && !view_query.is_empty();
  }
  [[nodiscard]] bool is_partitioned() const { return !partition_keys.empty(); }
  // Both are sorted by name, the order in which triggers fire.
  std::vector<TriggerDefinition> triggers;
  std::vector<PolicyDefinition> policies;
  bool has_row_security = false;
  bool forces_row_security = false;  // The policies also apply to the owner.
  std::vector<PublicationMember> publications;
  ReplicaIdentity replica_identity = ReplicaIdentity::kDefault;
  ObjectId replica_identity_index_id = kNoObject;  // The index may have been dropped.

  // Returns the constraints that have ids, by name.
  [[nodiscard]] std::map<std::string_view, ObjectId> list_constraints() const;
  [[nodiscard]] const ColumnDefinition& get_column(ColumnNumber number) const {
    return columns[static_cast<std::size_t>(number - 1)];
  }
  [[nodiscard]] ColumnDefinition& get_column(ColumnNumber number) {
    return columns[static_cast<std::size_t>(number - 1)];
  }

  // Throws 42703 if there is no such column.
  [[nodiscard]] const ColumnDefinition& get_column(std::string_view column_name) const;

  // Also throws 42P10 if the column is generated.
  [[nodiscard]] const ColumnDefinition& get_copyable_column(std::string_view column_name) const;
  // These return nullptr if there is no match. Dropped columns never match.
  [[nodiscard]] const ColumnDefinition* find_column(std::string_view column_name) const;
  [[nodiscard]] ColumnDefinition* find_not_null_column(std::string_view constraint_name);
  [[nodiscard]] const IndexDefinition* find_primary_key() const;
  [[nodiscard]] const IndexDefinition* find_index(ObjectId index_id) const;
  [[nodiscard]] const ForeignKeyDefinition* find_foreign_key(ObjectId constraint_id) const;
};

// Returns a relation with the columns "old" and "new", which have the row type of `table`.
TableDefinition make_trigger_rows(const TableDefinition& table);

struct SequenceDefinition {
  ObjectId id{};
  std::string schema{kPublicSchema};
  std::string name;
  // The counter `counter_id` holds the last value returned. While it is absent, the next value is
  // the counter `pending_counter_id` (set by setval), or else `first_value`. A restart allocates
  // new counters, so that it can roll back.
  TreeId counter_id{};
  TreeId pending_counter_id{};
  std::int64_t first_value = 1;
  TypeId type_id{};
  std::int64_t start = 1;
  std::int64_t increment = 1;
  std::int64_t minimum = 1;
  std::int64_t maximum = 0;
  bool is_cyclic = false;
  ObjectId owner_table_id = kNoObject;
  ColumnNumber owner_column_number = 0;
  bool is_identity = false;     // Part of an identity column, and so not droppable by itself.
  std::int64_t cache_size = 1;  // Has no effect: values are consecutive, which any size permits.
  std::string comment;
  TreeId bound_counter_id{};  // See sequence_bounds.h. Zero: `id`.
};

using StoredDefinition = std::variant<TableDefinition, SequenceDefinition>;

struct EnumLabel {
  ObjectId id{};
  std::string value;  // See types/enum_type.h.
};

// CREATE CAST ... WITH INOUT between an enum type and a string type.
struct EnumCast {
  ObjectId id{};
  TypeId source_type{};
  TypeId target_type{};
  bool is_assignment = false;  // Also true for an implicit cast.
  bool is_implicit = false;
};

struct EnumDefinition {
  ObjectId id{};
  std::string schema;
  std::string name;
  std::vector<EnumLabel> labels;  // In ascending order.
  std::string comment;
  std::vector<EnumCast> casts;
};

// The name of the RoleDefinition that holds the privileges of PUBLIC.
inline constexpr std::string_view kPublicRoleName = "public";

// Stands for the schema's owner, whichever role that is.
inline constexpr RoleId kOwnerGrantor{0};

struct PrivilegeGrant {
  ObjectId object_id{};  // It may have been dropped.
  ColumnNumber column_number = 0;
  RoleId grantor_id = kOwnerGrantor;
  PrivilegeSet privileges = 0;
  PrivilegeSet grant_options = 0;  // A subset of `privileges`.

  [[nodiscard]] ObjectPart get_part() const { return {object_id, column_number}; }
};

struct RoleMembership {
  RoleId role_id{};
  std::string role_name;
  bool inherits_privileges = true;
  bool has_admin_option = false;
  RoleId grantor_id{};  // The role whose ADMIN OPTION this depends on, or 0 for an administrator.
};

struct RoleDefinition {
  RoleId id{};
  std::string name;
  bool can_log_in = false;
  bool is_administrator = false;
  std::string verifier;             // In PostgreSQL's text form. Empty: no password is valid.
  PrivilegesByRelation privileges;  // The grants that an earlier release stored. See list_grants().
  std::vector<PrivilegeGrant> grants;
  std::vector<RoleMembership> memberships;  // The roles that have been granted to this one.
  bool is_noinherit = false;                // For later memberships.
  bool bypasses_row_security = false;
  std::optional<std::int64_t> valid_until;  // The timestamptz at which the password expires.

  [[nodiscard]] std::vector<PrivilegeGrant> list_grants() const {
    std::vector<PrivilegeGrant> all_grants = grants;
    for (const auto& [object_id, granted] : privileges)
      all_grants.push_back({.object_id = object_id, .privileges = granted});
    return all_grants;
  }
  bool can_replicate = false;
};

// Returns whether every table of PostgreSQL has a hidden column `name`, such as xmin.
bool is_system_column_name(std::string_view name);

// Returns "table", "index" and so on.
std::string_view get_kind_name(RelationKind kind);

// What a name refers to. The tables, views, indexes and sequences of a schema have distinct names.
struct RelationEntry {
  RelationKind kind{};
  ObjectId id{};
  ObjectId table_id{};  // For an index, its table. Otherwise equal to `id`.
  std::string schema;
  std::string name;
};

RelationEntry make_relation_entry(const TableDefinition& table);
RelationEntry make_relation_entry(const TableDefinition& table, const IndexDefinition& index);
RelationEntry make_relation_entry(const SequenceDefinition& sequence);

}  // namespace holdfast::sql

#pragma once

// The objects of the catalog. They are stored with common/encoding.h, so field order is part of the
// data format. Expressions are SQL text for parse_expression(), with unqualified column names.
//
// Storage of a table:
//   rows            In `tree_id`, keyed by the primary key. Without one, keyed by a hidden row id
//                   that the counter of `tree_id` generates.
//   index entry     Key: the index keys, then the row's key. No value.
//   unique entry    If no index key is NULL: the index keys alone, with the row's key as the value.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include <map>
#include "common/encoding.h"
#include "common/ids.h"
#include "sql/parser/ast_ddl.h"
#include "sql/privilege.h"
#include "sql/types/value.h"

namespace holdfast::sql {

// The OID of a catalog object. It is stable, whereas the ids of its trees change with a rewrite.
using ObjectId = TreeId;
inline constexpr ObjectId kNoObject{0};

// 1-based, and never reused within a table.
using ColumnNumber = std::int16_t;

inline constexpr std::string_view kPublicSchema = "public";
inline constexpr std::string_view kCatalogSchema = "pg_catalog";

struct SchemaDefinition {
  ObjectId id{};
  std::string name;
  std::string comment;
};

struct ColumnDefinition {
  std::string name;
  ColumnNumber number = 0;
  TypeId type_id{};
  std::int32_t type_modifier = -1;
  bool is_not_null = false;
  bool is_dropped = false;  // Invisible to SQL. Old rows may still hold a value of its type.
  // Empty: NULL. For a serial or identity column it is a call of nextval.
  std::string default_expression;
  IdentityKind identity = IdentityKind::kNone;
  // The value of rows that were stored before the column was added, in the binary wire format of
  // get_representation_type().
  std::optional<std::string> missing_value;
  ObjectId default_id = kNoObject;  // The OID of the default in pg_attrdef.
  std::string comment;
};

struct IndexKey {
  ColumnNumber column_number = 0;  // 0 for an expression.
  std::string expression;
  TypeId type_id{};
  bool is_descending = false;
  bool is_nulls_first = false;
};

// Also stands for the PRIMARY KEY or UNIQUE constraint of the same name, which is never deferrable.
struct IndexDefinition {
  ObjectId id{};
  std::string name;
  TreeId tree_id{};  // For the primary key, the table's tree.
  bool is_primary = false;
  bool is_unique = false;
  ObjectId constraint_id = kNoObject;            // kNoObject if CREATE INDEX made it.
  std::vector<IndexKey> keys;                    // Ascending columns for a constraint.
  std::string predicate;                         // Empty unless the index is partial.
  std::vector<ColumnNumber> referenced_columns;  // Of the keys and the predicate, sorted.
  std::vector<ColumnNumber> included_columns;    // INCLUDE. They are not stored in the entries.
  std::string comment;

  // Returns whether a foreign key can reference the keys, so that their change needs kForUpdate.
  [[nodiscard]] bool can_be_referenced() const {
    return is_unique && predicate.empty() &&
           std::ranges::find(keys, 0, &IndexKey::column_number) == keys.end();
  }
};

struct CheckDefinition {
  ObjectId id{};
  std::string name;
  std::string expression;
  std::vector<ColumnNumber> referenced_columns;  // Sorted.
  bool is_validated = true;  // False if old rows may violate it. Writes are checked regardless.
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
};

// Identifies a foreign key that references a table. It may belong to that same table.
struct ForeignKeyReference {
  ObjectId table_id{};
  ObjectId constraint_id{};
};

// A table or view that a view's query reads. In that query, columns numbered above `column_count`
// are invisible, because they were added after the view was created.
struct ViewDependency {
  ObjectId table_id{};
  ColumnNumber column_count = 0;
  std::vector<ColumnNumber> referenced_columns;  // Unordered, and may repeat.
};

// The clauses of a table, an index or a constraint that have no effect, and are kept for dumps.
struct Annotations {
  std::string constraint_comment;
  StorageParameters storage_parameters;
  bool is_hash_index = false;
  std::vector<std::string> index_key_clauses;  // Empty, or like ast::CreateIndex::key_clauses.

  bool operator==(const Annotations&) const = default;
};

// A stored column that each write computes. Its ColumnDefinition has no default expression.
struct GeneratedColumn {
  ColumnNumber number = 0;
  std::string expression;
  std::vector<ColumnNumber> referenced_columns;  // None of them is generated.

  bool operator==(const GeneratedColumn&) const = default;
};

// What became of the SQL text that a release stored (definition_upgrade.h).
struct TextUpgrade {
  bool is_complete = false;  // The text has its meaning under this program's rules.
  // The indexes and CHECK constraints whose text changed, until they are rebuilt or validated.
  std::vector<ObjectId> outdated_ids;

  bool operator==(const TextUpgrade&) const = default;
};

struct TextExtension {
  // For a view: the names that columns had when it was created, if they were renamed since.
  std::map<ObjectId, std::map<ColumnNumber, std::string>> original_column_names;
  Trailing<TextUpgrade> upgrade;

  bool operator==(const TextExtension&) const = default;
};

struct TableExtension {
  std::string schema{kPublicSchema};
  std::map<ObjectId, Annotations> annotations;
  std::vector<GeneratedColumn> generated_columns;
  Trailing<TextExtension> text;

  bool operator==(const TableExtension&) const = default;
};

// A table, a view, or a virtual table: a read-only relation of pg_catalog that has no tree, and
// whose rows come from virtual_tables.h.
struct TableDefinition {
  ObjectId id{};
  std::string name;
  RelationKind kind = RelationKind::kTable;
  TreeId tree_id{};
  std::vector<ColumnDefinition> columns;  // Element N has number N + 1. Includes dropped columns.
  std::vector<IndexDefinition> indexes;   // The primary key, if there is one, is first.
  std::vector<CheckDefinition> checks;    // Sorted by name, the order in which they are evaluated.
  std::vector<ForeignKeyDefinition> foreign_keys;
  std::vector<ForeignKeyReference> referencing_foreign_keys;
  std::vector<ObjectId> owned_sequence_ids;
  std::vector<ObjectId> dependent_view_ids;
  std::string view_query;  // For parse_query(). `columns` names and types its output.
  std::vector<ViewDependency> view_dependencies;
  std::string comment;

  Trailing<TableExtension> extension;

  [[nodiscard]] std::string_view get_schema_name() const { return extension->schema; }
  // The name by which this view's query knows a column of the table `table_id`.
  [[nodiscard]] const std::string& get_original_name(ObjectId table_id,
                                                     const ColumnDefinition& column) const;
  // `object_id` is that of the table, or of one of its indexes or constraints.
  [[nodiscard]] Annotations get_annotations(ObjectId object_id) const;
  void set_annotations(ObjectId object_id, Annotations annotations);
  // Returns the ids of the constraints by name.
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
  [[nodiscard]] const GeneratedColumn* find_generated_column(ColumnNumber number) const;
  [[nodiscard]] const IndexDefinition* find_primary_key() const;
  [[nodiscard]] const IndexDefinition* find_index(ObjectId index_id) const;
  [[nodiscard]] const ForeignKeyDefinition* find_foreign_key(ObjectId constraint_id) const;
};

struct SequenceExtension {
  std::string schema{kPublicSchema};
  std::int64_t cache_size = 1;  // Has no effect: values are consecutive, which any size permits.

  bool operator==(const SequenceExtension&) const = default;
};

struct SequenceDefinition {
  ObjectId id{};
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
  bool is_identity = false;  // Part of an identity column, and so not droppable by itself.
  std::string comment;
  Trailing<SequenceExtension> extension;

  [[nodiscard]] std::string_view get_schema_name() const { return extension->schema; }
};

struct EnumLabel {
  ObjectId id{};
  std::string value;  // See types/enum_type.h.
};

struct EnumDefinition {
  ObjectId id{};
  std::string schema;
  std::string name;
  std::vector<EnumLabel> labels;  // In ascending order.
  std::string comment;
};

// The name of the RoleDefinition that holds the privileges of PUBLIC.
inline constexpr std::string_view kPublicRoleName = "public";

struct RoleDefinition {
  RoleId id{};
  std::string name;
  bool can_log_in = false;
  bool is_administrator = false;
  std::string verifier;             // In PostgreSQL's text form. Empty: no password is valid.
  PrivilegesByRelation privileges;  // May name relations that have been dropped.
};

// Returns "table", "index", "sequence" or "view".
std::string_view get_kind_name(RelationKind kind);

struct RelationExtension {
  std::string schema{kPublicSchema};

  bool operator==(const RelationExtension&) const = default;
};

// What a name refers to. The tables, views, indexes and sequences of a schema have distinct names.
struct RelationEntry {
  RelationKind kind{};
  ObjectId id{};
  ObjectId table_id{};  // For an index, its table. Otherwise equal to `id`.
  std::string name;
  Trailing<RelationExtension> extension;

  [[nodiscard]] std::string_view get_schema_name() const { return extension->schema; }
};

RelationEntry make_relation_entry(const TableDefinition& table);
RelationEntry make_relation_entry(const TableDefinition& table, const IndexDefinition& index);
RelationEntry make_relation_entry(const SequenceDefinition& sequence);

}  // namespace holdfast::sql

#pragma once

// The catalog as releases 4c65a43, c5539ba and 13ff551 stored it. Values use common/encoding.h, so
// no struct here may change. Expressions are SQL text with unqualified column names.
//
// A key is the current one (catalog/catalog_keys.h) without kCatalogKeyPrefix. There are no
// dependency entries, 4c65a43 wrote no constraint entries, and three more kinds exist.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "sql/catalog/definitions.h"

namespace holdfast::sql::released {

// No released key sorts before this one.
inline constexpr std::string_view kFirstKey = "S";
// Id of a table: the numbers of its columns with COLLATE "C".
inline constexpr char kAsciiColumnsKind = 'c';
// Id of an index or a CHECK constraint: the function version with which it was built or validated.
inline constexpr char kFunctionVersionKind = 'v';
// Id of a table: its ReleaseTraces from before 13ff551 changed or dropped it.
inline constexpr char kReleaseTracesKind = 'u';

struct ReleaseTraces {
  bool has_first_release = false;
  bool has_second_release = false;
};

struct Column {
  std::string name;
  ColumnNumber number = 0;
  TypeId type_id{};
  std::int32_t type_modifier = 0;
  bool is_not_null = false;
  bool is_dropped = false;
  std::string default_expression;
  IdentityKind identity{};
  std::optional<std::string> missing_value;
  ObjectId default_id{};
  std::string comment;
};

struct IndexKey {
  ColumnNumber column_number = 0;
  std::string expression;
  TypeId type_id{};
  bool is_descending = false;
  bool is_nulls_first = false;
};

struct Index {
  ObjectId id{};
  std::string name;
  TreeId tree_id{};
  bool is_primary = false;
  bool is_unique = false;
  ObjectId constraint_id{};
  std::vector<IndexKey> keys;
  std::string predicate;
  std::vector<ColumnNumber> referenced_columns;
  std::vector<ColumnNumber> included_columns;
  std::string comment;
};

struct Check {
  ObjectId id{};
  std::string name;
  std::string expression;
  std::vector<ColumnNumber> referenced_columns;
  bool is_validated = false;
};

struct ForeignKey {
  ObjectId id{};
  std::string name;
  std::vector<ColumnNumber> columns;
  ObjectId referenced_table_id{};
  std::vector<ColumnNumber> referenced_columns;
  ObjectId referenced_index_id{};
  bool is_match_full = false;
  ReferentialAction on_update{};
  ReferentialAction on_delete{};
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  bool is_validated = false;
};

struct ForeignKeyReference {
  ObjectId table_id{};
  ObjectId constraint_id{};
};

// The view's query cannot see the columns numbered above `column_count`.
struct ViewDependency {
  ObjectId table_id{};
  ColumnNumber column_count = 0;
  std::vector<ColumnNumber> referenced_columns;
};

struct Annotations {
  std::string constraint_comment;
  std::map<std::string, std::string> storage_parameters;
  bool is_hash_index = false;
  std::vector<std::string> index_key_clauses;
};

struct GeneratedColumn {
  ColumnNumber number = 0;
  std::string expression;
  std::vector<ColumnNumber> referenced_columns;
};

struct Table {
  ObjectId id{};
  std::string name;
  RelationKind kind{};
  TreeId tree_id{};
  std::vector<Column> columns;
  std::vector<Index> indexes;
  std::vector<Check> checks;
  std::vector<ForeignKey> foreign_keys;
  std::vector<ForeignKeyReference> referencing_foreign_keys;
  std::vector<ObjectId> owned_sequence_ids;
  std::vector<ObjectId> dependent_view_ids;
  std::string view_query;
  std::vector<ViewDependency> view_dependencies;
  std::string comment;
  // Added by c5539ba. In each struct, the value may end before `schema` or any later field.
  std::string schema = "public";
  std::map<ObjectId, Annotations> annotations;
  std::vector<GeneratedColumn> generated_columns;
  // Added by 13ff551. For a view: the names that columns had when it was created, by table.
  std::map<ObjectId, std::map<ColumnNumber, std::string>> original_column_names;
  bool has_third_release_text = false;
  std::vector<ObjectId> outdated_ids;  // Indexes to rebuild and CHECK constraints to validate.
};

struct Sequence {
  ObjectId id{};
  std::string name;
  TreeId counter_id{};
  TreeId pending_counter_id{};
  std::int64_t first_value = 0;
  TypeId type_id{};
  std::int64_t start = 0;
  std::int64_t increment = 0;
  std::int64_t minimum = 0;
  std::int64_t maximum = 0;
  bool is_cyclic = false;
  ObjectId owner_table_id{};
  ColumnNumber owner_column_number = 0;
  bool is_identity = false;
  std::string comment;
  std::string schema = "public";
  std::int64_t cache_size = 1;
};

using Definition = std::variant<Table, Sequence>;

struct Relation {
  RelationKind kind{};
  ObjectId id{};
  ObjectId table_id{};
  std::string name;
  std::string schema = "public";
};

struct Schema {
  ObjectId id{};
  std::string name;
  std::string comment;
};

struct EnumLabel {
  ObjectId id{};
  std::string value;
};

struct Enum {
  ObjectId id{};
  std::string schema;
  std::string name;
  std::vector<EnumLabel> labels;
  std::string comment;
};

struct Role {
  RoleId id{};
  std::string name;
  bool can_log_in = false;
  bool is_administrator = false;
  std::string verifier;
  std::map<ObjectId, std::uint32_t> privileges;
};

struct SessionDefaults {
  RoleId role_id{};
  bool is_in_database = false;
  std::map<std::string, std::string> values;
};

struct DefaultPrivileges {
  ObjectId id{};
  RoleId creator_id{};
  ObjectId schema_id{};
  std::uint8_t kind = 0;
  std::map<std::string, std::uint32_t> privileges_by_grantee;
};

// These throw DecodeError. decode_value() reads the other types.
Definition decode_definition(std::string_view bytes);
Relation decode_relation(std::string_view bytes);

}  // namespace holdfast::sql::released

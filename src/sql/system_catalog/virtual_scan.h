#pragma once

#include <array>

// What the row generators of the virtual tables share.

// PostgreSQL's fixed OIDs.
inline constexpr int kHeapAccessMethodOid = 2;
// Indexed by Collation.
inline constexpr std::array kCollationOids = {100, 950, 951, 962, 811};

#include <concepts>
#include <initializer_list>

#include "sql/catalog/virtual_tables.h"
#include "sql/types/type_info.h"
#include "sql/types/type_oid.h"

namespace holdfast::sql {

// One named value of a virtual row.
struct VirtualField {
  VirtualField(std::string_view column_name, Value field_value)
      : name(column_name), value(std::move(field_value)) {}
  VirtualField(std::string_view column_name, std::string_view text)
      : name(column_name), value(Value::from_string(text)) {}
  template <std::integral Integer>
  VirtualField(std::string_view column_name, Integer number)
      : name(column_name), value(Value::from_integer(static_cast<std::int64_t>(number))) {}
  VirtualField(std::string_view column_name, TypeId type)
      : VirtualField(column_name, get_type_oid(type)) {}
  template <typename Id>
    requires std::is_enum_v<Id>
  VirtualField(std::string_view column_name, Id id) : VirtualField(column_name, to_integer(id)) {}

  std::string_view name;
  Value value;
};

// The state of one scan of a virtual table.
class VirtualScan {
 public:
  VirtualScan(const TableDefinition& table, std::span<const ColumnNumber> used_columns,
              ExecutionContext& execution_context,
              const std::function<void(std::span<const Value>)>& consume_row);

  // A column that `fields` does not name is NULL, or if it is NOT NULL: false, zero or empty.
  void emit_row(std::initializer_list<VirtualField> fields);
  // Lets a generator skip a value that is expensive to compute.
  [[nodiscard]] bool is_column_used(std::string_view name) const;

  // Makes the following lists omit the relations that no row with `key` describes.
  void restrict_to_key(const VirtualKey& key);
  // These are like the functions of CatalogReader.
  const std::vector<RelationEntry>& list_relations();
  std::vector<TablePtr> list_tables() { return catalog.select_tables(list_relations()); }
  std::vector<TablePtr> list_type_relations(RelationKind kind) {
    return catalog.select_type_relations(list_relations(), kind);
  }
  std::vector<SequencePtr> list_sequences() { return catalog.select_sequences(list_relations()); }
  // Returns the virtual tables, then the stored tables and views.
  std::vector<TablePtr> list_all_tables();
  ObjectId get_schema_id(std::string_view name);
  // `kind_code` is that of acldefault().
  Value make_object_acl(std::string_view kind_code, ObjectId id, ColumnNumber column_number = 0);
  // Returns the owner of the schema, or the initial role if that hides it.
  const RoleDefinition& get_owner();

  ExecutionContext& context;
  CatalogReader catalog;

 private:
  struct FieldColumn {
    std::string_view name;
    std::optional<std::size_t> index;  // Absent if the column is not used.
  };

  const TableDefinition& table_;
  std::span<const ColumnNumber> used_columns_;
  const std::function<void(std::span<const Value>)>& consume_row_;
  std::vector<Value> default_row_;
  std::vector<Value> row_;
  std::vector<FieldColumn> field_columns_;  // Of the previous row's fields.
  std::optional<std::vector<RelationEntry>> relations_;
  std::optional<std::vector<TablePtr>> virtual_tables_;  // Absent if there is no restriction.
  std::optional<SchemaDefinition> last_schema_;
  std::optional<RoleDefinition> owner_;
  // Read by the first call of make_object_acl().
  std::vector<RoleDefinition> grantees_;
};

struct VirtualTableSource {
  std::uint32_t oid;  // PostgreSQL's for a table. For one of its views, from kFirstSystemViewOid.
  std::string_view name;
  void (*generate_rows)(VirtualScan&);  // Null if the table is always empty.
  // Space-separated "name:type". A "?" after the type makes the column nullable.
  const char* columns;
  std::string_view schema = kCatalogSchema;
};
using VirtualTableSources = std::span<const VirtualTableSource>;
inline constexpr std::uint32_t kFirstSystemViewOid = 12000;

VirtualTableSources get_activity_sources();
VirtualTableSources get_database_sources();
VirtualTableSources get_dependency_sources();
VirtualTableSources get_label_sources();
VirtualTableSources get_empty_sources();
VirtualTableSources get_index_sources();
VirtualTableSources get_partition_sources();
VirtualTableSources get_refusal_sources();
VirtualTableSources get_relation_sources();
VirtualTableSources get_role_sources();
VirtualTableSources get_routine_sources();
VirtualTableSources get_trigger_sources();
VirtualTableSources get_statistics_sources();
VirtualTableSources get_type_sources();

Value make_nullable_text(std::string_view text);
Value make_nullable_lsn(LogPosition position);
Value make_nullable_time(std::optional<WallTime> time);
// Returns an array of "name=value", or NULL without `options`.
Value make_option_array(const std::map<std::string, std::string>& options);
std::vector<ColumnNumber> get_key_columns(const IndexDefinition& index);
// Returns the key columns, then the included ones.
std::vector<ColumnNumber> get_index_columns(const IndexDefinition& index);
// Also true for a virtual table that is a view in PostgreSQL.
bool is_listed_as_view(const TableDefinition& table);
bool has_visible_default(const ColumnDefinition& column);
int get_collation_oid(TypeId type, Collation collation);
std::string_view get_storage_code(const TypeInfo& type);
std::string_view get_alignment_code(const TypeInfo& type);
// PostgreSQL defines a view by a rule, and pg_dump orders views by the dependencies of their rules.
ObjectId get_rule_id(ObjectId view_id);

}  // namespace holdfast::sql

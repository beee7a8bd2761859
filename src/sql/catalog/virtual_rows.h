#pragma once

// The row generators of the virtual tables.

#include <concepts>
#include <initializer_list>

#include "sql/catalog/virtual_tables.h"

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

  ExecutionContext& context;
  CatalogReader catalog;

 private:
  const TableDefinition& table_;
  std::span<const ColumnNumber> used_columns_;
  const std::function<void(std::span<const Value>)>& consume_row_;
  std::vector<Value> default_row_;
};

void generate_pg_am(VirtualScan& scan);
void generate_pg_attrdef(VirtualScan& scan);
void generate_pg_attribute(VirtualScan& scan);
void generate_pg_class(VirtualScan& scan);
void generate_pg_collation(VirtualScan& scan);
void generate_pg_constraint(VirtualScan& scan);
void generate_pg_database(VirtualScan& scan);
void generate_pg_depend(VirtualScan& scan);
void generate_pg_description(VirtualScan& scan);
void generate_pg_index(VirtualScan& scan);
void generate_pg_indexes(VirtualScan& scan);
void generate_pg_namespace(VirtualScan& scan);
void generate_pg_roles(VirtualScan& scan);
void generate_pg_sequence(VirtualScan& scan);
void generate_pg_settings(VirtualScan& scan);
void generate_pg_tables(VirtualScan& scan);
void generate_pg_type(VirtualScan& scan);
void generate_pg_views(VirtualScan& scan);

}  // namespace holdfast::sql

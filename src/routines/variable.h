#pragma once

#include <memory>
#include <span>
#include <vector>

#include "sql/catalog/catalog_reader.h"
#include "sql/resolved/resolved_expression.h"

namespace holdfast::routines {

using sql::ExecutionContext;
using sql::TypeId;
using sql::Value;

// The fields of a row type, of a query's result or of an anonymous record.
struct RowLayout {
  RowLayout(TypeId record_type, std::vector<sql::RecordField> record_fields);

  [[nodiscard]] bool operator==(const RowLayout& other) const;
  [[nodiscard]] std::optional<std::size_t> find_field(std::string_view name) const;
  // Precondition: `values` have the types of the fields.
  [[nodiscard]] Value make_record(std::vector<Value> values) const {
    return Value::from_record(std::move(values), field_types, field_names);
  }
  // Converts `values`, which have `types`, by position. Ignores further values, and makes further
  // fields NULL. A value is not checked by the domain that it has in `source`, which may be null.
  [[nodiscard]] Value convert_row(std::span<const Value> values, std::span<const TypeId> types,
                                  const RowLayout* source, ExecutionContext& context) const;
  [[nodiscard]] Value convert_row(std::span<const Value> values, const RowLayout& source,
                                  ExecutionContext& context) const {
    return convert_row(values, source.field_types, &source, context);
  }
  // Returns whether `record`, which is not NULL, has the types and the names of the fields.
  [[nodiscard]] bool matches_record(const Value& record) const;

  TypeId type;
  std::vector<sql::RecordField> fields;
  std::vector<TypeId> field_types;
  // For the type `record`, its own field names hold the modifiers and domains, if there are any.
  Value field_names;
};
using LayoutPtr = std::shared_ptr<const RowLayout>;

LayoutPtr read_layout(TypeId row_type, sql::CatalogReader& catalog);

struct VariableType {
  TypeId id = TypeId::kUnspecified;
  sql::TypeModifier modifier = sql::kNoTypeModifier;
  LayoutPtr layout;  // Set for a row type.
  sql::ObjectId domain_id = sql::kNoObject;
  sql::Collation collation = sql::Collation::kDefault;
  sql::ObjectId element_domain_id = sql::kNoObject;  // Of a polymorphic array.
};

// The value of a variable or an expression.
struct TypedValue {
  Value value;
  TypeId type = TypeId::kUnspecified;
  // Set for a variable of a row type, an assigned one of type `record`, and an expression whose
  // fields are known.
  LayoutPtr layout;
  // Of an expression. As in PostgreSQL, an assignment to the same domain does not check the value,
  // which may be the NULL of an outer join.
  sql::ObjectId domain_id = sql::kNoObject;
  sql::ObjectId element_domain_id = sql::kNoObject;  // Likewise.
};

// Applies PL/pgSQL's rules of assignment. May suspend.
TypedValue convert_to_type(TypedValue source, const VariableType& target,
                           ExecutionContext& context);

// A field name, or the value of a subscript.
using PathStep = std::variant<std::string_view, Value>;

// Puts `part` at `path`, which is not empty, in `container`. A NULL container counts as empty, and
// is unchanged after an error like any other. `name` is that of the variable, and `type` has the
// container's modifier and element domain. May suspend.
void replace_part(TypedValue& container, const VariableType& type, std::span<const PathStep> path,
                  const TypedValue& part, std::string_view name, ExecutionContext& context);

// Returns the value of `record`, which is not NULL, as a result of type `record`. It names the
// modifiers and the domains of its fields, which a variable that receives it then has. May suspend.
Value make_anonymous_record(TypedValue record, ExecutionContext& context);

// Returns the index of `field_name` in the variable `name`. Throws 55000 or 42703.
std::size_t get_field_index(const TypedValue& record, std::string_view name,
                            std::string_view field_name);

}  // namespace holdfast::routines

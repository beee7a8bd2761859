#include "sql/resolver/record_types.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <utility>

#include "sql/catalog/user_types.h"
#include "sql/parser/sql_text.h"
#include "sql/resolved/field_changes.h"
#include "sql/resolved/row_types.h"
#include "sql/resolver/coercion.h"
#include "sql/resolver/collation_derivation.h"
#include "sql/resolver/literals.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

// In PostgreSQL, the data decides whether a mismatch after the first field is an error.
SqlError make_mismatch_error(std::span<const RecordField> left,
                             std::span<const RecordField> right) {
  if (left.empty() || right.empty() || left[0].type_id == right[0].type_id) {
    return {.sqlstate = sqlstate::kFeatureNotSupported,
            .message = "sorting or grouping records with different field types is not supported"};
  }
  return {.sqlstate = sqlstate::kDatatypeMismatch,
          .message =
              fmt::format("cannot compare dissimilar column types {} and {} at record column 1",
                          format_type_name(left[0].type_id), format_type_name(right[0].type_id))};
}

// ROW(...) makes an untyped literal or parameter text, before a cast of the row can give it a type.
ResolvedPtr restore_unknown_type(ResolverState& state, const ResolvedPtr& field) {
  if (const auto* parameter = field->find_node<resolved::Parameter>()) {
    const auto [first, last] = state.untyped_row_fields.equal_range(parameter->index);
    if (std::none_of(first, last, [&](const auto& entry) { return entry.second == field; }))
      return field;
    TypeId& type = state.parameter_types[parameter->index];
    if (type == TypeId::kText) type = TypeId::kUnknown;
    return make_resolved(*parameter, {}, {}, field->location);
  }
  const auto* constant = field->find_node<resolved::Constant>();
  const bool is_literal = constant != nullptr && field->type.id == TypeId::kText &&
                          (constant->is_literal || constant->value.is_null());
  return is_literal ? make_resolved(*constant, {}, {}, field->location) : field;
}

// Removes each modifier and domain that `other_fields` do not share. Returns whether there was one.
bool generalize_fields(std::span<RecordField> fields, std::span<const RecordField> other_fields) {
  bool has_changed = false;
  for (std::size_t index = 0; index < fields.size(); ++index) {
    RecordField& field = fields[index];
    if (field.type_modifier != other_fields[index].type_modifier)
      has_changed |= std::exchange(field.type_modifier, kNoTypeModifier) != kNoTypeModifier;
    if (field.domain_id != other_fields[index].domain_id)
      has_changed |= std::exchange(field.domain_id, kNoObject) != kNoObject;
    if (field.element_domain_id != other_fields[index].element_domain_id)
      has_changed |= std::exchange(field.element_domain_id, kNoObject) != kNoObject;
  }
  return has_changed;
}

std::vector<RecordField> list_known_fields(const ResolverState& state, const ValueType& type) {
  if (type.row_type == nullptr) throw_unsupported("field selection from this kind of record");
  return list_row_fields(*type.row_type, state.context.catalog);
}

ResolvedPtr make_field_selection(const ResolvedPtr& record, const RecordField& field,
                                 ast::Location location) {
  return make_resolved(resolved::FieldSelection{field.number},
                       make_value_type({.type_id = field.type_id,
                                        .domain_id = field.domain_id,
                                        .element_domain_id = field.element_domain_id},
                                       DerivedCollation{field.collation}),
                       {record}, location);
}

}  // namespace

void append_field(RowType& row_type, std::string name, const ValueType& type) {
  check_output_count(row_type.fields.size() + 1);
  const auto number = static_cast<ColumnNumber>(row_type.fields.size() + 1);
  row_type.fields.push_back({name.empty() ? fmt::format("f{}", number) : std::move(name), number,
                             type.id, type.modifier, type.collation.collation, type.domain_id,
                             type.element_domain_id});
}

ValueType make_record_type(RowType row_type) {
  return {.id = TypeId::kRecord, .row_type = std::make_shared<const RowType>(std::move(row_type))};
}

std::shared_ptr<const RowType> unify_row_types(ResolverState& state, ResolvedList& alternatives) {
  std::shared_ptr<const RowType> row_type;
  std::vector<RecordField> first_fields;
  bool are_all_known = true;
  bool has_generalized_field = false;
  for (const ResolvedPtr& alternative : alternatives) {
    if (alternative->type.row_type == nullptr) {
      are_all_known &= is_null_constant(*alternative);
      continue;
    }
    state.check_interrupts();
    std::vector<RecordField> fields =
        list_row_fields(*alternative->type.row_type, state.context.catalog);
    if (row_type == nullptr) {
      row_type = alternative->type.row_type;
      first_fields = std::move(fields);
    } else if (!std::ranges::equal(first_fields, fields, {}, &RecordField::type_id,
                                   &RecordField::type_id)) {
      state.record_key_error = make_mismatch_error(first_fields, fields);
      return nullptr;
    } else {
      // DDL can change the columns of one table without those of the other alternative.
      are_all_known &= row_type->table_id == alternative->type.row_type->table_id;
      has_generalized_field |= generalize_fields(first_fields, fields);
    }
  }
  if (!are_all_known) return nullptr;
  if (has_generalized_field)
    row_type = std::make_shared<const RowType>(RowType{.fields = std::move(first_fields)});
  for (ResolvedPtr& alternative : alternatives) {
    if (alternative->type.row_type != nullptr) continue;
    alternative = make_null_constant({.id = TypeId::kRecord, .row_type = row_type});
  }
  return row_type;
}

void check_record_key(const ResolverState& state, const ValueType& type) {
  if (!state.record_key_error || type.row_type != nullptr) return;
  if (type.id == TypeId::kRecord || get_element_type(type.id) == TypeId::kRecord) {
    throw SqlException(*state.record_key_error);
  }
}

ResolvedPtr cast_to_row_type(ResolverState& state, const ResolvedPtr& record, TypeId row_type,
                             const resolved::Cast& cast) {
  const ValueType type = make_value_type({row_type});
  const std::vector<RecordField> fields = list_known_fields(state, type);
  if (!record->has_node<resolved::RowConstructor>())
    return make_resolved(cast, type, {record}, record->location);
  const auto throw_cannot_cast = [&](std::string detail) {
    throw SqlException({.sqlstate = sqlstate::kCannotCoerce,
                        .message = "cannot cast type record to " + format_type_name(row_type),
                        .detail = std::move(detail),
                        .position = record->location + 1});
  };
  if (const std::size_t count = record->arguments.size(); count != fields.size()) {
    throw_cannot_cast(
        fmt::format("Input has too {} columns.", count < fields.size() ? "few" : "many"));
  }
  ResolvedList values;
  for (const RecordField& field : fields) {
    const ResolvedPtr input = restore_unknown_type(state, record->arguments[values.size()]);
    values.push_back(
        try_coerce(state, input, {field.type_id, field.type_modifier, field.domain_id},
                   cast.is_explicit ? CastContext::kExplicit : CastContext::kAssignment));
    if (values.back() != nullptr) continue;
    throw_cannot_cast(fmt::format("Cannot cast type {} to {} in column {}.",
                                  format_type_name(input->type.id), format_type_name(field.type_id),
                                  values.size()));
  }
  return make_resolved(
      resolved::RowConstructor{list_field_numbers(row_type, state.context.catalog)}, type,
      std::move(values), record->location);
}

std::vector<resolved::OutputColumn> expand_record(const ResolverState& state,
                                                  const ResolvedPtr& record,
                                                  ast::Location location) {
  if (!is_record_type(record->type.id)) {
    throw_error_at(location, sqlstate::kWrongObjectType,
                   fmt::format("type {} is not composite", format_type_name(record->type.id)));
  }
  std::vector<resolved::OutputColumn> columns;
  for (const RecordField& field : list_known_fields(state, record->type)) {
    columns.push_back({field.name, make_field_selection(record, field, location)});
  }
  return columns;
}

ResolvedPtr select_record_field(const ResolverState& state, const ResolvedPtr& record,
                                std::string_view name, ast::Location location) {
  if (!is_record_type(record->type.id)) {
    throw_error_at(location, sqlstate::kWrongObjectType,
                   fmt::format("column notation .{} applied to type {}, which is not a composite "
                               "type",
                               name, format_type_name(record->type.id)));
  }
  const std::vector<RecordField> fields = list_known_fields(state, record->type);
  const auto field = std::ranges::find(fields, name, &RecordField::name);
  if (field == fields.end()) {
    throw_error_at(location, sqlstate::kUndefinedColumn,
                   is_row_type(record->type.id)
                       ? fmt::format("column \"{}\" not found in data type {}", name,
                                     format_type_name(record->type.id))
                       : fmt::format("could not identify column \"{}\" in record data type", name));
  }
  return make_field_selection(record, *field, location);
}

}  // namespace holdfast::sql

#include "sql/resolver/collation_derivation.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include "sql/types/type_info.h"
#include "sql/types/user_type.h"

namespace holdfast::sql {
namespace {

DerivedCollation merge_implicit_collations(DerivedCollation left, DerivedCollation right) {
  if (left.is_indeterminate() || right.collation == Collation::kDefault) return left;
  if (right.is_indeterminate() || left.collation == Collation::kDefault) return right;
  if (left.collation != right.collation) left.conflicting_collation = right.collation;
  return left;
}

bool compares_strings(const Function& function) {
  constexpr auto kNames =
      std::to_array<std::string_view>({"~~", "!~~", "position", "strpos", "starts_with", "replace",
                                       "split_part", "string_to_array", "min", "max"});
  return function.comparison_kind != ComparisonKind::kNone ||
         std::ranges::count(kNames, function.name) > 0;
}

}  // namespace

InputCollation derive_collation(const ResolvedList& operands) {
  DerivedCollation result;
  for (const ResolvedPtr& operand : operands) {
    const DerivedCollation next = operand->type.collation;
    if (!result.is_explicit) {
      result = next.is_explicit ? next : merge_implicit_collations(result, next);
    } else if (next.is_explicit && next.collation != result.collation) {
      throw_error_at(
          operand->location, sqlstate::kCollationMismatch,
          fmt::format(R"(collation mismatch between explicit collations "{}" and "{}")",
                      get_collation_name(result.collation), get_collation_name(next.collation)));
    }
  }
  if (result.collation != Collation::kDefault || result.is_explicit) return result;
  const bool has_collatable_operand = std::ranges::any_of(
      operands, [](const ResolvedPtr& operand) { return is_collatable_type(operand->type.id); });
  return has_collatable_operand ? InputCollation(result) : std::nullopt;
}

ValueType make_value_type(ResolvedType type, InputCollation input_collation) {
  ValueType result{.id = type.type_id,
                   .modifier = type.type_modifier,
                   .domain_id = type.domain_id,
                   .element_domain_id = type.element_domain_id};
  if (is_row_type(type.type_id)) {
    result.row_type = std::make_shared<const RowType>(RowType{get_definition_id(type.type_id)});
  }
  if (!input_collation) {
    result.collation = {get_type_collation(type.type_id)};
  } else if (is_collatable_type(type.type_id)) {
    result.collation = *input_collation;
  }
  return result;
}

ValueType make_array_type(const ValueType& element_type) {
  return {.id = get_array_type(element_type.id),
          .modifier = element_type.modifier,
          .collation = element_type.collation,
          .element_domain_id = element_type.domain_id};
}

ValueType make_reference_type(ValueType type) {
  type.collation.is_explicit = false;
  return type;
}

void check_collation_determinate(DerivedCollation collation, std::string_view operation) {
  if (!collation.is_indeterminate()) return;
  throw_error_at(ast::kNoLocation, sqlstate::kIndeterminateCollation,
                 fmt::format("could not determine which collation to use for {}", operation),
                 "Use the COLLATE clause to set the collation explicitly.");
}

FunctionId select_locale_variant(const Function& function, InputCollation input_collation) {
  if (!input_collation) return function.id;
  const bool has_locale = function.ascii_variant != nullptr;
  if (input_collation->is_indeterminate() && (has_locale || compares_strings(function))) {
    check_collation_determinate(*input_collation, has_locale ? function.name : "string comparison");
  }
  return has_locale && is_ascii_collation(input_collation->collation) ? function.ascii_variant->id
                                                                      : function.id;
}

void check_key_collation(DerivedCollation collation, ast::Location location) {
  if (!collation.is_indeterminate()) return;
  throw_error_at(location, sqlstate::kCollationMismatch,
                 fmt::format(R"(collation mismatch between implicit collations "{}" and "{}")",
                             get_collation_name(collation.collation),
                             get_collation_name(collation.conflicting_collation)),
                 "You can choose the collation by applying the COLLATE clause to one or both "
                 "expressions.");
}

}  // namespace holdfast::sql

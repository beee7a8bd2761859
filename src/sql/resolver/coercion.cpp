#include "sql/resolver/coercion.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "sql/resolver/collation_derivation.h"
#include "sql/resolver/literals.h"
#include "sql/resolver/record_types.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

// Precondition: there is a cast from the type of `expression` to `target`.
ResolvedPtr apply_cast(ResolverState& state, ResolvedPtr expression, ResolvedType target,
                       resolved::Cast cast) {
  if (expression->type.id == TypeId::kRecord && is_row_type(target.type_id))
    return cast_to_row_type(state, expression, target.type_id, cast);
  // A row is a record already, and keeps its type.
  if (is_row_type(expression->type.id) && target.type_id == TypeId::kRecord) return expression;
  // COLLATE stays outermost, so that it can enclose an untyped literal.
  ResolvedPtr collate = expression->has_node<resolved::Collate>() ? expression : nullptr;
  while (expression->has_node<resolved::Collate>()) expression = expression->arguments[0];

  if (expression->type.id == TypeId::kUnknown && target.type_id != TypeId::kUnknown &&
      expression->has_node<resolved::Constant, resolved::Parameter>()) {
    expression = assign_type(state, *expression, target);
  }
  const bool keeps_modifier = target.type_modifier == expression->type.modifier ||
                              (target.type_modifier == kNoTypeModifier && !cast.is_explicit);
  if (expression->type.id != target.type_id || !keeps_modifier) {
    InputCollation collation = derive_collation({expression});
    // The releases gave "C" to every name, also to one that is cast from another string.
    if (state.is_released_text() && collation && collation->collation == Collation::kDefault &&
        !collation->is_explicit)
      collation.reset();
    ValueType type = make_value_type(target, collation);
    expression = make_resolved(cast, std::move(type), {expression}, expression->location);
  }
  if (collate == nullptr || !is_collatable_type(target.type_id)) return expression;
  return make_resolved(resolved::Collate{},
                       {target.type_id, expression->type.modifier, collate->type.collation},
                       {expression}, collate->location);
}

[[noreturn]] void throw_undefined_cast(TypeId source, TypeId target, ast::Location location) {
  throw_error_at(
      location, sqlstate::kCannotCoerce,
      fmt::format("cannot cast type {} to {}", format_type_name(source), format_type_name(target)));
}

}  // namespace

ResolvedPtr try_coerce(ResolverState& state, const ResolvedPtr& expression, ResolvedType target,
                       CastContext context) {
  if (expression->type.id != TypeId::kUnknown &&
      !state.context.functions.find_cast(expression->type.id, target.type_id, context)) {
    return nullptr;
  }
  return apply_cast(state, expression, target, {.is_explicit = context == CastContext::kExplicit});
}

ResolvedPtr coerce_explicitly(ResolverState& state, const ResolvedPtr& expression,
                              ResolvedType target, ast::Location location) {
  if (ResolvedPtr result = try_coerce(state, expression, target, CastContext::kExplicit)) {
    return result;
  }
  throw_undefined_cast(expression->type.id, target.type_id, location);
}

ResolvedPtr coerce_implicitly(ResolverState& state, const ResolvedPtr& expression, TypeId target) {
  const TypeId source = expression->type.id;
  if (source == target) return expression;
  if (source != TypeId::kUnknown &&
      !state.context.functions.find_cast(source, target, CastContext::kExplicit)) {
    throw_undefined_cast(source, target, expression->location);
  }
  return apply_cast(state, expression, {target}, {.is_explicit = false});
}

ResolvedPtr coerce_argument(ResolverState& state, const ResolvedPtr& expression, TypeId target,
                            std::string_view construct, ast::Location location) {
  if (ResolvedPtr result = try_coerce(state, expression, {target}, CastContext::kAssignment)) {
    return result;
  }
  throw_error_at(location, sqlstate::kDatatypeMismatch,
                 fmt::format("argument of {} must be type {}, not type {}", construct,
                             format_type_name(target), format_type_name(expression->type.id)));
}

ResolvedPtr coerce_to_column(ResolverState& state, const ResolvedPtr& expression,
                             ResolvedType target, std::string_view column_name,
                             ast::Location location) {
  if (ResolvedPtr result = try_coerce(state, expression, target, CastContext::kAssignment)) {
    return result;
  }
  throw_error_at(
      location, sqlstate::kDatatypeMismatch,
      fmt::format("column \"{}\" is of type {} but expression is of type {}", column_name,
                  format_type_name(target.type_id), format_type_name(expression->type.id)),
      "You will need to rewrite or cast the expression.");
}

ResolvedPtr resolve_unknown_type(ResolverState& state, const ResolvedPtr& expression) {
  if (expression->type.id != TypeId::kUnknown) return expression;
  return coerce_implicitly(state, expression, TypeId::kText);
}

ValueType coerce_to_common_type(ResolverState& state, ResolvedList& expressions,
                                std::string_view construct, ast::Location location) {
  const TypeId type_id = call_with_location(location, [&] {
    return state.context.functions.resolve_common_type(get_types(expressions), construct);
  });
  for (ResolvedPtr& expression : expressions) {
    state.check_interrupts();
    expression = coerce_implicitly(state, expression, type_id);
  }
  const TypeModifier modifier = expressions.front()->type.modifier;
  const bool is_shared = std::ranges::all_of(expressions, [&](const ResolvedPtr& expression) {
    return expression->type.modifier == modifier;
  });
  ValueType type = make_value_type({type_id, is_shared ? modifier : kNoTypeModifier},
                                   derive_collation(expressions));
  if (type_id == TypeId::kRecord) type.row_type = unify_row_types(state, expressions);
  return type;
}

std::vector<TypeId> get_types(const ResolvedList& expressions) {
  std::vector<TypeId> types;
  types.reserve(expressions.size());
  for (const ResolvedPtr& expression : expressions) types.push_back(expression->type.id);
  return types;
}

ResolvedPtr make_call(ResolverState& state, const ResolvedCall& call, resolved::CallSyntax syntax,
                      ResolvedList arguments, ast::Location location) {
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    arguments[index] = coerce_implicitly(state, arguments[index], call.argument_types[index]);
  }
  const InputCollation collation = derive_collation(arguments);
  return make_resolved(resolved::Call{select_locale_variant(*call.function, collation), syntax},
                       make_value_type({call.result_type}, collation), std::move(arguments),
                       location);
}

ResolvedCall select_function(const ResolverState& state, std::string_view name,
                             const ResolvedList& arguments, ast::Location location) {
  return call_with_location(location, [&] {
    return state.context.functions.resolve_function(name, get_types(arguments));
  });
}

ResolvedCall select_operator(const ResolverState& state, std::string_view name, TypeId left_type,
                             TypeId right_type, ast::Location location) {
  return call_with_location(location, [&] {
    return state.context.functions.resolve_operator(name, left_type, right_type);
  });
}

ResolvedPtr make_operator_call(ResolverState& state, std::string_view name, ResolvedPtr left,
                               ResolvedPtr right, ast::Location location) {
  const ResolvedCall call = select_operator(state, name, left->type.id, right->type.id, location);
  return make_call(state, call, resolved::CallSyntax::kOperator,
                   {std::move(left), std::move(right)}, location);
}

void check_comparable(const ResolverState& state, const ValueType& type, std::string_view operation,
                      ast::Location location) {
  check_record_key(state, type);
  if (is_comparable_type(type.id)) return;
  throw_error_at(location, sqlstate::kUndefinedFunction,
                 fmt::format("could not identify an {} operator for type {}", operation,
                             format_type_name(type.id)));
}

void check_key_type(const ResolverState& state, const ValueType& type, std::string_view operation,
                    ast::Location location) {
  check_comparable(state, type, operation, location);
  check_key_collation(type.collation, location);
}

}  // namespace holdfast::sql

#include "sql/resolver/coercion.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

#include <absl/functional/function_ref.h>
#include "sql/catalog/extensions.h"
#include "sql/catalog/routines.h"
#include "sql/resolver/collation_derivation.h"
#include "sql/resolver/literals.h"
#include "sql/resolver/polymorphic_domains.h"
#include "sql/resolver/record_types.h"
#include "sql/resolver/routine_resolver.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

// Precondition: there is a cast from the type of `expression` to `target`.
ResolvedPtr apply_cast(ResolverState& state, ResolvedPtr expression, ResolvedType target,
                       const resolved::Cast& cast) {
  if (expression->type.id == TypeId::kRecord && is_row_type(target.type_id))
    return cast_to_row_type(state, expression, target.type_id, cast);
  // A row is a record already, and keeps its type.
  if (is_row_type(expression->type.id) && target.type_id == TypeId::kRecord) return expression;
  if (const RoutinePtr routine =
          find_declared_cast(expression->type.id, target.type_id, state.context.catalog)) {
    expression =
        make_resolved(resolved::RoutineCall{.routine_id = routine->id,
                                            .parameter_indexes = {0},
                                            .syntax = resolved::CallSyntax::kSpecial},
                      make_value_type({target.type_id}), {expression}, expression->location);
  }
  // COLLATE stays outermost, so that it can enclose an untyped literal.
  ResolvedPtr collate = expression->has_node<resolved::Collate>() ? expression : nullptr;
  while (expression->has_node<resolved::Collate>()) expression = expression->arguments[0];

  if (expression->type.id == TypeId::kUnknown && target.type_id != TypeId::kUnknown &&
      expression->has_node<resolved::Constant, resolved::Parameter>()) {
    expression = assign_type(state, *expression, target);
  }
  target.domain_id = kNoObject;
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

bool has_declared_cast(const ResolverState& state, TypeId source, TypeId target,
                       CastContext context) {
  if (const RoutinePtr cast = find_declared_cast(source, target, state.context.catalog))
    return cast->cast_context <= context;
  const TypeId type = std::max(source, target);
  const auto definition =
      is_enum_type(type) ? state.context.catalog.find_enum(get_definition_id(type)) : std::nullopt;
  return definition && std::ranges::any_of(definition->casts, [&](const EnumCast& cast) {
           return cast.source_type == source && cast.target_type == target &&
                  (context == CastContext::kImplicit ? cast.is_implicit : cast.is_assignment);
         });
}

// The implicit casts of CREATE CAST apply if no overload accepts `types`, and in a comparison with
// an untyped literal.
ResolvedCall select_overload(
    const ResolverState& state, std::span<const TypeId> types,
    absl::FunctionRef<ResolvedCall(std::span<const TypeId>)> resolve_call) {
  std::vector<TypeId> cast_types(types.begin(), types.end());
  for (TypeId& type : cast_types) {
    if (type == TypeId::kUnknown) continue;
    const std::vector<RoutinePtr> casts = list_declared_casts(type, state.context.catalog);
    if (const auto cast =
            std::ranges::find(casts, CastContext::kImplicit, &RoutineDefinition::cast_context);
        cast != casts.end()) {
      type = (*cast)->result_type;
    } else if (is_enum_type(type) &&
               has_declared_cast(state, type, TypeId::kText, CastContext::kImplicit)) {
      type = TypeId::kText;
    }
  }
  try {
    if (!std::ranges::equal(types, cast_types)) {
      ResolvedCall call = resolve_call(types);
      if (call.function->comparison_kind == ComparisonKind::kNone || types[0] == types[1] ||
          std::ranges::none_of(types, is_enum_type))
        return call;
    }
  } catch (const SqlException& exception) {
    if (exception.get_error().sqlstate != sqlstate::kUndefinedFunction) throw;
  }
  ResolvedCall call = resolve_call(cast_types);
  const std::string_view extension = get_owning_extension(*call.function);
  if (!requires_extension(*call.function) || state.context.catalog.find_extension(extension))
    return call;
  throw SqlException(
      {.sqlstate = sqlstate::kUndefinedFunction,
       .message = fmt::format("function or operator {} does not exist", call.function->name),
       .hint = fmt::format("Run CREATE EXTENSION \"{}\".", extension)});
}

// Precondition: `array` has an array type.
bool is_literal_without_elements(const ResolvedExpression& array) {
  const auto* constant = array.find_node<resolved::Constant>();
  return constant != nullptr &&
         (constant->value.is_null() || constant->value.get_elements().empty());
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
      !state.context.functions.find_cast(expression->type.id, target.type_id, context) &&
      !has_declared_cast(state, expression->type.id, target.type_id, context)) {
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
      !state.context.functions.find_cast(source, target, CastContext::kExplicit) &&
      !has_declared_cast(state, source, target, CastContext::kExplicit)) {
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

ResolvedPtr make_domain_cast(const ResolvedPtr& value, ObjectId domain_id, ast::Location location) {
  ValueType type = value->type;
  type.domain_id = domain_id;
  type.element_domain_id = kNoObject;
  return make_resolved(resolved::Cast{.is_explicit = true, .domain_id = domain_id}, std::move(type),
                       {value}, location);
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
  const bool has_element_domain = std::ranges::any_of(expressions, [](const ResolvedPtr& value) {
    return value->type.element_domain_id != kNoObject;
  });
  std::optional<ObjectId> element_domain_id;
  for (ResolvedPtr& expression : expressions) {
    state.check_interrupts();
    const bool is_untyped = expression->type.id == TypeId::kUnknown;
    expression = coerce_implicitly(state, expression, type_id);
    // An untyped literal takes the element domain of the others, unless it would need a check.
    if (is_untyped && has_element_domain && is_array_type(type_id)) {
      state.has_compared_literals = true;  // A shared plan must not take another literal.
      if (is_literal_without_elements(*expression)) continue;
    }
    const ObjectId domain_id = expression->type.element_domain_id;
    element_domain_id = element_domain_id.value_or(domain_id) == domain_id ? domain_id : kNoObject;
  }
  const TypeModifier modifier = expressions.front()->type.modifier;
  const bool is_shared = std::ranges::all_of(expressions, [&](const ResolvedPtr& expression) {
    return expression->type.modifier == modifier;
  });
  ValueType type = make_value_type({type_id, is_shared ? modifier : kNoTypeModifier},
                                   derive_collation(expressions));
  const ObjectId domain_id = expressions.front()->type.domain_id;
  if (std::ranges::all_of(expressions, [&](const ResolvedPtr& value) {
        return value->type.domain_id == domain_id;
      }))
    type.domain_id = domain_id;
  type.element_domain_id = element_domain_id.value_or(kNoObject);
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
  const ResolvedType result_type = coerce_builtin_arguments(state, call, arguments);
  const InputCollation collation = derive_collation(arguments);
  return make_resolved(resolved::Call{select_locale_variant(*call.function, collation), syntax},
                       make_value_type(result_type, collation), std::move(arguments), location);
}

ResolvedCall select_function(const ResolverState& state, std::string_view name,
                             const ResolvedList& arguments, ast::Location location) {
  return call_with_location(location, [&] {
    return select_overload(state, get_types(arguments), [&](std::span<const TypeId> types) {
      return state.context.functions.resolve_function(name, types);
    });
  });
}

ResolvedCall select_operator(const ResolverState& state, std::string_view name, TypeId left_type,
                             TypeId right_type, ast::Location location) {
  if (find_declared_operator(state, {.name = std::string(name)},
                             std::array{left_type, right_type})) {
    throw_error_at(
        location, sqlstate::kFeatureNotSupported,
        fmt::format("the user-defined operator {} is not supported in this construct", name));
  }
  return call_with_location(location, [&] {
    return select_overload(
        state, std::array{left_type, right_type}, [&](std::span<const TypeId> types) {
          return state.context.functions.resolve_operator(name, types[0], types[1]);
        });
  });
}

ResolvedPtr make_operator_call(ResolverState& state, std::string_view name, ResolvedPtr left,
                               ResolvedPtr right, ast::Location location) {
  reject_domain_operator(state, name, {left, right}, location);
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

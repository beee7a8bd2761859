#include "sql/resolver/polymorphic_domains.h"

#include "sql/catalog/routines.h"

namespace holdfast::sql {

ObjectId deduce_domain(TypeId type, std::span<const TypeId> parameter_types,
                       const ResolvedList& arguments) {
  if (!can_stand_for_domain(type) && !is_polymorphic_array(type)) return kNoObject;
  std::optional<ObjectId> domain_id;
  for (std::size_t index = 0; index < std::min(parameter_types.size(), arguments.size()); ++index) {
    const TypeId declared = parameter_types[index];
    const ValueType& actual = arguments[index]->type;
    if (!are_in_one_family(declared, type) || actual.id == TypeId::kUnknown) continue;
    const ObjectId actual_id = is_polymorphic_array(declared)   ? actual.element_domain_id
                               : can_stand_for_domain(declared) ? actual.domain_id
                                                                : kNoObject;
    if (domain_id.value_or(actual_id) != actual_id) return kNoObject;
    domain_id = actual_id;
  }
  return domain_id.value_or(kNoObject);
}

ResolvedPtr coerce_to_parameter(ResolverState& state, const ResolvedPtr& argument, TypeId type,
                                ObjectId domain_id) {
  if (argument->type.id != TypeId::kUnknown || domain_id == kNoObject)
    return coerce_implicitly(state, argument, type);
  ResolvedType target = resolve_declared_type(make_row_type(domain_id), state.context.catalog);
  // The cast to the domain applies any other modifier.
  if (type != TypeId::kInterval) target.type_modifier = kNoTypeModifier;
  return try_coerce(state, argument, target, CastContext::kImplicit);
}

ResolvedType coerce_builtin_arguments(ResolverState& state, const ResolvedCall& call,
                                      ResolvedList& arguments) {
  const Function& function = *call.function;
  ObjectId domain_id = deduce_domain(function.result_type, function.parameter_types, arguments);
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    ResolvedPtr& argument = arguments[index];
    const TypeId type = call.argument_types[index];
    const bool needs_domain =
        domain_id != kNoObject && argument->type.id == TypeId::kUnknown &&
        index < function.parameter_types.size() &&
        are_in_one_family(function.parameter_types[index], function.result_type);
    if (needs_domain && can_stand_for_domain(function.parameter_types[index])) {
      argument = make_domain_cast(coerce_to_parameter(state, argument, type, domain_id), domain_id,
                                  argument->location);
      continue;
    }
    // No cast checks the elements of an untyped array.
    if (needs_domain) domain_id = kNoObject;
    argument = coerce_implicitly(state, argument, type);
  }
  ResolvedType result{call.result_type};
  (is_polymorphic_array(function.result_type) ? result.element_domain_id : result.domain_id) =
      domain_id;
  return result;
}

}  // namespace holdfast::sql

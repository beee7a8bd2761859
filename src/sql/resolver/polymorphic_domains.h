#pragma once

// A polymorphic type stands for a domain if all typed arguments of its family have that domain, an
// array in its elements.

#include "sql/resolver/coercion.h"

namespace holdfast::sql {

// Returns the domain of the family of `type`, or kNoObject. `parameter_types` are the declared
// types of `arguments`.
ObjectId deduce_domain(TypeId type, std::span<const TypeId> parameter_types,
                       const ResolvedList& arguments);

// Coerces `argument` to `type`. An untyped literal or parameter is read as a value of the domain,
// if there is one, but not checked by it.
ResolvedPtr coerce_to_parameter(ResolverState& state, const ResolvedPtr& argument, TypeId type,
                                ObjectId domain_id);

// Coerces the `arguments` of a built-in function, and returns the type of its result.
ResolvedType coerce_builtin_arguments(ResolverState& state, const ResolvedCall& call,
                                      ResolvedList& arguments);

}  // namespace holdfast::sql

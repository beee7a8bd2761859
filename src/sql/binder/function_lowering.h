#pragma once

#include "sql/binder/scope.h"

namespace holdfast::sql {

// Calls of stored routines, and calls that return sets or records.

// Returns the arguments that `call`, a Call or a RoutineCall, passes. They include defaults.
ResolvedList list_call_inputs(const ResolvedExpression& call, CatalogReader& catalog);

// `inputs` are the lowered list_call_inputs(). A set-returning call gives a GeneratorCall::call.
ExpressionPtr build_resolved_call(BinderState& state, const ResolvedExpression& call,
                                  ExpressionList inputs);

// Returns a GeneratorCall::call whose only row is `value`.
ExpressionPtr make_single_row_generator(const ExpressionPtr& value);

// An aggregate of CREATE AGGREGATE has two parts. The first accumulates `inputs`, and the second
// computes a value of `result_type` from the result of the first, which `accumulated` reads.
// `domain_ids` are resolved::AggregateCall::input_domain_ids.
ExpressionPtr build_accumulation(BinderState& state, const RoutineDefinition& aggregate,
                                 ExpressionList inputs, std::span<const ObjectId> domain_ids);
ExpressionPtr build_final_value(BinderState& state, const RoutineDefinition& aggregate,
                                const Expression& accumulation, const ExpressionPtr& accumulated,
                                TypeId result_type, std::span<const ObjectId> domain_ids);

}  // namespace holdfast::sql

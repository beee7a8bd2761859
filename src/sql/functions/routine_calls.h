#pragma once

#include "common/ids.h"
#include "sql/functions/function.h"
#include "sql/types/collation.h"

namespace holdfast::sql {

// The internal functions through which a plan calls stored routines.

// Combines the id of a routine with the collation of its arguments. With the default one, the
// result is the id.
Value encode_callee(TreeId routine_id, Collation collation);
// Its arguments are such a value, then the values of all input parameters. For a
// set-returning routine it returns an array of the results.
const Function& get_routine_caller(Volatility volatility);
// Implements the aggregates of CREATE AGGREGATE. Four values precede their arguments: the id of
// the transition function, whether that is strict, its argument types if any is a domain, and the
// initial state. The result is a record with the last state, or NULL if no row has changed it.
inline constexpr std::size_t kAggregateStateIndex = 3;
const Function& get_aggregate_caller(Volatility volatility);
// Takes the id of a built-in function and its arguments, of which the last is a VARIADIC array.
const Function& get_variadic_caller(Volatility volatility);
// Calls the stored or built-in function `routine_id`.
Value call_any_routine(TreeId routine_id, Arguments arguments, const CallContext& context);
bool is_routine_caller(const Function& function);

// Generates the elements of its argument, an array of any type. A paused query keeps that argument,
// and so never calls the routine again.
const Function& get_element_generator();

// Generates the records of the running trigger's new transition table if its argument is true, and
// otherwise those of the old one.
const Function& get_transition_generator();

// Throws an error unless its first argument is true. The others are the SQLSTATE and the message.
const Function& get_row_check_function();

FunctionTable make_routine_call_functions();

}  // namespace holdfast::sql

#pragma once

#include "sql/functions/function.h"

namespace holdfast::sql {

// The internal functions through which a plan calls stored routines.

// Its arguments are the id of the routine, then the values of all input parameters. For a
// set-returning routine it returns an array of the results.
const Function& get_routine_caller(Volatility volatility);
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

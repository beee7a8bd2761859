#pragma once

#include "sql/binder/binder_state.h"

namespace holdfast::sql {

// Completes a `bound` of a RANGE frame, whose offset has the type that the resolver chose for
// `key`. The result's offset evaluates to -1 if the written one is invalid, to 1 if it is infinite,
// and otherwise to 0.
WindowFrameBound bind_range_bound(BinderState& state, WindowFrameBound bound, SortExpression key);

}  // namespace holdfast::sql

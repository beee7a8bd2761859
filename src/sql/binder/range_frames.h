#pragma once

#include "sql/binder/binder_state.h"

namespace holdfast::sql {

// Completes a `bound` of a RANGE frame, whose offset has the type that the resolver chose for
// `key`.
WindowFrameBound bind_range_bound(BinderState& state, WindowFrameBound bound, SortExpression key);

}  // namespace holdfast::sql

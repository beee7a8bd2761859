#pragma once

#include "sql/binder/binder_state.h"

namespace holdfast::sql {

// An enum value contains its label, so a parameter or a variable can outlive ALTER TYPE ... RENAME
// VALUE. Returns `value` with the labels of the statement's catalog, if its type is an enum type or
// an array of one.
ExpressionPtr bind_current_labels(BinderState& state, ExpressionPtr value);

const Function& get_label_refresh_function();

}  // namespace holdfast::sql

#pragma once

// GROUPING SETS, ROLLUP and CUBE. Each input row is repeated once for each set, whose number
// becomes a further group key. A key that the set lacks is NULL.

#include "sql/binder/binder_state.h"
#include "sql/resolved/resolved_query.h"

namespace holdfast::sql {

// Grouping sets treat two outputs as separate keys even if they have the same expression. This
// makes such expressions unequal, without changing their values. Call it before any use of an
// output.
void separate_grouped_outputs(BinderState& state, const ResolvedQuery& source, BoundQuery& query);

// Follows apply_grouping(). `keys` are parallel to source.group_by. Also replaces each call of
// GROUPING, which is an aggregate until then.
void apply_grouping_sets(BinderState& state, const ResolvedQuery& source,
                         const ExpressionList& keys, BoundQuery& query);

Function make_grouping_function();

}  // namespace holdfast::sql

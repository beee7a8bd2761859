#pragma once

// GROUPING SETS, ROLLUP and CUBE. Each input row is repeated once for each set, whose number
// becomes a further group key. A key that the set lacks is NULL.

#include "sql/binder/binder_state.h"
#include "sql/binder/scope.h"
#include "sql/resolved/resolved_query.h"

namespace holdfast::sql {

// Returns the value for Scope::grouping_keys.
ResolvedList list_grouping_keys(const ResolvedQuery& source);

// A set replaces its absent keys with NULL, so it matters which expression is a key. Lowering makes
// `x` and `x::int8` alike, and finds `x = 1` in `NULLIF(x, 1)`. So if `source` is such a key, this
// gives `value`, its lowered form, a shape that only the same key has.
ExpressionPtr mark_grouping_key(Scope& scope, const ResolvedPtr& source,
                                const ExpressionPtr& value);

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

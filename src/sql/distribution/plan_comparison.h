#pragma once

// Each pair binds the text of a statement of all pairs at another time. DDL that locks none of its
// tables can make a name resolve differently in between, so the pairs compare hashes.

#include <cstdint>
#include <optional>

#include "sql/distribution/split_plan.h"

namespace holdfast::sql {

// Covers the tables and the routines of `plan`. Returns nothing if the comparison is disabled.
std::optional<std::uint64_t> hash_bound_objects(const PreparedPlan& plan,
                                                ExecutionContext& context);
// Also covers the types of the rows that the pairs exchange, and is never empty.
std::string hash_split_plan(const PreparedPlan& plan, const SplitPlan& split_plan,
                            ExecutionContext& context);

// Throws 40001.
[[noreturn]] void throw_different_binding();

}  // namespace holdfast::sql

#pragma once

// Estimates of row counts. They measure the data through PlannerState::statistics, and fall back on
// guesses from the indexes if that is null or has no answer. The functions may suspend.

#include <cstdint>
#include <optional>

#include "sql/planner/planner_state.h"

namespace holdfast::sql {

// A statement whose tables are all smaller than this is planned without statistics.
inline constexpr double kMinMeasuredRowCount = 1000;
inline constexpr double kUnknownRowCount = 100;  // Of a function or a virtual table.

// The cost of scanning a small table assumes that it is larger, so that a plan made while it was
// empty still uses its indexes after it has grown.
double get_assumed_row_count(std::uint64_t entry_count);

// The estimates for a table's columns need an earlier call of one of these two.
const TableEstimate& register_table(PlannerState& state, const TableRelation& table);
void register_joined_tables(PlannerState& state, const Relation& relation);

// Returns whether evaluating `expression` has no effect, and depends only on its slots, the
// parameters, the time and the session's formats.
bool can_evaluate_in_planner(const Expression& expression);
// See StatisticsSource::measure_size().
std::optional<double> measure_size(const PlannerState& state, const ExpressionPtr& value);
// Returns nothing unless `value` reads the columns of exactly one table.
std::optional<ValueDistribution> find_distribution(const PlannerState& state,
                                                   const ExpressionPtr& value);

// These two return the fraction of rows that pass.
double estimate_selectivity(PlannerState& state, const ExpressionList& conditions);
// Returns its earlier result, if a sample or an index has given that.
std::optional<double> find_measured_selectivity(const PlannerState& state,
                                                const ExpressionList& conditions);
// Does not depend on the values of constants and parameters.
double guess_selectivity(const PlannerState& state, const ExpressionList& conditions);
double estimate_group_count(const PlannerState& state, const ExpressionList& keys, double rows);
double estimate_array_length(const PlannerState& state, const ExpressionPtr& array);
double estimate_generated_rows(const PlannerState& state, const std::vector<GeneratorCall>& calls);

}  // namespace holdfast::sql

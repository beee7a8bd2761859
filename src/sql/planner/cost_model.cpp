#include "sql/planner/cost_model.h"

#include <algorithm>
#include <cmath>

#include "common/fiber.h"
#include "sql/planner/prefilters.h"

namespace holdfast::sql {
namespace {

constexpr double kMinAssumedRowCount = 1000;
constexpr double kDefaultDistinctCount = 100;
constexpr double kDefaultArrayLength = 10;
constexpr double kDefaultSelectivity = 0.5;
constexpr double kRangeSelectivity = 0.25;
constexpr double kLikeSelectivity = 0.005;
constexpr double kNullSelectivity = 0.05;
// Larger hash tables miss the CPU caches and approach the statement's memory limit.
constexpr double kLargeHashTableRowCount = 1e6;

std::optional<double> find_distinct_count(const PlannerState& state, const ExpressionPtr& value) {
  const Expression& operand = *strip_relabeling(value);
  if (operand.type_id == TypeId::kBool) return 2;
  if (operand.kind != ExpressionKind::kSlot) return std::nullopt;
  const auto entry = state.distinct_counts.find(operand.index);
  if (entry == state.distinct_counts.end()) return std::nullopt;
  return entry->second;
}

double estimate_comparison(const PlannerState& state, const Expression& comparison) {
  if (comparison.function->name == "~~") return kLikeSelectivity;
  const ComparisonKind kind = comparison.function->comparison_kind;
  if (kind != ComparisonKind::kEqual && kind != ComparisonKind::kNotEqual) return kRangeSelectivity;
  const double distinct_count = std::max(find_distinct_count(state, comparison.arguments[0]),
                                         find_distinct_count(state, comparison.arguments[1]))
                                    .value_or(kDefaultDistinctCount);
  const double selectivity = 1 / std::max(distinct_count, 2.0);
  return kind == ComparisonKind::kEqual ? selectivity : 1 - selectivity;
}

}  // namespace

double get_assumed_row_count(std::uint64_t entry_count) {
  return std::max(static_cast<double>(entry_count), kMinAssumedRowCount);
}

double register_table(PlannerState& state, const TableRelation& table) {
  if (table.table->kind == RelationKind::kVirtualTable) return kUnknownRowCount;
  const TreeId tree_id = table.table->tree_id;
  auto size = std::ranges::find(state.table_sizes, tree_id, &TableSize::tree_id);
  if (size == state.table_sizes.end())
    size = state.table_sizes.insert(
        size, {tree_id, state.access.get_reader().estimate_entry_count(tree_id)});
  const double rows = get_assumed_row_count(size->entry_count);
  if (state.distinct_counts.contains(table.first_slot)) return rows;

  for (Slot slot = table.first_slot; slot < table.get_key_slot(); ++slot) {
    state.distinct_counts[slot] = std::min(kDefaultDistinctCount, std::sqrt(rows));
  }
  // The keys of an index contribute equally. One that is not unique is presumably still selective.
  constexpr double kNonUniqueExponent = 0.7;
  for (const BoundIndex& index : table.indexes) {
    if (index.is_outdated) continue;
    const double exponent = index.definition->is_unique ? 1 : kNonUniqueExponent;
    const double count = std::pow(rows, exponent / static_cast<double>(index.keys.size()));
    for (const ExpressionPtr& key : index.keys) {
      if (key->kind != ExpressionKind::kSlot) continue;
      double& distinct_count = state.distinct_counts[key->index];
      distinct_count = std::max(distinct_count, count);
    }
  }
  return rows;
}

double estimate_selectivity(const PlannerState& state, const Expression& condition) {
  check_stack_depth();
  switch (condition.kind) {
    case ExpressionKind::kAnd:
      return estimate_selectivity(state, condition.arguments);
    case ExpressionKind::kOr: {
      double rejected_fraction = 1;
      for (const ExpressionPtr& operand : condition.arguments) {
        rejected_fraction *= 1 - estimate_selectivity(state, *operand);
      }
      return 1 - rejected_fraction;
    }
    case ExpressionKind::kNot:
      return 1 - estimate_selectivity(state, *condition.arguments[0]);
    case ExpressionKind::kIsNull:
      return kNullSelectivity;
    case ExpressionKind::kCall:
      return is_error_guard(condition) ? estimate_selectivity(state, *condition.arguments[0])
                                       : estimate_comparison(state, condition);
    case ExpressionKind::kAny:
      return std::min(kRangeSelectivity, estimate_comparison(state, condition) *
                                             estimate_array_length(*condition.arguments[1]));
    default:
      return kDefaultSelectivity;
  }
}

double estimate_selectivity(const PlannerState& state, const ExpressionList& conditions) {
  double selectivity = 1;
  for (const ExpressionPtr& condition : conditions) {
    selectivity *= estimate_selectivity(state, *condition);
  }
  return selectivity;
}

double estimate_group_count(const PlannerState& state, const ExpressionList& keys, double rows) {
  double largest_count = 1;
  double product = 1;
  for (const ExpressionPtr& key : keys) {
    const double count = find_distinct_count(state, key).value_or(kDefaultDistinctCount);
    largest_count = std::max(largest_count, count);
    product *= count;
  }
  // Several keys are usually correlated.
  constexpr double kMinRowsPerGroup = 10;
  return std::min(rows, std::max(largest_count, std::min(product, rows / kMinRowsPerGroup)));
}

double estimate_array_length(const Expression& array) {
  if (array.kind == ExpressionKind::kArray) return static_cast<double>(array.arguments.size());
  if (array.kind == ExpressionKind::kConstant && !array.constant.is_null()) {
    return static_cast<double>(array.constant.get_elements().size());
  }
  return kDefaultArrayLength;
}

double get_hash_build_cost(double rows) { return rows * (rows > kLargeHashTableRowCount ? 8 : 3); }

double get_sort_cost(double rows) { return 2 + rows * (1 + 0.2 * std::log2(rows + 1)); }

double get_request_cost(const Path& path, const OrderRequest& request) {
  if (!path.is_ordered && !request.keys.empty()) {
    return path.total_cost +
           (request.is_grouping ? path.rows * kHashProbeCost : get_sort_cost(path.rows));
  }
  const double fraction = std::min(1.0, request.row_goal / path.rows);
  return path.startup_cost + (path.total_cost - path.startup_cost) * fraction;
}

}  // namespace holdfast::sql

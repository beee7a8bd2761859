#include "sql/planner/cost_model.h"

#include <algorithm>
#include <cmath>

namespace holdfast::sql {
namespace {

constexpr double kOrderedIndexRowCost = 3;  // Includes the lookup of the row.
// A descent into a tree with this many leaves misses the CPU caches.
constexpr double kLargeTreeLeafCount = 2000;
constexpr double kCacheMissCost = 7;
constexpr double kRandomPageCost = 300;
constexpr double kSequentialPageCost = 100;
// Larger hash tables miss the CPU caches, and may spill.
constexpr double kLargeHashTableRowCount = 1e6;

double get_random_access_cost(const TableEstimate& table) {
  return kCacheMissCost * std::min(1.0, table.size.leaf_count / kLargeTreeLeafCount) +
         kRandomPageCost * table.size.uncached_fraction;
}

}  // namespace

double get_seek_cost(const TableEstimate& table) {
  return kIndexSeekCost + get_random_access_cost(table);
}

double get_sequential_row_cost(const TableEstimate& table) {
  return 1 +
         kSequentialPageCost * table.size.uncached_fraction * table.size.leaf_count / table.rows;
}

double get_indexed_row_cost(const TableEstimate& table, double order_correlation) {
  return kOrderedIndexRowCost + std::lerp(get_random_access_cost(table),
                                          get_sequential_row_cost(table) - 1, order_correlation);
}

double get_hash_build_cost(double rows) { return rows * (rows > kLargeHashTableRowCount ? 8 : 3); }

double get_sort_cost(double rows) { return 2 + rows * (1 + 0.2 * std::log2(rows + 1)); }

double get_request_cost(const Path& path, const OrderRequest& request) {
  const bool needs_sort = !path.is_ordered && !request.keys.empty();
  if (needs_sort && path.ordered_prefix.key_count == 0) {
    return path.total_cost +
           (request.is_grouping ? path.rows * kHashProbeCost : get_sort_cost(path.rows));
  }
  const double fraction =
      std::min(1.0, request.row_goal / std::min(path.rows, request.group_count) +
                        (needs_sort ? 1 / path.ordered_prefix.distinct_count : 0));
  return path.startup_cost + (path.total_cost - path.startup_cost) * fraction +
         (needs_sort ? get_sort_cost(path.rows * fraction) : 0);
}

}  // namespace holdfast::sql

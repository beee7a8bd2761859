#pragma once

// A plain scan of all pairs may return any number of rows. A pair whose rows exceed a *page* pauses
// its fragment, and returns a PausedScan with them. The origin merges one page at a time, and keeps
// the PausedScans in a further literal of its OpenQuery. So the other pairs keep only their locks
// or their snapshot.

#include <optional>
#include <span>
#include <string>

#include "sql/cache/plan_cache.h"

namespace holdfast::sql {

struct ScanPage {
  std::string rows;  // types/storage_encoding.h
  std::optional<PausedScan> paused_scan;
};

// Returns the size of each pair's first page.
std::size_t compute_first_page_size(std::size_t pair_count);

// With a `page_size` of 0, the scan pauses before it evaluates anything.
ScanPage read_first_page(PreparedPlan& fragment_plan, std::span<const Value> parameters,
                         std::size_t page_size, ExecutionContext& context);
// Precondition: `context` has the write id limit of `scan`.
ScanPage read_next_page(const PausedScan& scan, PlanCache& plans, ExecutionContext& context);

// In the remaining functions, `literals` are those of the merge plan `plan`.

void append_paused_scans(std::span<const PausedScan> scans, LiteralValues& literals);
[[nodiscard]] bool has_paused_scans(const StatementPlan& plan, std::span<const Value> literals);
// Precedes a step from `state`. If the page has ended, replaces it with the next one and returns
// true. Throws kRowsRequired to get that of another pair.
bool load_next_page(const StatementPlan& plan, const QueryState& state, LiteralValues& literals,
                    PlanCache& plans, ExecutionContext& context);
// Follows a step. If that has ended a page but not the scans, makes `result` continue with an empty
// one and returns true.
bool finish_page(const StatementPlan& plan, ExecutionResult& result, LiteralValues& literals);

}  // namespace holdfast::sql

#pragma once

#include <atomic>
#include <string>
#include <vector>

#include "sql/executor/part_exchange.h"
#include "sql/executor/plan_executor.h"
#include "sql/types/format_settings.h"

namespace holdfast::sql {

// What the helpers of one GatherNode share. It has copies of all that they need of the statement,
// so the statement can end without waiting for them.
class ParallelScan {
 public:
  // `parts` is in scan order.
  ParallelScan(const GatherNode& node, PlanExecutor& executor, std::vector<ScanPart> parts);

  // The body of each helper.
  void run_parts(DataAccess& access);

  [[nodiscard]] PartExchange& get_exchange() { return exchange_; }
  [[nodiscard]] bool has_spilled() const { return has_spilled_; }

 private:
  void run_part(PlanExecutor& executor, std::size_t part_index);

  const std::vector<ScanPart> parts_;
  const std::vector<Slot> slots_;
  const StatementPlanPtr plan_;  // Its root is the node's input.
  const std::vector<Value> parameters_;
  const FormatSettings format_settings_;
  const FormatSettings literal_settings_;
  const std::size_t work_size_;
  // Only its values are used, and its references to what the node owns.
  const ExecutionContext statement_context_;
  PartExchange exchange_;
  std::atomic<bool> has_spilled_ = false;
};

}  // namespace holdfast::sql

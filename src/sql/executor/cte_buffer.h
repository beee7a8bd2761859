#pragma once

#include <exception>
#include <optional>
#include <string>
#include <string_view>

#include "sql/executor/buffer_settings.h"
#include "sql/executor/buffers.h"
#include "sql/executor/operator.h"
#include "sql/executor/pausable_row_buffer.h"

namespace holdfast::sql {

// The rows of a CTE, computed on demand.
class CteBuffer {
 public:
  CteBuffer(std::uint32_t index, PlanExecutor& executor);

  // Has no effect after the first call. Otherwise the first read builds the operators.
  void build_source();
  // Returns nothing past the last row.
  std::optional<std::string_view> read_row(std::size_t index);
  // Runs the source to its end, without buffering the rows that remain.
  void drain_source();
  void clear();

  // A pause calls these in order. The spools that it writes may read further rows.

  // For one of StatementPlan::pausable_cte_indexes. Returns false if the query cannot pause.
  bool can_pause();
  // Keeps a copy of the source's slots, which writing a spool overwrites.
  void copy_source_slots();
  // For one of StatementPlan::pausable_cte_indexes. Writes the spools of its source.
  std::string save_state();
  // For any other CTE. The result is empty unless all rows are computed and small.
  [[nodiscard]] std::string save_complete_rows() const;

  // Takes the result of either function.
  void restore_state(std::string_view bytes);

 private:
  bool advance_source();
  void compute_row();
  void restore_source_slots();

  const BufferId buffer_id_;
  const CtePlan& plan_;
  PlanExecutor& executor_;
  Operator* input_ = nullptr;
  bool is_started_ = false;
  bool is_finished_ = false;
  std::exception_ptr failure_;
  PausableRowBuffer rows_;
  std::string row_;
  std::optional<std::string> source_slots_;  // Present during a pause.
};

}  // namespace holdfast::sql

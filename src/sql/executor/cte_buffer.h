#pragma once

#include <exception>
#include <optional>
#include <string>
#include <string_view>

#include "sql/executor/operator.h"
#include "sql/executor/row_store.h"

namespace holdfast::sql {

// The rows of a CTE, computed on demand.
class CteBuffer {
 public:
  CteBuffer(const CtePlan& plan, PlanExecutor& executor);

  // Like RowStore::read_row().
  std::optional<std::string_view> read_row(RowStore::Position& position);
  // Runs the source to its end, without buffering the rows that remain.
  void drain_source();
  void clear();
  void serialize_state(OperatorState& state);

 private:
  bool advance_source();

  const CtePlan& plan_;
  PlanExecutor& executor_;
  Operator* input_;  // Null if the CTE is unused.
  bool is_started_ = false;
  bool is_finished_ = false;
  std::exception_ptr failure_;
  RowStore rows_;
  std::string row_;
};

}  // namespace holdfast::sql

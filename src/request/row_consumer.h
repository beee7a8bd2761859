#pragma once

#include <memory>
#include <span>

#include "sql/sql_processor.h"

namespace holdfast {

using DescriptionPointer = std::shared_ptr<const sql::StatementDescription>;

// Takes rows from a portal until it is full.
class RowConsumer {
 public:
  virtual ~RowConsumer() = default;

  // Called before the first row of each step. `context` is valid while rows are added.
  virtual void start_result(const DescriptionPointer& description,
                            sql::ExecutionContext& context) = 0;
  // Returns !is_full().
  virtual bool add_row(std::span<const sql::Value> row) = 0;
  [[nodiscard]] virtual bool is_full() const = 0;
  // Returns whether the client has asked for a number of rows.
  [[nodiscard]] virtual bool has_row_limit() const = 0;
};

}  // namespace holdfast

#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "txn/helper_pool.h"

namespace holdfast::sql {

// Hands the parts of a parallel scan to the helpers, and their rows to the statement in the order
// of the parts. Thread-safe. `task` is that of the caller, and may be suspended.
class PartExchange {
 public:
  explicit PartExchange(std::size_t part_count) : parts_(part_count) {}

  // For a helper.

  // Returns nothing once all parts are taken.
  std::optional<std::size_t> take_part();
  // Waits afterwards while too many rows are unread.
  void add_batch(StatementTask& task, std::size_t part_index, std::string rows);
  // `error` follows the part's rows.
  void finish_part(StatementTask& task, std::size_t part_index, std::optional<SqlError> error);

  // For the statement. Returns nothing at the end, and throws the first error in the parts' order.
  std::optional<std::string> take_batch(StatementTask& task);

 private:
  struct Part {
    std::deque<std::string> batches;
    bool is_finished = false;
    std::optional<SqlError> error;
  };

  std::mutex mutex_;  // Guards all other members.
  std::vector<Part> parts_;
  std::size_t taken_count_ = 0;
  std::size_t read_index_ = 0;
  std::size_t unread_size_ = 0;
  CrossThreadSignal batch_added_;
  CrossThreadSignal batch_taken_;
};

}  // namespace holdfast::sql

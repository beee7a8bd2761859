#include "sql/executor/part_exchange.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kMaxUnreadSize = std::size_t{8} << 20;

}  // namespace

std::optional<std::size_t> PartExchange::take_part() {
  const std::scoped_lock lock(mutex_);
  return taken_count_ < parts_.size() ? std::optional(taken_count_++) : std::nullopt;
}

void PartExchange::add_batch(StatementTask& task, std::size_t part_index, std::string rows) {
  std::unique_lock lock(mutex_);
  unread_size_ += rows.size();
  parts_[part_index].batches.push_back(std::move(rows));
  if (part_index == read_index_) batch_added_.notify_all(task);
  // The statement takes no other rows before those of its current part.
  while (unread_size_ > kMaxUnreadSize &&
         (part_index != read_index_ || parts_[part_index].batches.size() > 1))
    batch_taken_.wait_for_notification(task, lock);
}

void PartExchange::finish_part(StatementTask& task, std::size_t part_index,
                               std::optional<SqlError> error) {
  const std::scoped_lock lock(mutex_);
  parts_[part_index].is_finished = true;
  parts_[part_index].error = std::move(error);
  if (part_index == read_index_) batch_added_.notify_all(task);
}

std::optional<std::string> PartExchange::take_batch(StatementTask& task) {
  std::unique_lock lock(mutex_);
  while (read_index_ < parts_.size()) {
    Part& part = parts_[read_index_];
    batch_taken_.notify_all(task);
    if (!part.batches.empty()) {
      std::string rows = std::move(part.batches.front());
      part.batches.pop_front();
      unread_size_ -= rows.size();
      return rows;
    }
    if (part.error) throw SqlException(*part.error);
    if (part.is_finished) {
      ++read_index_;
    } else {
      batch_added_.wait_for_notification(task, lock);
    }
  }
  return std::nullopt;
}

}  // namespace holdfast::sql

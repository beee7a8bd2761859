#pragma once

#include <cstddef>

#include "common/memory_setting.h"
#include "sql/execution_context.h"

namespace holdfast::sql {

// Decides when the buffers of one execution move to its SpillFile: at work_mem, or earlier if the
// statement or the node is short of memory.
class SpillPolicy {
 public:
  // For a buffer whose spilling does not change the order of any rows.
  [[nodiscard]] bool is_buffer_full(std::size_t size, const ExecutionContext& context) {
    return size >= kMinMemorySetting && is_enabled_ &&
           (size >= get_work_size(context) || (is_memory_short_ && size >= kMinEarlySpillSize));
  }
  // Without a shortage, the result depends only on `size` and the work size.
  [[nodiscard]] bool is_hash_table_full(std::size_t size, const ExecutionContext& context) {
    if (!is_buffer_full(size / kHashSizeFactor, context)) return false;
    if (size / kHashSizeFactor >= work_size_) return true;
    is_reproducible_ &= is_replaying_;
    return !is_replaying_;
  }
  // Returns whether another execution with the same work size would return the same order.
  [[nodiscard]] bool is_reproducible() const { return is_reproducible_; }
  void mark_irreproducible() { is_reproducible_ = false; }
  // While an execution repeats the rows of a reproducible one, it must make the same decisions.
  void set_replaying(bool is_replaying) { is_replaying_ = is_replaying; }
  [[nodiscard]] bool is_replaying() const { return is_replaying_; }

  [[nodiscard]] std::size_t get_work_size(const ExecutionContext& context) {
    if (work_size_ == 0) [[unlikely]]
      work_size_ = read_work_size(context);
    return work_size_;
  }
  void set_work_size(std::size_t size) { work_size_ = size; }
  // Of the segments in which rows are written and read.
  [[nodiscard]] std::size_t get_segment_size(const ExecutionContext& context);

  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }
  // Called when the statement's memory has grown to `charged_size`.
  void observe_growth(std::size_t charged_size, const ExecutionContext& context);

 private:
  static constexpr std::size_t kHashSizeFactor = 2;  // PostgreSQL's hash_mem_multiplier.
  static constexpr std::size_t kMinEarlySpillSize = std::size_t{1} << 20;

  static std::size_t read_work_size(const ExecutionContext& context);

  std::size_t work_size_ = 0;  // Zero until it is needed.
  bool is_enabled_ = false;
  bool is_memory_short_ = false;
  bool is_reproducible_ = true;
  bool is_replaying_ = false;
};

}  // namespace holdfast::sql

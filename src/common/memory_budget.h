#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <limits>
#include <string_view>

#include "common/latch.h"

namespace holdfast {

// The memory that all sessions of a node may use together, apart from the buffer pool.
//
// Accounting never fails, because followers must hold whatever the primary held. Instead a consumer
// calls check_growth() where a statement can still fail.
//
// Thread-safe. A thread sees its own charges exactly, and those of each other thread within 64 KiB.
class MemoryBudget {
 public:
  // A consumer up to this size may use the last eighth of the budget, so that ordinary transactions
  // continue while large ones are refused.
  static constexpr std::size_t kSmallConsumerSize = std::size_t{256} << 10;
  static constexpr std::size_t kSmallReplySize = std::size_t{16} << 10;

  MemoryBudget() = default;
  MemoryBudget(const MemoryBudget&) = delete;
  MemoryBudget& operator=(const MemoryBudget&) = delete;

  void set_limit(std::size_t limit) { limit_ = limit; }
  [[nodiscard]] std::size_t get_limit() const { return limit_; }
  [[nodiscard]] std::size_t get_used_size() const;
  // Throws 53200 if the budget has no room for a consumer that has grown to `consumer_size`.
  // `consumer_name`, such as "transaction", appears in the error.
  void check_growth(std::string_view consumer_name, std::size_t consumer_size) const;
  // Like check_growth(), for a reply. An idle session keeps its last one, so a reply of more than
  // kSmallReplySize may use only the first half of the last eighth.
  void check_reply_growth(std::size_t reply_size) const;

 private:
  friend class MemoryCharge;

  static constexpr std::size_t kThreadCounterCount = 32;

  struct alignas(kFalseSharingSize) Counter {
    std::atomic<std::ptrdiff_t> size = 0;
  };

  void add_size(std::ptrdiff_t size);
  void check_used_size(std::string_view consumer_name, std::size_t consumer_size,
                       std::size_t max_used_size) const;

  std::size_t limit_ = std::numeric_limits<std::size_t>::max();
  Counter total_;
  std::array<Counter, kThreadCounterCount> thread_counters_;  // Not yet in `total_`.
};

// One consumer's part of a budget, which must outlive it.
class MemoryCharge {
 public:
  explicit MemoryCharge(MemoryBudget& budget) : budget_(budget) {}
  MemoryCharge(const MemoryCharge&) = delete;
  MemoryCharge& operator=(const MemoryCharge&) = delete;
  ~MemoryCharge() { set_size(0); }

  [[nodiscard]] std::size_t get_size() const { return load_relaxed(size_); }
  void set_size(std::size_t size) {
    if (size == size_) return;
    budget_.add_size(static_cast<std::ptrdiff_t>(size - size_));
    store_relaxed(size_, size);
  }
  void check_growth(std::string_view consumer_name) const {
    budget_.check_growth(consumer_name, get_size());
  }

 private:
  MemoryBudget& budget_;
  std::size_t size_ = 0;
};

}  // namespace holdfast

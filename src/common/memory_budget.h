#pragma once

#include <cstddef>
#include <functional>
#include <limits>
#include <string_view>
#include <utility>

namespace holdfast {

// The memory that all sessions of a node may use together, apart from the buffer pool.
//
// Accounting never fails, because followers must hold whatever the primary held. Instead a consumer
// calls check_growth() where a statement can still fail.
class MemoryBudget {
 public:
  // A consumer up to this size may use the last eighth of the budget, so that ordinary transactions
  // continue while large ones are refused.
  static constexpr std::size_t kSmallConsumerSize = std::size_t{256} << 10;

  // `get_uncharged_size` returns the memory in use that no MemoryCharge covers.
  explicit MemoryBudget(std::function<std::size_t()> get_uncharged_size)
      : get_uncharged_size_(std::move(get_uncharged_size)) {}
  MemoryBudget(const MemoryBudget&) = delete;
  MemoryBudget& operator=(const MemoryBudget&) = delete;

  void set_limit(std::size_t limit) { limit_ = limit; }
  [[nodiscard]] std::size_t get_limit() const { return limit_; }
  [[nodiscard]] std::size_t get_used_size() const { return charged_size_ + get_uncharged_size_(); }
  // Throws 53200 if the budget has no room for a consumer that has grown to `consumer_size`.
  // `consumer_name`, such as "transaction", appears in the error.
  void check_growth(std::string_view consumer_name, std::size_t consumer_size) const;

 private:
  friend class MemoryCharge;

  std::function<std::size_t()> get_uncharged_size_;
  std::size_t limit_ = std::numeric_limits<std::size_t>::max();
  std::size_t charged_size_ = 0;
};

// One consumer's part of a budget, which must outlive it.
class MemoryCharge {
 public:
  explicit MemoryCharge(MemoryBudget& budget) : budget_(budget) {}
  MemoryCharge(const MemoryCharge&) = delete;
  MemoryCharge& operator=(const MemoryCharge&) = delete;
  ~MemoryCharge() { set_size(0); }

  [[nodiscard]] std::size_t get_size() const { return size_; }
  void set_size(std::size_t size) { budget_.charged_size_ += size - std::exchange(size_, size); }
  void check_growth(std::string_view consumer_name) const {
    budget_.check_growth(consumer_name, size_);
  }

 private:
  MemoryBudget& budget_;
  std::size_t size_ = 0;
};

}  // namespace holdfast

#pragma once

// Bounds the messages that the connections of all threads hold; see journal/gateway-overload.md.
//
// The size of a large request is known before it is read, so it waits for admission. Other buffers
// grow unannounced. When the total exceeds the limit, the connections that have held a large buffer
// for the longest time are evicted.

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <functional>
#include <memory>
#include <mutex>

#include "io/system_event_loop.h"
#include "protocol/fragment_channel.h"

namespace holdfast {

class BufferBudget;

// One connection's share. Thread safety: only the thread of its loop may use it.
class BufferAccount {
 public:
  // A connection that holds no more than this is evicted only after all larger ones.
  static constexpr std::size_t kSmallSize = std::size_t{32} << 10;
  // A small one needs no account, and is never evicted, unless its requests exceed this size.
  static constexpr std::size_t kFreeInputSize = std::size_t{4} << 10;

  // `on_change` runs on `loop` after an admission or an eviction, and may destroy the account.
  BufferAccount(BufferBudget& budget, SystemEventLoop& loop, std::function<void()> on_change);
  BufferAccount(const BufferAccount&) = delete;
  BufferAccount& operator=(const BufferAccount&) = delete;
  ~BufferAccount();

  void set_held_size(std::size_t size);
  // Queues for a request of `size` bytes. Has no effect until the previous one has finished.
  void request_admission(std::size_t size);
  void finish_request();

  [[nodiscard]] bool is_waiting() const { return admission_ == Admission::kWaiting; }
  [[nodiscard]] bool is_evicted() const { return is_evicted_; }

 private:
  friend class BufferBudget;
  using Hook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  // A request is overdue once it no longer holds back others.
  enum class Admission : std::uint8_t { kNone, kWaiting, kAdmitted, kOverdue };

  void notify_owner() const;
  void handle_timer();

  BufferBudget& budget_;
  SystemEventLoop& loop_;
  std::shared_ptr<const std::function<void()>> on_change_;
  Timer timer_{loop_, [this] { handle_timer(); }};

  // Changed only under the budget's mutex.
  std::size_t held_size_ = 0;
  std::size_t request_size_ = 0;
  TimePoint admission_time_;
  std::atomic<Admission> admission_ = Admission::kNone;
  std::atomic<bool> is_evicted_ = false;
  Hook holder_hook_;
  Hook waiter_hook_;
};

class BufferBudget {
 public:
  explicit BufferBudget(std::size_t limit) : limit_(limit) {}

  [[nodiscard]] std::size_t get_limit() const { return limit_; }
  // For the large replies that are still arriving, and so belong to no connection.
  [[nodiscard]] ReassemblyBudget& get_reassembly_budget() { return reassembly_budget_; }

 private:
  friend class BufferAccount;
  template <BufferAccount::Hook BufferAccount::* kHook>
  using AccountList = boost::intrusive::list<
      BufferAccount, boost::intrusive::member_hook<BufferAccount, BufferAccount::Hook, kHook>,
      boost::intrusive::constant_time_size<false>>;

  // The caller holds `mutex_`.
  void set_held_size(BufferAccount& account, std::size_t size);
  void end_admission(BufferAccount& account, BufferAccount::Admission new_state);
  void pause_after_request(const BufferAccount& account, TimePoint now);
  void admit_waiters(TimePoint now);

  const std::size_t limit_;
  ReassemblyBudget reassembly_budget_{kMaxPostgresMessageSize};
  std::mutex mutex_;
  std::size_t held_size_ = 0;
  std::size_t admitted_size_ = 0;
  TimePoint last_admission_time_;
  TimePoint pause_end_time_;
  // All are in arrival order.
  AccountList<&BufferAccount::holder_hook_> large_holders_;
  AccountList<&BufferAccount::holder_hook_> small_holders_;
  AccountList<&BufferAccount::waiter_hook_> waiters_;
};

}  // namespace holdfast

#include "gateway/buffer_budget.h"

#include <algorithm>
#include <utility>

namespace holdfast {
namespace {

// Other sessions' requests queue behind the admitted ones on the way to the primary.
constexpr std::size_t kMaxAdmittedSize = std::size_t{16} << 20;
// A request that takes longer has a slow sender, or waits for a lock that a waiter may hold.
constexpr Duration kAdmissionTimeout = std::chrono::seconds(1);
// After this time without an admission, a waiter may evict idle holders.
constexpr Duration kFullBudgetTimeout = std::chrono::seconds(5);
constexpr Duration kCheckInterval = std::chrono::milliseconds(50);

}  // namespace

BufferAccount::BufferAccount(BufferBudget& budget, SystemEventLoop& loop,
                             std::function<void()> on_change)
    : budget_(budget),
      loop_(loop),
      on_change_(std::make_shared<const std::function<void()>>(std::move(on_change))) {}

BufferAccount::~BufferAccount() {
  const std::scoped_lock lock(budget_.mutex_);
  budget_.set_held_size(*this, 0);
  budget_.end_admission(*this, Admission::kNone);
  budget_.admit_waiters(loop_.get_time());
}

void BufferAccount::set_held_size(std::size_t size) {
  const std::scoped_lock lock(budget_.mutex_);
  if (!is_evicted_) budget_.set_held_size(*this, size);
  while (budget_.held_size_ > budget_.limit_) {
    BufferAccount& victim =
        (budget_.large_holders_.empty() ? budget_.small_holders_ : budget_.large_holders_).front();
    budget_.set_held_size(victim, 0);
    victim.is_evicted_ = true;
    victim.notify_owner();
  }
}

void BufferAccount::request_admission(std::size_t size) {
  if (admission_ != Admission::kNone) return;
  timer_.start_after(kCheckInterval);
  const std::scoped_lock lock(budget_.mutex_);
  request_size_ = size;
  admission_ = Admission::kWaiting;
  budget_.waiters_.push_back(*this);
  budget_.admit_waiters(loop_.get_time());
}

void BufferAccount::finish_request() {
  if (admission_ == Admission::kNone) return;
  timer_.cancel();
  const std::scoped_lock lock(budget_.mutex_);
  budget_.pause_after_request(*this, loop_.get_time());
  budget_.end_admission(*this, Admission::kNone);
  budget_.admit_waiters(loop_.get_time());
}

void BufferAccount::notify_owner() const {
  loop_.post_callback([weak_handler = std::weak_ptr(on_change_)] {
    if (const auto handler = weak_handler.lock()) (*handler)();
  });
}

void BufferAccount::handle_timer() {
  const TimePoint now = loop_.get_time();
  const std::scoped_lock lock(budget_.mutex_);
  if (admission_ == Admission::kAdmitted && now - admission_time_ >= kAdmissionTimeout) {
    budget_.end_admission(*this, Admission::kOverdue);
  } else {
    timer_.start_after(kCheckInterval);
  }
  budget_.admit_waiters(now);
}

void BufferBudget::set_held_size(BufferAccount& account, std::size_t size) {
  const bool is_large = size > BufferAccount::kSmallSize;
  if (size == 0 || is_large != (account.held_size_ > BufferAccount::kSmallSize))
    account.holder_hook_.unlink();
  held_size_ += size - std::exchange(account.held_size_, size);
  if (size > 0 && !account.holder_hook_.is_linked())
    (is_large ? large_holders_ : small_holders_).push_back(account);
}

void BufferBudget::end_admission(BufferAccount& account, BufferAccount::Admission new_state) {
  if (account.admission_.exchange(new_state) == BufferAccount::Admission::kAdmitted) {
    admitted_size_ -= account.request_size_;
  }
  account.waiter_hook_.unlink();
}

// A queue of large requests gets about half of the primary's time.
void BufferBudget::pause_after_request(const BufferAccount& account, TimePoint now) {
  if (account.admission_ != BufferAccount::Admission::kAdmitted || waiters_.empty()) return;
  pause_end_time_ = std::max(pause_end_time_, now + (now - account.admission_time_));
}

void BufferBudget::admit_waiters(TimePoint now) {
  while (!waiters_.empty() && now >= pause_end_time_) {
    BufferAccount& account = waiters_.front();
    const std::size_t new_size = admitted_size_ + account.request_size_;
    if (admitted_size_ > 0 && new_size > kMaxAdmittedSize) return;
    if (held_size_ + new_size > limit_ && now - last_admission_time_ < kFullBudgetTimeout) return;
    waiters_.pop_front();
    admitted_size_ = new_size;
    last_admission_time_ = account.admission_time_ = now;
    account.admission_ = BufferAccount::Admission::kAdmitted;
    account.notify_owner();
  }
}

}  // namespace holdfast

#pragma once

#include <absl/container/inlined_vector.h>

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <variant>

#include "sql/execution_context.h"
#include "txn/lock_mode.h"

namespace holdfast {

using AdvisoryLock = std::pair<std::string, LockMode>;

struct LockCall {
  AdvisoryLock lock;
  friend bool operator==(const LockCall&, const LockCall&) = default;
};

// Only a call that takes the count of `lock` to zero.
struct UnlockCall {
  AdvisoryLock lock;
  friend bool operator==(const UnlockCall&, const UnlockCall&) = default;
};

struct SequenceReadCall {
  TreeId counter_id;
  bool is_nextval;
  friend bool operator==(const SequenceReadCall&, const SequenceReadCall&) = default;
};

struct SetvalCall {
  TreeId counter_id;
  sql::SequencePosition position;
  friend bool operator==(const SetvalCall&, const SetvalCall&) = default;
};

struct SignalCall {
  SessionId session_id;
  sql::SessionSignal signal;
  friend auto operator<=>(const SignalCall&, const SignalCall&) = default;
};

struct RestorePointCall {
  std::string name;
  friend bool operator==(const RestorePointCall&, const RestorePointCall&) = default;
};

using EffectCall =
    std::variant<LockCall, UnlockCall, SequenceReadCall, SetvalCall, SignalCall, RestorePointCall>;

// | call             | `number`                               | `flag`                       |
// |------------------|----------------------------------------|------------------------------|
// | LockCall         |                                        | The lock was granted.        |
// | SequenceReadCall | SequencePosition::value                | SequencePosition::is_called  |
// | SetvalCall       | Counts the calls for the counter.      | It could move the value back.|
// | SignalCall       | The request that the target was in.    | The target existed.          |
// | RestorePointCall | The LSN.                               |                              |
struct EffectResult {
  std::int64_t number = 0;
  bool flag = false;
  friend bool operator==(const EffectResult&, const EffectResult&) = default;
};

struct Effect {
  EffectCall call;
  EffectResult result;
  // The call is of an attempt from which a later one has diverged, so no replay expects it.
  bool is_abandoned = false;
  friend bool operator==(const Effect&, const Effect&) = default;
};

// What the attempts of a step have done before a routing signal restarted it. The session has the
// lock counts that they have left, which stay if the step fails before it runs again.
struct UndoneEffects {
  std::string log;  // See EffectLog::get_bytes().
  std::map<AdvisoryLock, std::uint64_t> initial_lock_counts;
};

// An encoded sequence of effects, with a position at which it is read or written.
//
// The encoding is a series of literal effects and *runs*. Each effect of a run repeats the one a
// period earlier, with its number changed as much as in the period before that. So a loop over a
// few sequences takes a few bytes, however long it is.
class EffectLog {
 public:
  EffectLog() = default;
  // `bytes` are a result of get_bytes(). The position is at their start.
  explicit EffectLog(std::string bytes) : bytes_(std::move(bytes)) {}

  [[nodiscard]] bool is_at_end() const {
    return unread_run_length_ == 0 && offset_ == bytes_.size();
  }
  // Precondition of these two: !is_at_end(). Only the second advances the position.
  [[nodiscard]] Effect peek_effect() const;
  const Effect& read_effect();
  // Replaces the unread effects with `effect`, and advances past it. Returns the offset of the
  // first byte that may have changed.
  std::size_t append_effect(Effect effect);

  [[nodiscard]] const std::string& get_bytes() const { return bytes_; }

 private:
  static constexpr std::size_t kMaxPeriod = 32;

  struct Run {
    std::uint64_t period = 0;  // A literal starts with the period 0.
    std::uint64_t length = 0;
  };

  // The effect just before the position has the `distance` 1.
  [[nodiscard]] const Effect& get_recent_effect(std::size_t distance) const {
    return recent_effects_[(effect_count_ - distance) % (2 * kMaxPeriod)];
  }
  [[nodiscard]] std::int64_t predict_number(std::size_t period) const;
  [[nodiscard]] Effect predict_effect(std::size_t period) const;
  [[nodiscard]] bool is_predicted(const Effect& effect, std::size_t period) const;
  // Of the periods that predict `effect`, returns the one with which the calls have repeated
  // longest, or 0.
  [[nodiscard]] std::size_t find_period(const Effect& effect) const;
  void remember_effect(Effect effect);

  std::string bytes_;
  std::size_t offset_ = 0;  // The end of the literal or run that holds the last effect passed.
  Run run_;                 // That run up to the position. Its length is 0 after a literal.
  std::size_t run_offset_ = 0;
  std::uint64_t unread_run_length_ = 0;
  std::uint64_t effect_count_ = 0;                 // Before the position.
  absl::InlinedVector<Effect, 2> recent_effects_;  // A ring buffer.
};

}  // namespace holdfast

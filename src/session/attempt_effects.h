#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "session/effect_log.h"
#include "txn/data_access.h"

namespace holdfast {

struct Session;

// The calls of one attempt whose effects no rollback undoes: those to session-level advisory locks
// and sequences, signals and restore points. Each goes through run_effect(), which logs it with its
// result.
//
// A restart *replays* the log: while it makes the same calls, it gets the same results and has no
// effect. handle_divergence() decides what happens once it does not.
//
// The log is mirrored from the first call that cannot be repeated, or once it is too large to be
// mirrored at once. A restart repeats the calls of a log that was not mirrored.
//
// A function takes the DataAccess of the calling statement, so several statements can share an
// attempt. It may suspend, and throws 40001 if the restart cannot continue.
class AttemptEffects {
 public:
  explicit AttemptEffects(Session& session) : session_(session) {}

  // Starts the replay of the earlier attempts' log. For the session's worker.
  void start_replay(std::string log_bytes);
  // For an attempt that a routing signal ends. Returns what the next one must know of this and of
  // the `earlier` ones, or nothing if it may repeat every call.
  [[nodiscard]] std::optional<UndoneEffects> make_undone_effects(
      std::optional<UndoneEffects> earlier) const;
  // Starts the replay of those, unless a takeover has left a later log. For the session's worker.
  void replay_undone_effects(const UndoneEffects& effects);
  [[nodiscard]] bool has_used_advisory_locks() const { return !changed_lock_counts_.empty(); }

  // These six are described in sql::SessionServices.
  bool acquire_advisory_lock(DataAccess& access, const AdvisoryLock& lock,
                             WaitPolicy policy) HOLDFAST_ON_WRITE_THREAD;
  bool release_advisory_lock(DataAccess& access, const AdvisoryLock& lock) HOLDFAST_ON_WRITE_THREAD;
  void release_all_advisory_locks(DataAccess& access) HOLDFAST_ON_WRITE_THREAD;
  sql::SequencePosition read_sequence(DataAccess& access, SequenceReadCall call,
                                      absl::FunctionRef<sql::SequencePosition()> read)
      HOLDFAST_ON_WRITE_THREAD;
  void set_sequence(DataAccess& access, SetvalCall call,
                    absl::FunctionRef<sql::SequencePosition()> read,
                    sql::SequenceSetter set) HOLDFAST_ON_WRITE_THREAD;
  Lsn create_restore_point(DataAccess& access, std::string_view name) HOLDFAST_ON_WRITE_THREAD;
  // Returns the request that the signal is for, or nothing if its session does not exist. The
  // caller delivers the signal also in a replay, because the earlier attempt may not have done so.
  std::optional<SequenceNumber> address_signal(
      DataAccess& access, SignalCall call,
      absl::FunctionRef<std::optional<SequenceNumber>()> find_target) HOLDFAST_ON_WRITE_THREAD;

  // Called when the statement has made its last call.
  void finish_calls() { handle_divergence(nullptr); }
  // Stores the counts of advisory locks in the session, also after an error. For its worker.
  void store_lock_counts();

 private:
  // The last setval call for a counter that could move its value back, in any attempt.
  struct LastSetval {
    std::int64_t call_number = 0;
    sql::SequencePosition position{};
  };

  // `perform` has the effect, and must not suspend afterwards.
  EffectResult run_effect(DataAccess& access, const EffectCall& call,
                          absl::FunctionRef<EffectResult()> perform) HOLDFAST_ON_WRITE_THREAD;
  // `next_call` is not the next one of the log. It is null at the end of the statement.
  void handle_divergence(const EffectCall* next_call);
  void append_effect(Effect effect);

  std::uint64_t& edit_lock_count(const AdvisoryLock& lock);
  // For a lock whose count has become zero.
  void run_unlock(DataAccess& access, const AdvisoryLock& lock) HOLDFAST_ON_WRITE_THREAD;
  // Adds `lock`, which this attempt counts as held, to `released_locks_` if it belongs there.
  void detect_earlier_release(const TransactionManager& manager, const AdvisoryLock& lock);
  // Follows each change of the locks that earlier attempts have released.
  void report_released_locks();

  Session& session_;
  EffectLog log_;
  std::size_t mirrored_size_ = 0;  // The table of attempts has this many bytes of the log.
  bool is_mirrored_ = false;
  bool has_undone_attempt_ = false;
  std::map<AdvisoryLock, std::uint64_t> changed_lock_counts_;
  std::map<TreeId, std::int64_t> setval_counts_;  // Of this attempt.
  std::map<TreeId, LastSetval> last_setvals_;

  // What earlier attempts have done, and this one has not.
  std::map<AdvisoryLock, std::uint64_t> unreplayed_unlock_counts_;
  std::set<AdvisoryLock> released_locks_;  // This attempt still counts them as held.
  std::map<SignalCall, EffectResult> unrepeated_signals_;
};

}  // namespace holdfast

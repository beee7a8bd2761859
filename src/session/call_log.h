#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>

#include "sql/execution_context.h"
#include "txn/lock_mode.h"

namespace holdfast {

using AdvisoryLock = std::pair<std::string, LockMode>;

struct LockCall {
  AdvisoryLock lock;
};

// Only a call that takes the count of `lock` to zero.
struct UnlockCall {
  AdvisoryLock lock;
};

struct SequenceReadCall {
  TreeId counter_id;
  bool is_nextval;
};

struct SetvalCall {
  TreeId counter_id;
  sql::SequencePosition position;
};

using LoggedCall = std::variant<LockCall, UnlockCall, SequenceReadCall, SetvalCall>;

struct CallResult {
  bool is_granted = false;           // Of a LockCall.
  sql::SequencePosition position{};  // Of a SequenceReadCall.
};

// Replaces a log from `offset` on; see StatementCallsRecord.
struct CallLogChange {
  std::uint64_t offset;
  std::string bytes;
};

// The calls of the unfinished step to session-level advisory locks and sequences, which no rollback
// undoes, with their results. A restart *replays* them: as long as it makes the same calls, it gets
// the same results and has no effect.
//
// The log is mirrored from the first UnlockCall or SetvalCall on, because earlier calls can be
// repeated. One that exceeds its maximum size is dropped.
class CallLog {
 public:
  // Starts the replay of `bytes`, the log of the earlier attempts.
  void start_replay(std::string bytes);
  // Returns the result if `call` is the next one to replay. Otherwise ends the replay.
  std::optional<CallResult> replay_call(const LoggedCall& call);
  // Precondition: replay_call() has returned nothing. The caller mirrors the change.
  std::optional<CallLogChange> append_call(const LoggedCall& call, const CallResult& result = {});
  // Returns whether a call that has yet to be replayed releases `lock`.
  [[nodiscard]] bool has_pending_release(const AdvisoryLock& lock) const {
    return pending_release_counts_.contains(lock);
  }
  void clear() {
    if (is_mirrored_ || is_dropped_ || !bytes_.empty()) std::ignore = std::exchange(*this, {});
  }

 private:
  std::string bytes_;       // Pairs of an encoded LoggedCall and CallResult.
  std::size_t offset_ = 0;  // The end of this attempt's calls.
  std::map<AdvisoryLock, std::size_t> pending_release_counts_;
  bool is_mirrored_ = false;
  bool is_dropped_ = false;
};

}  // namespace holdfast

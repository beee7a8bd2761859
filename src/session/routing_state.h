#pragma once

// What a session of a distributed database knows of its connection's sessions on the other pairs.
// Field order is part of the stream format.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/sql_error.h"
#include "distributed/shard_map.h"
#include "distributed/wait_graph.h"
#include "protocol/postgres_messages.h"
#include "session/effect_log.h"
#include "sql/catalog/staged_index_build.h"

namespace holdfast {

struct RemoteBranch {
  PairIndex pair{};
  bool is_in_transaction = false;  // It may have locks, writes or cursors of the transaction.
  // It may have writes, or its vote may take locks. No branch may then commit by itself.
  bool needs_prepare = false;
  bool has_session_state = false;  // A cursor WITH HOLD, or a session-level advisory lock.
  // The earliest savepoint that has been rolled back to since the branch last ran. Two-phase
  // locking keeps every lock, so nobody can tell that it undoes its writes only when it runs again.
  std::optional<std::uint64_t> rolled_back_serial;
  // Likewise for the rows that it has last gathered, for a step that has been undone since.
  bool is_last_work_undone = false;
};

enum class AwaitedCalls : std::uint8_t {
  kNone,
  kOperations,  // They complete the previous step.
  kRows,        // The unfinished step starts again with them.
  kVotes,
  kSnapshot,  // The unfinished step starts again once the last stage has ended.
};

enum class VoteState : std::uint8_t {
  kNone,
  kPostponed,  // Only the first pair has yet to vote; see VoteWork.
  kComplete,
};

// See request/global_snapshot.h.
enum class SnapshotStage : std::uint8_t {
  kPause,   // No commit point follows on this pair.
  kTake,    // After the branches of all earlier commit points are published.
  kResume,  // Also confirms that the pause has lasted until now.
  kAbandon,
};

// The CommandComplete of a statement whose operations other pairs are still running.
struct StatementCompletion {
  std::string command_tag;
  std::optional<std::uint64_t> row_count;
};

// The error of a step whose setval calls other pairs are still running.
struct DeferredError {
  std::string sqlstate;
  SqlError error;  // Without its SQLSTATE, which does not own its text.
  std::optional<postgres::FrontendType> command_type;
  std::optional<std::string> portal_name;
  std::optional<std::string> cursor_name;
};

// The statements of a Query that the session has; see request/script_window.h.
struct ScriptWindow {
  std::optional<PairIndex> pair;  // It has the later ones, if there are any.
  std::uint64_t first_index = 0;
  std::uint64_t end_index = 0;
  std::uint64_t character_offset = 0;

  friend bool operator==(const ScriptWindow&, const ScriptWindow&) = default;
};

struct RoutingState {
  std::vector<RemoteBranch> branches;  // Empty unless this is the connection's active session.
  // Assigned when the transaction reaches its second pair.
  GlobalTransactionId transaction_id{};
  bool has_ddl = false;
  // Set while the connection holds session-level advisory locks on the first pair and works on
  // another. It stands for the connection in the WaitGraph.
  GlobalTransactionId lock_owner_id{};
  AwaitedCalls awaited_calls = AwaitedCalls::kNone;
  std::optional<StatementCompletion> completion;
  std::optional<DeferredError> deferred_error;
  std::optional<UndoneEffects> undone_effects;  // Of the unfinished step.
  std::optional<WriteId> first_work_write_id;  // Of the OperationWork that the branch has last run.
  // In a commit: the name under which the branches are prepared. Empty if none needs that.
  std::string prepared_name;
  VoteState votes = VoteState::kNone;
  std::uint8_t redirect_count = 0;     // Of the unfinished step.
  std::uint64_t map_version = 0;       // The latest that has routed that step or its rows.
  std::string continuation;            // See DistributionContext::set_continuation().
  std::optional<PairIndex> copy_pair;  // The running COPY TO continues there after its rows here.
  std::optional<sql::StagedIndexBuild> index_build;
  SnapshotStage snapshot_stage{};
  std::uint8_t failed_snapshot_count = 0;
  WallTime timestamp_floor;  // The commit gets a later timestamp.
  bool is_called = false;    // The request is a BranchCall, whose output no application gets.
  bool is_voting = false;    // The reply ends with the timestamp of the commit.
  // The transaction has written nothing but a change of the shard map, or a repair.
  bool has_only_map_change = false;
  bool is_profile_changed = false;  // The gateway has an older SessionProfile.
};

}  // namespace holdfast

#pragma once

// The parts of a statement that other pairs run, in the same transaction and in the order in which
// the statement has produced them.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "distributed/shard_map.h"
#include "sql/catalog/definitions.h"
#include "sql/execution_context.h"

namespace holdfast::sql {

// A row in its stored format, so that no default, function or trigger runs twice.
struct RowChange {
  ObjectId table_id{};
  std::optional<std::string_view> old_key;  // Absent for an insertion.
  std::optional<std::string_view> new_key;  // Absent for a deletion.
  std::string_view new_value;
  std::optional<std::uint64_t> layout_hash;  // See pair_fence.h.
  std::uint64_t line_number = 0;             // In the input of a COPY. 0: none.
};

// Consecutive changes of one statement. Those of the statements that it calls may lie between its
// batches. Its foreign keys are checked after its last batch, or else after the last operation.
struct RowBatch {
  std::uint32_t nesting_depth = 0;
  std::string changes;  // Encoded RowChanges.
  bool ends_statement = false;
  bool defers_self_references = false;  // See ForeignKeyEnforcer.
  RoleId role_id{};                     // These two follow SECURITY DEFINER.
  std::string user_name;
  ObjectId copy_table_id{};  // The target of the COPY whose lines the changes name.
};

// What the first pair has chosen for a DDL statement, so that all pairs get equal catalogs.
struct DdlChoices {
  std::vector<TreeId> object_ids;
  std::int64_t id_epoch = 0;  // See object_ids.h.
  std::vector<std::string> password_salts;
  std::vector<std::string> values;      // types/storage_encoding.h
  std::uint64_t copied_value_hash = 0;  // Of what it has stored in copied tables, for a comparison.
  std::optional<std::uint64_t> catalog_hash;  // See catalog_changes.h. Absent: no comparison.
  bool has_index_stages = false;              // See ddl/index_build_stages.h.
};

// The rows that a pair locks for a query with SKIP LOCKED. See SplitPlan.
struct RowQuota {
  std::int64_t row_count = 0;
  std::map<std::uint64_t, std::vector<std::string>> keys;  // By the index of their Claim.
  // These two are for a traced statement, and only in the origin's entry.
  std::vector<std::uint64_t> row_hashes;  // Of the candidates that have those keys on any pair.
  bool locks_all_candidates = false;      // Every pair ignores its quota.
};

using RowQuotas = std::map<PairIndex, RowQuota>;

// A statement that each pair runs for its own catalog or rows.
struct RepeatedStatement {
  enum class Kind : std::uint8_t {
    kDdl,
    kWrite,  // UPDATE, DELETE or SET CONSTRAINTS.
    kRead,   // LOCK TABLE, or the part of a query that precedes the merge of its rows.
  };

  Kind kind{};
  std::string text;
  bool is_inner = false;  // See Statement::get_inner_statement().
  std::string search_path;
  RoleId role_id{};  // These two follow SECURITY DEFINER.
  std::string user_name;
  std::vector<TypeId> parameter_types;
  std::string parameters;  // types/storage_encoding.h
  bool is_sole_ddl = false;
  bool is_nested = false;  // It belongs to a routine.
  DdlChoices choices;
  std::map<ObjectId, std::uint64_t> layout_hashes;  // Of a query's tables. See pair_fence.h.
  RowQuotas row_quotas;
  std::size_t page_size = 0;      // Of a paged scan. 0: the pair returns all of its rows.
  bool is_opening_query = false;  // See DistributionContext.
};

// See paged_scan.h. As an operation, it asks `pair` for the next page.
struct PausedScan {
  PairIndex pair{};
  WriteId write_id_limit{};  // The scan sees none of the transaction's later writes.
  std::string position;
};

// Up to the next one, the operations run with these values instead of the connection's, which are
// those of the step's end.
struct SettingOverrides {
  std::map<std::string, std::string, std::less<>> values;
};

struct TableDistribution {
  ObjectId table_id{};
  ColumnNumber shard_column = 0;
};

struct SequenceAssignment {
  ObjectId sequence_id{};
  SequencePosition position{};
  bool may_move_back = true;
};

// For the first pair, which has all listeners.
struct ForwardedNotification {
  std::string channel;
  std::string payload;
};

struct SequenceRead {
  ObjectId sequence_id{};
};

// Keeps the counter of a sequence at or beyond a value that another pair has returned.
struct SequenceAdvance {
  TreeId counter_id{};
  std::int64_t value = 0;
  bool is_ascending = true;
};

// See object_ids.h for these two.
struct ObjectIdRead {};

struct ObjectIdAdvance {
  std::optional<TreeId> next_id;  // Absent: every pair has answered.
};

// See restore_points.h for these two.
struct ClockRead {
  WallTime origin_time;
};

struct ClockAdvance {
  WallTime time;
  std::optional<std::string> name;
};

// See ddl/index_build_stages.h for the next three.

struct IndexStage {
  enum class Kind : std::uint8_t { kScan, kWait, kCatchUp, kPause, kCloseGate, kLockTable };

  Kind kind{};
  Duration round_timeout{};
};

struct IndexStageResult {
  Duration run_time{};
  bool has_failed = false;
};

// Follows `stage` of the other pairs.
struct IndexStageContinuation {
  IndexStage stage;
  bool can_use_gate = false;
  std::optional<Duration> last_catch_up_time;
  std::uint8_t growth_count = 0;  // Of the long catch-ups that have not become shorter.
};

// The remaining operations change the shard map; see map_changes.h.

struct MapReplacement {
  ShardMap map;
};

// Precedes the MovedRows on their new pair.
struct ShardReservation {
  ShardRange shards;
};

struct MovedRows {
  std::string changes;  // Encoded RowChanges, all of them insertions.
};

struct TableRange {
  ObjectId table_id{};
  std::string first_key;
  std::string last_key;
};

// The continuation of a move.
struct ShardTransfer {
  ShardAssignment move;
  std::vector<TableRange> ranges;  // They hold the remaining rows, and descend.
};

// Waits for the transactions that have sent work to every pair, and delays further ones.
struct PairListLock {};

// A part of what a joining pair needs.
struct CopiedEntries {
  std::string entries;
  std::map<TreeId, std::optional<std::int64_t>> counters;
  std::optional<TreeId> next_object_id;
};

// The continuation of a pair's activation.
struct PairCopy {
  PairIndex pair{};
  std::vector<TreeId> tree_ids;  // The last one is being copied, from `next_key` on.
  std::string next_key;
};

// The continuation of a pair's removal, on that pair.
struct PairRemoval {};

// See pair_repair.h for the next four.

struct CopiedTableHashes {
  std::uint64_t definition_hash = 0;
  std::uint64_t row_hash = 0;
};

// From the source to the repaired pair.
struct RepairStart {
  PairIndex source{};
  bool is_source_verified = false;
  ShardMap map;
  std::map<ObjectId, CopiedTableHashes> tables;
};

// The answer, and the continuation on the source.
struct RepairCopy {
  PairIndex pair{};
  std::vector<ObjectId> table_ids;  // The last one is being copied, from `next_key` on.
  std::string next_key;
};

struct RepairedRows {
  std::string changes;  // Encoded RowChanges, all of them insertions.
  bool is_last = false;
};

// See pair_repair.h.
struct TableComparison {
  std::map<ObjectId, std::uint64_t> layout_hashes;
  std::map<ObjectId, std::uint64_t> row_hashes;
};

// See pair_fence.h.
struct LossAcceptance {};

using RemoteOperation =
    std::variant<RowBatch, RepeatedStatement, TableDistribution, SequenceAssignment, SequenceRead,
                 ForwardedNotification, ClockRead, ClockAdvance, MapReplacement, ShardReservation,
                 MovedRows, ShardTransfer, PairListLock, CopiedEntries, PairCopy, PairRemoval,
                 SequenceAdvance, ObjectIdRead, ObjectIdAdvance, RepairStart, RepairCopy,
                 RepairedRows, LossAcceptance, SettingOverrides, PausedScan, TableComparison,
                 IndexStage, IndexStageResult, IndexStageContinuation>;

struct OperationResult {
  // These two are first, so that they can be decoded alone.
  bool needs_prepare = false;   // See RemoteBranch.
  std::string session_changes;  // See request/session_changes.h.
  std::uint64_t row_count = 0;  // What a RepeatedStatement adds to the count of its command tag.
  std::vector<std::string> fragment_rows;      // See SplitPlan::run_fragments().
  RowQuotas row_quotas;                        // Those of the statement.
  std::optional<PausedScan> paused_scan;       // It has the rows after `fragment_rows`.
  std::optional<SequenceAssignment> sequence;  // Answers a SequenceRead.
  std::optional<WallTime> clock_time;          // Answers a ClockRead.
  // The origin runs or routes these, such as new rows of shards that have left by `map_version`.
  std::vector<RemoteOperation> returned_operations;
  std::uint64_t map_version = 0;
};

}  // namespace holdfast::sql

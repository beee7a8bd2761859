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
};

// Its foreign keys are checked after its last change.
struct RowBatch {
  std::size_t statement_number = 0;  // A pair gets the batches of one statement as one.
  std::string changes;               // Encoded RowChanges.
};

// What the first pair has chosen for a DDL statement, so that all pairs get equal catalogs.
struct DdlChoices {
  std::vector<TreeId> object_ids;
  std::vector<std::string> password_salts;
  std::uint64_t copied_value_hash = 0;  // Of what it has stored in copied tables, for a comparison.
};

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
  DdlChoices choices;
};

struct TableDistribution {
  ObjectId table_id{};
  ColumnNumber shard_column = 0;
};

struct SequenceAssignment {
  ObjectId sequence_id{};
  SequencePosition position{};
};

// For the first pair, which has all listeners.
struct ForwardedNotification {
  std::string channel;
  std::string payload;
};

struct SequenceRead {
  ObjectId sequence_id{};
};

// See restore_points.h for these two.
struct ClockRead {
  WallTime origin_time;
};

struct ClockAdvance {
  WallTime time;
  std::optional<std::string> name;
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

// Keeps the position of a sequence at or beyond the last value of a removed pair.
struct SequenceAdvance {
  ObjectId sequence_id{};
  std::int64_t value = 0;
};

using RemoteOperation =
    std::variant<RowBatch, RepeatedStatement, TableDistribution, SequenceAssignment, SequenceRead,
                 ForwardedNotification, ClockRead, ClockAdvance, MapReplacement, ShardReservation,
                 MovedRows, ShardTransfer, PairListLock, CopiedEntries, PairCopy, PairRemoval,
                 SequenceAdvance>;

struct OperationResult {
  std::uint64_t row_count = 0;  // What a RepeatedStatement adds to the count of its command tag.
  std::vector<std::string> fragment_rows;      // See SplitPlan::run_fragments().
  std::optional<SequenceAssignment> sequence;  // Answers a SequenceRead.
  std::optional<WallTime> clock_time;          // Answers a ClockRead.
  // The origin routes these: notifications, and new rows of shards that have left by `map_version`.
  std::vector<RemoteOperation> returned_operations;
  std::uint64_t map_version = 0;
};

}  // namespace holdfast::sql

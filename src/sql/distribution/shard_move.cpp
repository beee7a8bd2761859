#include "sql/distribution/shard_move.h"

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "sql/distribution/map_changes.h"
#include "sql/distribution/pair_fence.h"
#include "sql/distribution/row_forwarding.h"
#include "sql/executor/table_writer.h"
#include "txn/change_feed.h"
#include "txn/shard_lock.h"

namespace holdfast::sql {
namespace {

// A move of several shards has at most this many rows.
constexpr std::size_t kMaxMovedRowCount = 20'000;
// Beyond this, a table's last range in a shard grows instead, and then has rows of other shards.
constexpr std::size_t kMaxRangeCount = 65'536;
// A scan seeks past a shard key only after this many of its rows, because a seek costs as much.
constexpr std::size_t kMinSkippedRowCount = 8;

class RowShardDecoder {
 public:
  explicit RowShardDecoder(const TableDefinition& table)
      : decoder_(table, std::array{RowDecoder::Target{table.shard_column, 0}}) {}

  ShardNumber decode_shard(const Entry& entry) {
    decoder_.decode_row(entry.key, entry.value, &key_);
    return hash_shard_key(key_);
  }

 private:
  RowDecoder decoder_;
  Value key_;
};

// Finds the key ranges that hold the rows of some shards. No index is ordered by shard, so it scans
// each table before the shards are locked, and afterwards only the rows that have changed.
class ShardRowFinder {
 public:
  ShardRowFinder(ShardRange shards, DataAccess& access) : shards_(shards), access_(access) {}

  // May reduce get_shards().
  void scan_table(const TablePtr& table) {
    FollowedTable& followed = tables_.emplace_back(table, access_);
    const IndexDefinition* primary_key = table->find_primary_key();
    const bool can_skip =
        primary_key != nullptr && primary_key->keys[0].column_number == table->shard_column;
    for (std::optional<std::string> begin = ""; begin;) {
      Scanner scanner(access_.get_reader(), table->tree_id, {*std::exchange(begin, std::nullopt)},
                      ScanDirection::kForward, ReadMode::kLatest);
      std::optional<ShardNumber> previous_shard;
      for (std::size_t run_length = 0;
           const Entry* entry = begin ? nullptr : scanner.read_next();) {
        const ShardNumber shard = followed.decoder.decode_shard(*entry);
        run_length = std::exchange(previous_shard, shard) == shard ? run_length + 1 : 0;
        if (shards_.contains(shard)) {
          add_row(table->id, shard, entry->key, /*follows_previous=*/run_length > 0);
          drop_excess_shards();
        } else if (can_skip && run_length >= kMinSkippedRowCount) {
          std::string_view rest = entry->key;
          skip_key_value(rest, primary_key->keys[0].type_id);
          begin = get_prefix_end(entry->key.substr(0, entry->key.size() - rest.size()));
        }
      }
    }
  }

  [[nodiscard]] ShardRange get_shards() const { return shards_; }

  // Returns the ranges in descending order. They may overlap. Precondition: the shards are locked.
  std::vector<TableRange> list_ranges() {
    for (FollowedTable& followed : tables_) {
      const auto add_changed_row = [&](const Entry& entry) {
        const ShardNumber shard = followed.decoder.decode_shard(entry);
        if (shards_.contains(shard))
          add_row(followed.table_id, shard, entry.key, /*follows_previous=*/false);
      };
      followed.feed.advance_snapshot([](const Entry&) {}, add_changed_row, [](std::size_t) {});
    }
    std::vector<TableRange> ranges;
    for (auto& [shard, rows] : rows_by_shard_)
      std::ranges::move(rows.ranges, std::back_inserter(ranges));
    std::ranges::sort(ranges, std::greater(), [](const TableRange& range) {
      return std::tie(range.table_id, range.first_key);
    });
    return ranges;
  }

 private:
  struct FollowedTable {
    FollowedTable(const TablePtr& table, DataAccess& access)
        : table_id(table->id), decoder(*table), feed(access, table->tree_id, std::nullopt, [] {}) {}

    ObjectId table_id;
    RowShardDecoder decoder;
    ChangeFeed feed;
  };

  struct ShardRows {
    std::size_t row_count = 0;
    std::vector<TableRange> ranges;
  };

  void add_row(ObjectId table_id, ShardNumber shard, std::string_view key, bool follows_previous) {
    auto& [row_count, ranges] = rows_by_shard_[shard];
    ++row_count;
    ++total_row_count_;
    if (!follows_previous && (ranges.size() < kMaxRangeCount || ranges.back().table_id != table_id))
      ranges.push_back({table_id, std::string(key), std::string(key)});
    if (key < ranges.back().first_key) ranges.back().first_key = key;
    if (key > ranges.back().last_key) ranges.back().last_key = key;
  }

  void drop_excess_shards() {
    while (total_row_count_ > kMaxMovedRowCount && rows_by_shard_.size() > 1) {
      const auto last = rows_by_shard_.extract(std::prev(rows_by_shard_.end()));
      total_row_count_ -= last.mapped().row_count;
      shards_.last = static_cast<ShardNumber>(to_integer(last.key()) - 1);
    }
  }

  ShardRange shards_;
  DataAccess& access_;
  std::deque<FollowedTable> tables_;
  std::map<ShardNumber, ShardRows> rows_by_shard_;
  std::size_t total_row_count_ = 0;
};

// Precondition: the map is locked, so no further table can be distributed. A new partition needs
// only its parent's lock, and so may appear during a wait.
std::vector<TablePtr> lock_distributed_tables(ExecutionContext& context) {
  std::vector<TablePtr> tables;
  std::set<ObjectId> locked_ids;
  for (bool has_new_table = true; std::exchange(has_new_table, false);) {
    for (const TablePtr& table : CatalogReader(context).list_tables()) {
      if (table->shard_column == 0 || !locked_ids.insert(table->id).second) continue;
      has_new_table = true;
      lock_table(context.access, table->id, LockMode::kRowExclusive);
      if (CatalogReader(context).find_table(table->id))  // It may have been dropped meanwhile.
        tables.push_back(open_written_table(table->id, context)->table);
    }
  }
  return tables;
}

bool has_unvalidated_constraint(const TableDefinition& table) {
  return !std::ranges::all_of(table.checks, &CheckDefinition::is_validated) ||
         !std::ranges::all_of(table.foreign_keys, &ForeignKeyDefinition::is_validated);
}

void lock_shard_range(ShardRange shards, DataAccess& access) {
  access.get_locks().lock_range(
      kShardLockSpace,
      {make_shard_lock_key(shards.first), get_next_key(make_shard_lock_key(shards.last))},
      LockMode::kAccessExclusive);
}

// Deletes rows from the start of `range`, and appends them to `rows`. Returns whether none is left.
bool take_rows(TableRange& range, ShardRange shards, TableWriter& writer, ExecutionContext& context,
               MovedRows& rows) {
  DataAccess& access = context.access;
  const TableDefinition& table = writer.get_table();
  Row row(table.columns.size());
  Scanner scanner(access.get_reader(), table.tree_id,
                  {range.first_key, get_next_key(range.last_key)}, ScanDirection::kForward,
                  ReadMode::kLatest);
  const auto is_moved = [&](const Entry& entry) {
    writer.get_row_format().decode_row(entry.key, entry.value, row);
    return shards.contains(hash_shard_key(row[get_column_index(table.shard_column)]));
  };
  const std::optional<std::uint64_t> layout_hash = hash_unverified_layout(table, context);
  while (const Entry* candidate = scanner.read_next()) {
    if (!is_moved(*candidate)) continue;
    range.first_key = candidate->key;
    if (is_round_full(rows.changes, *candidate)) return false;
    // A statement without a shard key may be deleting the row.
    access.get_locks().lock_key(table.tree_id, range.first_key, LockMode::kForUpdate);
    const std::optional<Entry> entry =
        access.get_reader().read_entry(table.tree_id, range.first_key, ReadMode::kCurrent);
    if (!entry || !is_moved(*entry)) continue;
    append_encoded(rows.changes,
                   RowChange{table.id, std::nullopt, entry->key, entry->value, layout_hash});
    writer.delete_row(range.first_key, row);
  }
  return true;
}

// Makes the last of the descending `ranges` disjoint from the others.
void merge_last_range(std::vector<TableRange>& ranges) {
  TableRange merged = std::move(ranges.back());
  for (ranges.pop_back(); !ranges.empty() && ranges.back().table_id == merged.table_id &&
                          ranges.back().first_key <= merged.last_key;
       ranges.pop_back()) {
    merged.last_key = std::max(merged.last_key, ranges.back().last_key);
  }
  ranges.push_back(std::move(merged));
}

}  // namespace

ShardNumber start_shard_move(ShardAssignment move, ExecutionContext& context) {
  DistributionContext& distribution = *context.distribution;
  distribution.require_owner(move.shards.first, distribution.get_step_map(context));
  const ShardMap map = lock_shard_map(context);
  distribution.require_owner(move.shards.first, map);
  if (!map.has_state(move.pair, PairState::kActive))
    throw_invalid_map_change(
        fmt::format("the database has no active pair {}", to_integer(move.pair) + 1));
  move.shards.last = std::min(move.shards.last, map.find_assignment(move.shards.first).shards.last);
  if (move.pair == distribution.get_own_pair()) return move.shards.last;

  ShardRowFinder finder(move.shards, context.access);
  for (const TablePtr& table : lock_distributed_tables(context)) finder.scan_table(table);
  move.shards = finder.get_shards();
  lock_shard_range(move.shards, context.access);
  distribution.add_operation(move.pair, ShardReservation{move.shards});
  run_operation(ShardTransfer{move, finder.list_ranges()}, context);
  return move.shards.last;
}

void run_operation(const ShardReservation& reservation, ExecutionContext& context) {
  lock_shard_map(context);
  lock_shard_range(reservation.shards, context.access);
  for (const TablePtr& table : lock_distributed_tables(context)) {
    // VALIDATE CONSTRAINT admits writers, and could scan the source after the move and this pair
    // before it.
    if (has_unvalidated_constraint(*table))
      lock_table(context.access, table->id, LockMode::kShareUpdateExclusive);
    // The deletion of a copied row could look for its referencing rows here first, and then there.
    for (const ForeignKeyDefinition& key : table->foreign_keys) {
      if (CatalogReader(context).find_table(key.referenced_table_id)->shard_column == 0)
        lock_table(context.access, key.referenced_table_id, LockMode::kShare);
    }
  }
}

// Neither writer has a ForeignKeyEnforcer, so no foreign key acts and no trigger fires.
void run_operation(const MovedRows& rows, ExecutionContext& context) {
  StatementRuntime runtime(context);
  TableWriters writers(runtime, nullptr);
  for (Decoder decoder(rows.changes); !decoder.is_at_end(); runtime.check_interrupts()) {
    const auto change = decoder.read_value<RowChange>();
    TableWriter& writer = writers.get_writer(change.table_id);
    writer.insert_completed_row({}, decode_new_row(change, writer));
  }
}

void run_operation(ShardTransfer transfer, ExecutionContext& context) {
  StatementRuntime runtime(context);
  TableWriters writers(runtime, nullptr);
  MovedRows rows;
  for (std::vector<TableRange>& ranges = transfer.ranges; !ranges.empty(); ranges.pop_back()) {
    merge_last_range(ranges);
    TableWriter& writer = writers.get_writer(ranges.back().table_id);
    if (!take_rows(ranges.back(), transfer.move.shards, writer, context, rows)) break;
  }
  context.distribution->add_operation(transfer.move.pair, std::move(rows));
  if (!transfer.ranges.empty()) return context.distribution->set_continuation(std::move(transfer));
  ShardMap map = lock_shard_map(context);
  map.assign_shards(transfer.move);
  publish_shard_map(std::move(map), context);
}

}  // namespace holdfast::sql

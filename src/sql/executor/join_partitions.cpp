#include "sql/executor/join_partitions.h"

#include "sql/executor/row_batch.h"
#include "storage/checksum.h"

namespace holdfast::sql {
namespace {

constexpr int kPartitionBitCount = 6;
constexpr std::size_t kPartitionCount = std::size_t{1} << kPartitionBitCount;
constexpr int kMaxDepth = 3;

}  // namespace

JoinPartitions::JoinPartitions(StatementRuntime& runtime, JoinTable& table)
    : runtime_(runtime), table_(table), outer_rows_(runtime) {
  start_division(0);
}

// The hash decides the order of the joined rows, so it must be the same on every node.
JoinPartitions::Partition& JoinPartitions::find_partition(std::string_view key) {
  if (key.empty()) return filled_partitions_[keyless_row_count_++ % kPartitionCount];
  const std::uint64_t hash = storage::compute_checksum(key);
  const int shift = 64 - kPartitionBitCount * (filled_partitions_.front().depth + 1);
  return filled_partitions_[(hash >> shift) % kPartitionCount];
}

void JoinPartitions::start_division(int depth) {
  table_.insert_queued_rows();
  while (filled_partitions_.size() < kPartitionCount) {
    filled_partitions_.push_back({RowStore(runtime_, RowStore::Spilling::kAlways),
                                  RowStore(runtime_, RowStore::Spilling::kAlways), depth});
  }
  for (RowStore::Position position;
       const std::optional<KeyedRow> row = table_.read_row(position);) {
    runtime_.check_interrupts();
    add_inner_row(*row);
  }
  table_.clear();
}

void JoinPartitions::finish_division() {
  for (Partition& partition : filled_partitions_) {
    partition.inner_rows.finish_appending();
    partition.outer_rows.finish_appending();
  }
  std::ranges::move(filled_partitions_, std::back_inserter(waiting_partitions_));
  filled_partitions_.clear();
}

bool JoinPartitions::try_load_partition(Partition& partition) {
  for (RowStore::Position position;
       const auto row = partition.inner_rows.read_keyed_row(position);) {
    runtime_.check_interrupts();
    if (!filled_partitions_.empty()) {
      add_inner_row(*row);
      continue;
    }
    table_.queue_row(*row);
    // No division separates the rows of one key.
    if (partition.depth < kMaxDepth && table_.get_keys().get_key_count() != 1 &&
        runtime_.is_hash_table_full(table_.get_size_bytes()))
      start_division(partition.depth + 1);
  }
  table_.insert_queued_rows();
  partition.inner_rows.clear();
  std::swap(outer_rows_, partition.outer_rows);
  outer_position_ = {};
  if (filled_partitions_.empty()) return true;
  while (const std::optional<KeyedRow> row = outer_rows_.read_keyed_row(outer_position_)) {
    runtime_.check_interrupts();
    add_outer_row(*row);
  }
  return false;
}

void JoinPartitions::read_probe_batch() {
  probes_.clear();
  probe_index_ = 0;
  while (const std::optional<KeyedRow> row = outer_rows_.read_keyed_row(outer_position_)) {
    probes_.push_back({row->key, row->row});
    table_.get_keys().prefetch_bucket(probes_.back().key.hash);
    if (probes_.size() == JoinRowBatch::kCapacity ||
        !outer_rows_.continues_segment(outer_position_))
      break;
  }
  for (Probe& probe : probes_) {
    probe.first_match = table_.find_first_row(probe.key);
    __builtin_prefetch(probe.first_match);
  }
  for (const Probe& probe : probes_) {
    if (probe.first_match != nullptr) __builtin_prefetch(probe.first_match->values);
  }
}

const JoinPartitions::Probe* JoinPartitions::read_probe() {
  if (probe_index_ == probes_.size()) read_probe_batch();
  return probes_.empty() ? nullptr : &probes_[probe_index_++];
}

bool JoinPartitions::load_next_partition() {
  probe_index_ = probes_.size();
  while (true) {
    table_.clear();
    outer_rows_.clear();
    finish_division();
    if (waiting_partitions_.empty()) return false;
    Partition partition = std::move(waiting_partitions_.back());
    waiting_partitions_.pop_back();
    if (try_load_partition(partition)) return true;
  }
}

void JoinPartitions::clear() {
  outer_rows_.clear();
  for (std::vector<Partition>* partitions : {&filled_partitions_, &waiting_partitions_}) {
    for (Partition& partition : *partitions) {
      partition.inner_rows.clear();
      partition.outer_rows.clear();
    }
    partitions->clear();
  }
}

}  // namespace holdfast::sql

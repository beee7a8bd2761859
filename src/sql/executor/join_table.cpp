#include "sql/executor/join_table.h"

#include <cstring>
#include <utility>

#include "sql/executor/operator_state.h"
#include "sql/executor/row_batch.h"

namespace holdfast::sql {
namespace {

using KeyNumber = std::uint32_t;  // The index of a row's key plus 1, or 0 without a key.

}  // namespace

void JoinTable::insert_row(std::optional<std::string_view> key, std::string_view values) {
  store_row(key ? keys_.insert_key(*key).index + 1 : 0, values);
}

void JoinTable::store_row(std::size_t key_number, std::string_view values) {
  const auto number = static_cast<KeyNumber>(key_number);
  link_row(store_.append_row(storage::get_object_bytes(number), values));
}

void JoinTable::queue_row(KeyedRow row) {
  constexpr std::size_t kMaxQueuedSize = 2048;
  if (keys_.get_key_count() < JoinRowBatch::kMinKeyCount || row.key.empty() ||
      row.key.size() + row.row.size() > kMaxQueuedSize) {
    if (!queued_rows_.empty()) insert_queued_rows();
    return insert_row(row);
  }
  const HashedKey key(row.key);
  keys_.prefetch_bucket(key.hash);
  queued_rows_.push_back({key.hash, static_cast<std::uint32_t>(row.key.size()),
                          static_cast<std::uint32_t>(row.row.size())});
  queued_bytes_.append(row.key).append(row.row);
  if (queued_rows_.size() == JoinRowBatch::kCapacity || queued_bytes_.size() > kMaxQueuedSize)
    insert_queued_rows();
}

void JoinTable::insert_queued_rows() {
  for (std::string_view bytes = queued_bytes_; const QueuedRow& row : queued_rows_) {
    store_row(keys_.insert_key({bytes.substr(0, row.key_size), row.key_hash}).index + 1,
              bytes.substr(row.key_size, row.value_size));
    bytes.remove_prefix(row.key_size + row.value_size);
  }
  queued_rows_.clear();
  queued_bytes_.clear();
}

std::optional<KeyedRow> JoinTable::read_row(RowStore::Position& position) const {
  const std::optional<std::string_view> stored_row = store_.read_row(position);
  if (!stored_row) return std::nullopt;
  const auto key_number = storage::load_unaligned<KeyNumber>(stored_row->data());
  return KeyedRow{key_number == 0 ? "" : keys_.get_key(key_number - 1),
                  stored_row->substr(sizeof(key_number))};
}

void JoinTable::link_row(std::string_view stored_row) {
  row_size_ += sizeof(Row) + stored_row.size();
  max_row_size_ = std::max(max_row_size_, stored_row.size());
  KeyNumber key_number = 0;
  std::memcpy(&key_number, stored_row.data(), sizeof(key_number));
  stored_row.remove_prefix(sizeof(key_number));
  // Keys are numbered in the order of their first rows.
  const bool is_first_row = key_number > first_rows_.size();
  ChunkedVector<Row>& rows = is_first_row ? first_rows_ : other_rows_;
  const std::size_t index = rows.size();
  rows.push_back({.values = stored_row.data(),
                  .value_size = static_cast<std::uint32_t>(stored_row.size()),
                  .id = static_cast<RowId>(2 * index + (is_first_row ? 0 : 1))});
  if (key_number == 0) return;
  Row* previous_row = std::exchange(first_rows_[key_number - 1].last, &rows[index]);
  if (previous_row != nullptr) previous_row->next = &rows[index];
}

JoinTable::Row& JoinTable::get_row(RowId id) {
  const auto number = static_cast<std::uint32_t>(id);
  return (number % 2 == 0 ? first_rows_ : other_rows_)[number / 2];
}

void JoinTable::clear() {
  row_size_ = max_row_size_ = 0;
  queued_rows_.clear();
  queued_bytes_.clear();
  keys_.clear();
  first_rows_.clear();
  other_rows_.clear();
  store_.clear();
}

void JoinTable::serialize_rows(OperatorState& state) {
  keys_.serialize_keys(state);
  store_.serialize_rows(state);
  if (!state.is_loading()) return;
  for (RowStore::Position position; const auto row = store_.read_row(position);) {
    runtime_.check_interrupts();
    link_row(*row);
  }
}

}  // namespace holdfast::sql

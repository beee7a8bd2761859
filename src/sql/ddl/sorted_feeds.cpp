#include "sql/ddl/sorted_feeds.h"

#include <algorithm>
#include <utility>

namespace holdfast::sql {
namespace {

constexpr std::size_t kRecordOverhead = 32;
constexpr std::size_t kMinAscendingCount = 100;
constexpr std::size_t kMaxRunSize = std::size_t{128} << 20;
// Keeps the indexes of a TokenFeed within 32 bits.
constexpr std::size_t kMaxTokenBatchSize = std::size_t{16} << 30;

}  // namespace

SortedFeed::SortedFeed(StatementRuntime& runtime, EntryWriter write_entry)
    : sorter_(runtime),
      max_batch_size_(runtime.get_context().memory_limit / 2),
      write_entry_(std::move(write_entry)) {
  const auto& space = runtime.get_access().get_temporary_space();
  const std::size_t free_size =
      space.size_limit - std::min<std::size_t>(space.used_size, space.size_limit);
  if (space.create_file == nullptr || free_size / 4 <= max_batch_size_) return;
  runtime.get_spill_policy().set_enabled(true);
  runtime.get_spill_policy().set_work_size(std::min(max_batch_size_ / 2, kMaxRunSize));
  max_batch_size_ = free_size / 4;
}

void SortedFeed::add_entry(std::string_view key, std::string_view value) {
  is_ascending_ = is_ascending_ && key >= last_key_;
  if (is_ascending_) last_key_ = key;
  // An early bypass would put a high key into the tree, and no later insert would be an append.
  if (is_ascending_ && ++ascending_count_ > kMinAscendingCount) {
    if (batch_size_ > 0) flush_entries();
    write_entry_(key, value);
    return;
  }
  sorter_.add_row(key, value);
  batch_size_ += key.size() + value.size() + kRecordOverhead;
  if (batch_size_ >= max_batch_size_) flush_entries();
}

void SortedFeed::flush_entries() {
  sorter_.sort_rows();
  while (sorter_.has_rows()) {
    const KeyedRow entry = sorter_.read_row();
    write_entry_(entry.key, entry.row);
  }
  sorter_.clear();
  batch_size_ = 0;
}

TokenFeed::TokenFeed(StatementRuntime& runtime, EntryWriter write_entry)
    : runtime_(runtime),
      write_entry_(std::move(write_entry)),
      tokens_(runtime),
      token_states_(runtime),
      row_keys_(runtime),
      occurrences_(runtime) {}

void TokenFeed::start_row(std::string_view row_key) {
  // flush_entries() needs about as much memory again.
  if (batch_size_ + tokens_.get_size_bytes() >=
      std::min<std::size_t>(runtime_.get_context().memory_limit / 4, kMaxTokenBatchSize))
    flush_entries();
  row_keys_.append_row(row_key);
  batch_size_ += row_key.size() + sizeof(std::string_view);
}

void TokenFeed::add_token(std::string_view token) {
  const auto row_index = static_cast<std::uint32_t>(row_keys_.get_row_count() - 1);
  const auto [token_index, is_new] = tokens_.insert_key(token);
  if (is_new) token_states_.push_back({});
  TokenState& state = token_states_[token_index];
  if (std::exchange(state.last_row_index, row_index) == row_index && !is_new) return;
  ++state.occurrence_count;
  occurrences_.push_back({static_cast<std::uint32_t>(token_index), row_index});
  batch_size_ += sizeof(Occurrence);
}

void TokenFeed::flush_entries() {
  RowSorter sorted_tokens(runtime_);
  for (std::uint32_t index = 0; index < tokens_.get_key_count(); ++index) {
    runtime_.check_interrupts();
    sorted_tokens.add_row(tokens_.get_key(index), storage::get_object_bytes(index));
  }
  tokens_.clear();
  sorted_tokens.sort_rows();
  const auto get_state = [&](std::size_t rank) -> TokenState& {
    return token_states_[storage::load_unaligned<std::uint32_t>(
        sorted_tokens.get_row(rank).data())];
  };

  // A counting sort of the occurrences by token, which keeps the order of the rows.
  for (std::uint32_t rank = 0, output_index = 0; rank < token_states_.size(); ++rank) {
    runtime_.check_interrupts();
    get_state(rank).next_output_index = output_index;
    output_index += get_state(rank).occurrence_count;
  }
  ChunkedVector<std::uint32_t> row_indexes(runtime_);
  row_indexes.grow_to_size(occurrences_.size());
  for (const auto [token_index, row_index] : occurrences_) {
    runtime_.check_interrupts();
    row_indexes[token_states_[token_index].next_output_index++] = row_index;
  }
  occurrences_.clear();

  std::string key;
  for (std::size_t rank = 0, output_index = 0; rank < token_states_.size(); ++rank) {
    key = sorted_tokens.get_key(rank);
    const std::size_t token_size = key.size();
    for (const std::size_t end = get_state(rank).next_output_index; output_index < end;
         ++output_index) {
      runtime_.check_interrupts();
      write_entry_(key.erase(token_size).append(row_keys_.get_row(row_indexes[output_index])), {});
    }
  }
  row_indexes.clear();
  sorted_tokens.clear();
  token_states_.clear();
  row_keys_.clear();
  batch_size_ = 0;
}

}  // namespace holdfast::sql

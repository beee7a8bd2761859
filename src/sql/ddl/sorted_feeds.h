#pragma once

// Both feeds pass entries on in batches sorted by key, so that each batch visits a page of a new
// tree once, and the first batch only appends. Their functions may suspend.

#include <functional>
#include <string>
#include <string_view>

#include "sql/executor/external_sorter.h"

namespace holdfast::sql {

using EntryWriter = std::function<void(std::string_view key, std::string_view value)>;

// Input that has ascended from its start for a while bypasses the sort. A batch may use a quarter
// of the free temporary space.
class SortedFeed {
 public:
  // Replaces the spill policy of `runtime`.
  SortedFeed(StatementRuntime& runtime, EntryWriter write_entry);

  void add_entry(std::string_view key, std::string_view value);
  void flush_entries();

 private:
  ExternalSorter sorter_;
  std::size_t max_batch_size_;
  EntryWriter write_entry_;
  bool is_ascending_ = true;
  std::size_t ascending_count_ = 0;
  std::string last_key_;
  std::size_t batch_size_ = 0;
};

// For an inverted index, whose keys are a token and a row key. Rows arrive in key order, so only
// the distinct tokens are sorted.
class TokenFeed {
 public:
  TokenFeed(StatementRuntime& runtime, EntryWriter write_entry);

  void start_row(std::string_view row_key);
  // Ignores a duplicate within the row. No token may be a prefix of another.
  void add_token(std::string_view token);
  void flush_entries();

 private:
  struct Occurrence {
    std::uint32_t token_index;
    std::uint32_t row_index;
  };
  struct TokenState {
    std::uint32_t last_row_index;
    std::uint32_t occurrence_count;
    std::uint32_t next_output_index;
  };

  StatementRuntime& runtime_;
  EntryWriter write_entry_;
  KeyTable tokens_;
  ChunkedVector<TokenState> token_states_;  // Parallel to `tokens_`.
  RowBuffer row_keys_;
  ChunkedVector<Occurrence> occurrences_;
  std::size_t batch_size_ = 0;  // Without `tokens_`.
};

}  // namespace holdfast::sql

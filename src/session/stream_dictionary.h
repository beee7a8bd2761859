#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "session/statement_pool.h"

namespace holdfast {

// Numbers the strings that many session records repeat, so that the stream holds each of them once:
// RowDescription messages, statement texts, encoded StatementSource values and plans.
class StreamDictionary {
 public:
  struct Entry {
    std::uint32_t index;
    std::string_view bytes;
  };

  static constexpr std::size_t kMaxWorkerCount = 64;
  static constexpr std::size_t kMaxStringSize = 8192;
  static constexpr std::size_t kMaxPlanSize = 32768;

  // Each worker of a primary has its own range of indexes.
  explicit StreamDictionary(std::size_t worker_index = 0) : worker_index_(worker_index) {}

  // Primary.

  // Returns nothing if `bytes` is empty or has over `max_size` bytes, or the dictionary is full.
  [[nodiscard]] std::optional<std::uint32_t> intern_string(std::string_view bytes,
                                                           std::size_t max_size = kMaxStringSize);
  // Passes on the entries that were added for one record. Followers need them before that record.
  void flush_new_entries(absl::FunctionRef<void(const Entry&)> consume);
  // Makes each string new again, for followers that lack the earlier entries.
  void forget_sent_entries() { indexes_by_string_.clear(); }

  // Follower. Each throws DecodeError for an invalid index.

  void apply_entry(const Entry& entry);
  [[nodiscard]] std::string_view get_string(std::uint32_t index) const {
    return *get_shared_string(index);
  }
  [[nodiscard]] const sql::SharedBytes& get_shared_string(std::uint32_t index) const;
  // Decodes the string as a StatementSource, and interns that in `pool`.
  [[nodiscard]] StatementPointer get_statement(std::uint32_t index, StatementPool& pool) const;

 private:
  struct ReceivedEntry {
    sql::SharedBytes bytes;
    // The latest result of get_statement().
    mutable const StatementPool* pool = nullptr;
    mutable std::weak_ptr<const StatementSource> statement;
  };

  std::size_t worker_index_;
  absl::flat_hash_map<std::string, std::uint32_t> indexes_by_string_;
  std::string new_entries_;  // Encoded.
  std::vector<ReceivedEntry> received_entries_;
};

}  // namespace holdfast

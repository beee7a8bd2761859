#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace holdfast {

// Numbers the RowDescription messages of replies, so that the stream holds each of them once.
class RowDescriptionTable {
 public:
  struct Entry {
    std::uint32_t index;
    std::string_view message;
  };

  static constexpr std::size_t kMaxWorkerCount = 64;

  // Each worker of a primary has its own range of indexes.
  explicit RowDescriptionTable(std::size_t worker_index = 0) : worker_index_(worker_index) {}

  // Primary.

  // Returns nothing if `message` is too large for the table.
  [[nodiscard]] std::optional<std::uint32_t> intern_message(std::string_view message);
  // Returns the entry that the last intern_message() added. Followers need it before its first use.
  [[nodiscard]] std::optional<Entry> take_new_entry() { return std::exchange(new_entry_, {}); }
  // Makes each message new again, for followers that lack the earlier entries.
  void forget_sent_entries() { indexes_by_message_.clear(); }

  // Follower. Both throw DecodeError for an invalid index.

  void apply_entry(const Entry& entry);
  [[nodiscard]] std::string_view get_message(std::uint32_t index) const;

 private:
  std::size_t worker_index_;
  absl::flat_hash_map<std::string, std::uint32_t> indexes_by_message_;
  std::optional<Entry> new_entry_;
  std::vector<std::string> received_messages_;
};

}  // namespace holdfast

#include "session/row_description_table.h"

#include <fmt/core.h>

#include "common/encoding.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxEntryCount = 1024;
constexpr std::size_t kMaxMessageSize = 8192;

}  // namespace

std::optional<std::uint32_t> RowDescriptionTable::intern_message(std::string_view message) {
  if (message.size() > kMaxMessageSize) return std::nullopt;
  const auto entry = indexes_by_message_.find(absl::string_view(message.data(), message.size()));
  if (entry != indexes_by_message_.end()) return entry->second;
  if (indexes_by_message_.size() == kMaxEntryCount) forget_sent_entries();
  const auto index =
      static_cast<std::uint32_t>(worker_index_ * kMaxEntryCount + indexes_by_message_.size());
  indexes_by_message_.emplace(std::string(message), index);
  new_entry_ = {index, message};
  return index;
}

void RowDescriptionTable::apply_entry(const Entry& entry) {
  if (entry.index >= kMaxWorkerCount * kMaxEntryCount) {
    throw DecodeError(fmt::format("row description index {} is out of range", entry.index));
  }
  if (entry.index >= received_messages_.size()) received_messages_.resize(entry.index + 1);
  received_messages_[entry.index] = entry.message;
}

std::string_view RowDescriptionTable::get_message(std::uint32_t index) const {
  if (index >= received_messages_.size() || received_messages_[index].empty()) {
    throw DecodeError(fmt::format("row description index {} is undefined", index));
  }
  return received_messages_[index];
}

}  // namespace holdfast

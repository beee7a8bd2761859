#include "session/stream_dictionary.h"

#include <fmt/core.h>

#include <utility>

#include "common/encoding.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxEntryCount = 1024;

}  // namespace

std::optional<std::uint32_t> StreamDictionary::intern_string(std::string_view bytes,
                                                             std::size_t max_size) {
  if (bytes.empty() || bytes.size() > max_size) return std::nullopt;
  const auto entry = indexes_by_string_.find(absl::string_view(bytes.data(), bytes.size()));
  if (entry != indexes_by_string_.end()) return entry->second;
  if (indexes_by_string_.size() == kMaxEntryCount) return std::nullopt;
  const auto index =
      static_cast<std::uint32_t>(worker_index_ * kMaxEntryCount + indexes_by_string_.size());
  indexes_by_string_.emplace(std::string(bytes), index);
  append_encoded(new_entries_, Entry{index, bytes});
  return index;
}

void StreamDictionary::flush_new_entries(absl::FunctionRef<void(const Entry&)> consume) {
  if (new_entries_.empty()) return;
  const std::string entries = std::exchange(new_entries_, {});
  for (Decoder decoder(entries); !decoder.is_at_end();) consume(decoder.read_value<Entry>());
  // Not earlier, because an index must have one meaning within a record.
  if (indexes_by_string_.size() == kMaxEntryCount) forget_sent_entries();
}

void StreamDictionary::apply_entry(const Entry& entry) {
  if (entry.index >= kMaxWorkerCount * kMaxEntryCount) {
    throw DecodeError(fmt::format("dictionary index {} is out of range", entry.index));
  }
  if (entry.index >= received_entries_.size()) received_entries_.resize(entry.index + 1);
  received_entries_[entry.index].bytes = std::make_shared<const std::string>(entry.bytes);
  received_entries_[entry.index].statement.reset();
}

const sql::SharedBytes& StreamDictionary::get_shared_string(std::uint32_t index) const {
  if (index >= received_entries_.size() || received_entries_[index].bytes == nullptr ||
      received_entries_[index].bytes->empty()) {
    throw DecodeError(fmt::format("dictionary index {} is undefined", index));
  }
  return received_entries_[index].bytes;
}

StatementPointer StreamDictionary::get_statement(std::uint32_t index, StatementPool& pool) const {
  const std::string_view bytes = get_string(index);
  const ReceivedEntry& entry = received_entries_[index];
  StatementPointer statement = entry.pool == &pool ? entry.statement.lock() : nullptr;
  if (!statement) {
    statement = pool.intern_source(decode_value<StatementSource>(bytes));
    entry.pool = &pool;
    entry.statement = statement;
  }
  return statement;
}

}  // namespace holdfast

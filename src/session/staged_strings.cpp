#include "session/staged_strings.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace holdfast {
namespace {

// Takes the place of a string's size. The id and the bytes after the staged ones follow.
constexpr std::uint64_t kReferenceMarker = std::uint64_t{1} << 40;
constexpr std::size_t kMaxReservedSize = std::size_t{128} << 20;

struct Fragment {
  std::uint64_t id;
  std::size_t final_size;
  std::string_view bytes;
};

struct Changes {
  std::uint64_t first_valid_id;
  std::vector<Fragment> fragments;
};

}  // namespace

void StagedStrings::start_string(std::size_t size) {
  open_string(std::max(first_valid_id_, strings_.empty() ? 0 : strings_.rbegin()->first + 1), size);
  is_changed_ = true;
}

void StagedStrings::append_fragment(std::string_view bytes) {
  strings_.rbegin()->second.bytes += bytes;
  is_changed_ = true;
}

StagedStrings::String& StagedStrings::open_string(std::uint64_t id, std::size_t final_size) {
  String& string = strings_[id];
  string.final_size = final_size;
  // Appending the bytes that follow in a reference must not copy the string.
  string.bytes.reserve(std::min(final_size, kMaxReservedSize) + kFragmentSize);
  return string;
}

std::size_t StagedStrings::get_memory_size() const {
  std::size_t size = 0;
  for (const auto& [id, string] : strings_) size += string.bytes.size();
  return size;
}

bool StagedStrings::append_reference(std::string& output, std::string_view value) {
  const auto entry = std::ranges::find_if(strings_, [&](const auto& candidate) {
    const String& string = candidate.second;
    return string.sent_size == string.final_size && value.starts_with(string.bytes);
  });
  if (entry == strings_.end()) return false;
  append_varint(output, kReferenceMarker);
  append_varint(output, entry->first);
  append_encoded(output, value.substr(entry->second.bytes.size()));
  referenced_size_ += entry->second.bytes.size();
  strings_.erase(entry);
  return true;
}

bool StagedStrings::read_reference(Decoder& decoder, std::string& value) {
  if (Decoder(decoder).read_varint() != kReferenceMarker) return false;
  decoder.read_varint();
  const auto entry = strings_.extract(decoder.read_varint());
  if (!entry) throw DecodeError("session record refers to an unknown staged string");
  value = std::move(entry.mapped().bytes);
  referenced_size_ += value.size();
  value += decoder.read_value<std::string_view>();
  return true;
}

void StagedStrings::append_changes(std::string& output) {
  erase_expired_strings();
  Changes changes{.first_valid_id = first_valid_id_};
  for (auto& [id, string] : strings_) {
    const std::size_t offset = std::exchange(string.sent_size, string.bytes.size());
    changes.fragments.push_back(
        {id, string.final_size, std::string_view(string.bytes).substr(offset)});
  }
  append_encoded(output, changes);
  is_changed_ = false;
}

void StagedStrings::append_image(std::string& output) const {
  Changes changes{.first_valid_id = first_valid_id_};
  for (const auto& [id, string] : strings_) {
    changes.fragments.push_back({id, string.final_size, string.bytes});
  }
  append_encoded(output, changes);
}

void StagedStrings::apply_changes(Decoder& decoder) {
  const auto changes = decoder.read_value<Changes>();
  first_valid_id_ = changes.first_valid_id;
  erase_expired_strings();
  for (const Fragment& fragment : changes.fragments) {
    String& string = open_string(fragment.id, fragment.final_size);
    string.bytes += fragment.bytes;
    string.sent_size = string.bytes.size();
  }
}

void StagedStrings::erase_expired_strings() {
  strings_.erase(strings_.begin(), strings_.lower_bound(first_valid_id_));
}

}  // namespace holdfast

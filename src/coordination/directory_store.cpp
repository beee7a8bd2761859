#include "coordination/directory_store.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/digest.h"

namespace holdfast {
namespace {

using Json = nlohmann::json;

constexpr int kHeadFormatVersion = 3;
constexpr std::size_t kMaxWriteCount = 100;  // etcd's default for --max-txn-ops is 128.
constexpr Duration kMinConflictDelay = std::chrono::milliseconds(50);
constexpr Duration kMaxConflictDelay = std::chrono::seconds(10);

std::string make_entry_key(const std::string& name) { return kDirectoryKey + ("/" + name); }

std::string compute_digest(const EntryChanges& entries) {
  Digest digest;
  for (const auto& [name, value] : entries) {
    if (value) digest.add_values(name, *value);
  }
  return std::to_string(digest.get_hash());
}

struct Head {
  std::string
      digest;  // Empty if the head is absent, or is the whole directory of an earlier release.
  EntryChanges pending_changes;
};

std::string format_head(const Head& head) {
  Json json{
      {"format_version", kHeadFormatVersion}, {"digest", head.digest}, {"pending", Json::object()}};
  for (const auto& [name, value] : head.pending_changes)
    json["pending"][name] = value ? Json::parse(*value) : Json();
  return json.dump();
}

Head parse_head(const std::string& text) {
  if (text.empty()) return {};
  const Json json = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!json.is_object() || json.value("format_version", Json()) != kHeadFormatVersion)
    return {.pending_changes = list_entry_changes({}, parse_directory(text))};
  Head head{json.at("digest"), {}};
  for (const auto& [name, value] : json.at("pending").items())
    head.pending_changes[name] = value.is_null() ? std::nullopt : std::optional(value.dump());
  return head;
}

}  // namespace

const FleetDirectory& DirectoryStore::fetch_directory() {
  if (head_.revision != 0) {
    StoredValue head = etcd_.read_value(kDirectoryKey);
    if (head.value == head_.value) {
      head_ = std::move(head);
      return directory_;
    }
    if (read_entries(head_.revision + 1)) return directory_;
  }
  read_entries(0);
  return directory_;
}

bool DirectoryStore::read_entries(std::int64_t min_revision) {
  std::map<std::string, StoredValue> values =
      etcd_.read_range(kDirectoryKey, kDirectoryEndKey, min_revision);
  head_ = {};
  const std::string prefix = make_entry_key("");
  EntryChanges changes;
  for (auto& [key, stored] : values) {
    if (key.starts_with(prefix)) changes[key.substr(prefix.size())] = std::move(stored.value);
  }
  if (min_revision == 0) stored_entries_.clear();
  for (const auto& [name, value] : changes) stored_entries_[name] = value;
  Head head = parse_head(values[kDirectoryKey].value);

  if (min_revision != 0) {
    // A deleted key has no revision.
    if (head.digest != compute_digest(stored_entries_) || !pending_changes_.empty() ||
        !head.pending_changes.empty())
      return false;
    apply_entry_changes(directory_, changes);
  } else {
    for (const auto& [name, value] : changes) {
      if (head.digest.empty()) head.pending_changes.try_emplace(name);
    }
    for (const auto& [name, value] : head.pending_changes) changes[name] = value;
    FleetDirectory directory;
    apply_entry_changes(directory, changes);
    directory_ = std::move(directory);
  }
  pending_changes_ = std::move(head.pending_changes);
  head_ = std::move(values[kDirectoryKey]);
  return true;
}

const FleetDirectory& DirectoryStore::update_directory(
    const std::function<void(FleetDirectory&)>& change) {
  Duration max_delay = kMinConflictDelay;
  for (bool is_changed = false; !is_changed || !pending_changes_.empty();) {
    FleetDirectory changed_directory = fetch_directory();
    if (!is_changed) change(changed_directory);
    if (try_write_changes(list_entry_changes(directory_, changed_directory))) {
      is_changed = true;
      continue;
    }
    if (is_changed) break;  // The other writer completes the pending changes.
    etcd_.wait_before_retry(max_delay);
    max_delay = std::min(4 * max_delay, kMaxConflictDelay);
  }
  return directory_;
}

bool DirectoryStore::try_write_changes(const EntryChanges& changes) {
  Head head{.pending_changes = changes};
  head.pending_changes.insert(pending_changes_.begin(), pending_changes_.end());
  if (head.pending_changes.empty()) return true;
  EntryChanges entries = stored_entries_;
  KeyWrites writes;
  while (!head.pending_changes.empty() && writes.size() < kMaxWriteCount) {
    const auto change = head.pending_changes.extract(head.pending_changes.begin());
    writes[make_entry_key(change.key())] = entries[change.key()] = change.mapped();
  }
  head.digest = compute_digest(entries);
  const std::string text = format_head(head);
  StoredValue stored = etcd_.compare_and_swap(kDirectoryKey, head_, text, writes);
  if (stored.value != text) return false;
  head_ = std::move(stored);
  stored_entries_ = std::move(entries);
  pending_changes_ = std::move(head.pending_changes);
  apply_entry_changes(directory_, changes);
  return true;
}

}  // namespace holdfast

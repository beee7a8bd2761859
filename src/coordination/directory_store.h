#pragma once

#include <functional>

#include "coordination/etcd_client.h"
#include "fleet/directory.h"

namespace holdfast {

// The *head* of the directory. The key of an entry is this, a slash and the entry's name.
inline constexpr const char* kDirectoryKey = "/holdfast/fleet";
inline constexpr const char* kDirectoryEndKey = "/holdfast/fleet0";  // Follows all of those.

// A process's copy of the directory in etcd. Readers and writers transfer only changed entries.
//
// Each change swaps the head, which has a digest of the entries. An etcd that has lost data reuses
// revisions, so only that digest shows whether a copy is current. The head also carries the
// *pending* changes that did not fit into its transaction, which any writer then completes.
class DirectoryStore {
 public:
  // `etcd` must outlive the store. See FleetClient for the functions.
  explicit DirectoryStore(EtcdClient& etcd) : etcd_(etcd) {}

  [[nodiscard]] const FleetDirectory& get_directory() const { return directory_; }
  const FleetDirectory& fetch_directory();
  const FleetDirectory& update_directory(const std::function<void(FleetDirectory&)>& change);

 private:
  // Returns whether the entries then match the head. With `min_revision` 0, it reads them all.
  bool read_entries(std::int64_t min_revision);
  // Returns false if another process has written first.
  bool try_write_changes(const EntryChanges& changes);

  EtcdClient& etcd_;
  StoredValue head_;  // Empty unless the other members match it.
  EntryChanges stored_entries_;
  EntryChanges pending_changes_;
  FleetDirectory directory_;
};

}  // namespace holdfast

#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <utility>

#include "common/ids.h"

namespace holdfast {

// Counts the snapshots in use, by LSN.
class SnapshotRegistry {
 public:
  [[nodiscard]] std::optional<Lsn> get_oldest_lsn() const {
    return counts_.empty() ? std::nullopt : std::optional(counts_.begin()->first);
  }

 private:
  friend class Snapshot;

  absl::btree_map<Lsn, std::uint32_t> counts_;
};

// Sees the commits published up to an LSN, and keeps the versions that it needs from being purged.
class Snapshot {
 public:
  Snapshot(SnapshotRegistry& registry, Lsn lsn) : registry_(&registry), lsn_(lsn) {
    ++registry.counts_[lsn];
  }
  Snapshot(const Snapshot& other) : Snapshot(*other.registry_, other.lsn_) {}
  Snapshot& operator=(Snapshot other) {
    std::swap(registry_, other.registry_);
    std::swap(lsn_, other.lsn_);
    return *this;
  }
  ~Snapshot() {
    const auto count = registry_->counts_.find(lsn_);
    if (--count->second == 0) registry_->counts_.erase(count);
  }

  [[nodiscard]] Lsn get_lsn() const { return lsn_; }

 private:
  SnapshotRegistry* registry_;
  Lsn lsn_;
};

}  // namespace holdfast

#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <utility>

#include "common/ids.h"

namespace holdfast {

// What the session workers may still read.
struct SnapshotHorizon {
  static constexpr Lsn kUnbounded{~std::uint64_t{0}};

  Lsn oldest_lsn = kUnbounded;     // Of their snapshots, which can expire.
  Lsn published_lsn = kUnbounded;  // Their next snapshot, which cannot.
};

// Counts the snapshots in use, by LSN.
class SnapshotRegistry {
 public:
  // Returns the oldest snapshot from `min_lsn` on.
  [[nodiscard]] std::optional<Lsn> find_oldest_lsn(Lsn min_lsn) const {
    const auto count = older_counts_.lower_bound(min_lsn);
    if (count != older_counts_.end()) return count->first;
    return newest_count_ == 0 || newest_lsn_ < min_lsn ? std::nullopt : std::optional(newest_lsn_);
  }

 private:
  friend class Snapshot;

  void add_snapshot(Lsn lsn) {
    if (lsn > newest_lsn_) {
      if (newest_count_ > 0) older_counts_[newest_lsn_] = std::exchange(newest_count_, 0);
      newest_lsn_ = lsn;
    }
    ++(lsn == newest_lsn_ ? newest_count_ : older_counts_[lsn]);
  }

  void remove_snapshot(Lsn lsn) {
    if (lsn == newest_lsn_) {
      --newest_count_;
    } else if (const auto count = older_counts_.find(lsn); --count->second == 0) {
      older_counts_.erase(count);
    }
  }

  // Most snapshots end before the next commit is published, and so never reach the map.
  Lsn newest_lsn_{};
  std::uint32_t newest_count_ = 0;
  absl::btree_map<Lsn, std::uint32_t> older_counts_;
};

// Sees the commits published up to an LSN, and keeps the versions that it needs from being purged,
// unless it expires under memory pressure.
class Snapshot {
 public:
  Snapshot(SnapshotRegistry& registry, Lsn lsn) : registry_(&registry), lsn_(lsn) {
    registry.add_snapshot(lsn);
  }
  Snapshot(const Snapshot& other) : registry_(other.registry_), lsn_(other.lsn_) {
    if (registry_ != nullptr) registry_->add_snapshot(lsn_);
  }
  Snapshot& operator=(Snapshot other) {
    std::swap(registry_, other.registry_);
    std::swap(lsn_, other.lsn_);
    return *this;
  }
  ~Snapshot() { release_versions(); }

  void release_versions() {
    if (registry_ != nullptr) std::exchange(registry_, nullptr)->remove_snapshot(lsn_);
  }
  [[nodiscard]] Lsn get_lsn() const { return lsn_; }

 private:
  SnapshotRegistry* registry_;
  Lsn lsn_;
};

}  // namespace holdfast

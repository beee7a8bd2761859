#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <utility>

#include "txn/commit_sequence.h"

namespace holdfast {

// What the session workers may still read.
struct SnapshotHorizon {
  static constexpr CommitSequence kUnbounded{~std::uint64_t{0}};

  CommitSequence oldest_sequence = kUnbounded;     // Of their snapshots, which can expire.
  CommitSequence published_sequence = kUnbounded;  // Their next snapshot, which cannot.
};

// Counts the snapshots in use, by sequence.
class SnapshotRegistry {
 public:
  // Returns the oldest snapshot from `min_sequence` on.
  [[nodiscard]] std::optional<CommitSequence> find_oldest_sequence(
      CommitSequence min_sequence) const {
    const auto count = older_counts_.lower_bound(min_sequence);
    if (count != older_counts_.end()) return count->first;
    return newest_count_ == 0 || newest_sequence_ < min_sequence ? std::nullopt
                                                                 : std::optional(newest_sequence_);
  }

 private:
  friend class Snapshot;

  void add_snapshot(CommitSequence sequence) {
    if (sequence > newest_sequence_) {
      if (newest_count_ > 0) older_counts_[newest_sequence_] = std::exchange(newest_count_, 0);
      newest_sequence_ = sequence;
    }
    ++(sequence == newest_sequence_ ? newest_count_ : older_counts_[sequence]);
  }

  void remove_snapshot(CommitSequence sequence) {
    if (sequence == newest_sequence_) {
      --newest_count_;
    } else if (const auto count = older_counts_.find(sequence); --count->second == 0) {
      older_counts_.erase(count);
    }
  }

  // Most snapshots end before the next commit is published, and so never reach the map.
  CommitSequence newest_sequence_{};
  std::uint32_t newest_count_ = 0;
  absl::btree_map<CommitSequence, std::uint32_t> older_counts_;
};

// Sees the commits published up to a sequence, and keeps the versions that it needs from being
// purged, unless it expires under memory pressure.
class Snapshot {
 public:
  Snapshot(SnapshotRegistry& registry, CommitSequence sequence)
      : registry_(&registry), lsn_(sequence) {
    registry.add_snapshot(sequence);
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
  [[nodiscard]] CommitSequence get_sequence() const { return lsn_; }

 private:
  SnapshotRegistry* registry_;
  CommitSequence lsn_;
};

}  // namespace holdfast

#pragma once

#include <deque>

#include "common/ids.h"

namespace holdfast {

struct Acknowledgement;

// Decides which commits the primary may publish: those that the standby has synced, once it knows
// that the primary has synced them too. Whichever node serves next then publishes them as well, so
// their replies need no further round trip.
//
// An object covers one mirror, from the start of its admission. Commits begin disabled.
class PublicationRule {
 public:
  void enable_commits() { are_commits_enabled_ = true; }
  void disable_commits() { are_commits_enabled_ = false; }
  // The frame `frame_lsn` says that the primary has synced its log up to `flushed_lsn`.
  void record_flush_marker(Lsn frame_lsn, Lsn flushed_lsn);
  // Precondition: the LSNs of `mirror_progress` never decrease.
  void apply_acknowledgement(const Acknowledgement& mirror_progress);

  [[nodiscard]] bool are_commits_enabled() const { return are_commits_enabled_; }
  // Commit records in frames up to the result may be published. It is 0 while commits are disabled.
  [[nodiscard]] Lsn get_publishable_lsn() const;

 private:
  struct FlushMarker {
    Lsn frame_lsn;
    Lsn flushed_lsn;
  };

  bool are_commits_enabled_ = false;
  std::deque<FlushMarker> unreceived_markers_;
  Lsn sent_marker_{};
  Lsn received_marker_{};
  Lsn mirror_durable_lsn_{};
};

}  // namespace holdfast

#include "replication/publication_rule.h"

#include <algorithm>

#include "replication/peer_messages.h"

namespace holdfast {

void PublicationRule::record_flush_marker(Lsn frame_lsn, Lsn flushed_lsn) {
  if (flushed_lsn <= sent_marker_) return;
  sent_marker_ = flushed_lsn;
  unreceived_markers_.push_back({frame_lsn, flushed_lsn});
}

void PublicationRule::apply_acknowledgement(const Acknowledgement& mirror_progress) {
  mirror_durable_lsn_ = mirror_progress.durable_lsn;
  while (!unreceived_markers_.empty() &&
         unreceived_markers_.front().frame_lsn <= mirror_progress.received_lsn) {
    received_marker_ = unreceived_markers_.front().flushed_lsn;
    unreceived_markers_.pop_front();
  }
}

Lsn PublicationRule::get_publishable_lsn() const {
  if (!are_commits_enabled_) return Lsn{};
  return std::min(received_marker_, mirror_durable_lsn_);
}

}  // namespace holdfast

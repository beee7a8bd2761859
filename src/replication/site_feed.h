#pragma once

#include <memory>
#include <string>

#include "replication/local_data.h"
#include "replication/peer_channel.h"
#include "replication/site_messages.h"

namespace holdfast {

// Sends a node's WAL, and the leaves in its buffer pool, to one node of a replica pair. Nothing
// waits for that follower.
//
// Invariant: it sends only stable frames, which no takeover truncates. A promotion keeps a commit
// record only if a later frame or its batch shows its publication, so no refused commit appears.
class SiteFeed {
 public:
  // Precondition: a SiteOffer has been sent on `channel`.
  SiteFeed(NodeContext& context, LocalData& data, std::unique_ptr<PeerChannel> channel);

  void handle_tick();
  void close_connection() { channel_->close_connection(); }
  [[nodiscard]] bool is_open() const { return channel_->is_open(); }

 private:
  void handle_acknowledgement(const SiteAcknowledgement& acknowledgement);
  void send_entries(Lsn start_lsn);
  void send_residency_reports();
  void send_residency_report();
  void wait_for_window();
  void send_batch(SiteBatch batch);
  [[nodiscard]] Lsn get_sendable_lsn() const;
  [[nodiscard]] Lsn get_sent_published_lsn() const;

  NodeContext& context_;
  LocalData& data_;
  std::unique_ptr<PeerChannel> channel_;
  std::optional<SiteAcknowledgement> progress_;
  Position sent_position_;  // The end of the follower's log, once it has every batch.
  std::uint64_t sent_byte_count_ = 0;
  bool has_sent_since_tick_ = false;
  Signal ticked_{context_.scheduler};
  Signal acknowledged_{context_.scheduler};
  Task entry_task_;
  Task residency_task_;
};

}  // namespace holdfast

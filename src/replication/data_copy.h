#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "replication/local_data.h"
#include "replication/peer_channel.h"
#include "replication/slot_log_copy.h"
#include "storage/checkpoint_copy.h"

namespace holdfast {

// Either end may wait for a busy disk between two messages.
bool is_transferring(const NodeContext& context, const PeerChannel& channel);

// Answers one CopyRequest from a running store.
class CopySender {
 public:
  // Corruption ends the copy and is recorded in the verifier, so the node keeps serving.
  CopySender(NodeContext& context, LocalData& data, const CopyRequest& request,
             std::unique_ptr<PeerChannel> channel);

  void close_connection() { channel_->close_connection(); }
  // Returns false once the receiver has closed the connection or has timed out.
  [[nodiscard]] bool is_active() const;

 private:
  void send_chunks();
  void send_next_chunk();

  NodeContext& context_;
  std::unique_ptr<PeerChannel> channel_;
  LocalData& data_;
  std::optional<CheckpointExporter> exporter_;  // Exactly one of these two is set.
  std::optional<SlotLogExporter> log_exporter_;
  std::uint64_t started_chunk_count_ = 0;
  std::uint64_t sent_chunk_count_ = 0;
  std::uint64_t confirmed_chunk_count_ = 0;
  bool is_complete_ = false;
  Signal progress_made_;
  std::vector<Task> tasks_;  // Each reads one chunk at a time.
};

struct CopySource {
  Member member;
  std::string address;
  PairId pair_id{};
};

// The node that receives a copy. Only `close_old_data` may suspend.
struct CopyTarget {
  std::function<bool()> is_source_alive;
  // Returns whether other nodes hold all that the old files do, so that they may make room.
  std::function<bool()> can_remove_old_data;
  std::function<void()> close_old_data;
  std::function<void(const std::string& message)> report_lack_of_space;
};

// Fetches the checkpoint of `source` into a file beside the current data file. If the disk cannot
// hold both, it removes the old files, but only after a whole transfer has shown that the source's
// pages are intact. Returns null if the transfer fails or has no space, or once the source is not
// alive. Suspends.
std::unique_ptr<CheckpointImporter> fetch_data_copy(NodeContext& context, const CopySource& source,
                                                    const CopyTarget& target);

}  // namespace holdfast

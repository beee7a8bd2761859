#pragma once

#include "replication/local_log.h"
#include "txn/peer_log.h"

namespace holdfast {

// Reads that WAL from the other data nodes, with the requests of slot_log_copy.h. A primary lacks
// it if its disk was low, or its transfer after a data copy did not complete.
class RemoteLog final : public PeerLog {
 public:
  RemoteLog(NodeContext& context, const LocalLog& log) : context_(context), log_(log) {}

  [[nodiscard]] bool may_have_entries_after(Lsn lsn) const override;
  [[nodiscard]] std::unique_ptr<Reader> open_reader() override;

 private:
  class ChannelReader;

  [[nodiscard]] bool has_entries_after(const LogDescription& peer_log, Lsn lsn) const;

  NodeContext& context_;
  const LocalLog& log_;
};

}  // namespace holdfast

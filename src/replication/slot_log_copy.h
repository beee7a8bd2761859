#pragma once

#include <functional>

#include "replication/local_data.h"

// After a data copy, a node also fetches the earlier WAL that the replication slots need. Otherwise
// they would be lost when it became the primary.
namespace holdfast {

// Reads that WAL from a running node.
class SlotLogExporter {
 public:
  SlotLogExporter(NodeContext& context, LocalData& data, Position end_position);

  // Returns an empty string at the end, or once the WAL has been recycled. Suspends.
  std::string read_chunk();

 private:
  Scheduler& scheduler_;
  Lsn read_lsn_;
  Lsn end_lsn_;
  WalReader reader_;
  WalRetentionSlot retention_;  // The slots may advance meanwhile.
};

// Precondition: the checkpoint with `metadata` has just been installed, and no LocalData is open.
// If the transfer fails, LocalLog discards the partial WAL. Suspends.
void fetch_slot_log(NodeContext& context, const Member& source, std::string_view metadata,
                    const std::function<bool()>& is_source_alive);

}  // namespace holdfast

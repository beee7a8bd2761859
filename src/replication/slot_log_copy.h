#pragma once

#include <functional>

#include "replication/local_data.h"

// After a data copy, a node also fetches the earlier WAL that the replication slots need. Otherwise
// they would be lost when it became the primary. It does so before it appends to its WAL, so a WAL
// that is still empty shows, also after a crash, that the transfer must be repeated.
namespace holdfast {

// Reads that WAL from a running node.
class SlotLogExporter {
 public:
  SlotLogExporter(NodeContext& context, LocalData& data, Position end_position, Lsn received_lsn);

  // Returns an empty string at the end, or if the WAL is recycled or damaged. Suspends.
  std::string read_chunk();

 private:
  NodeContext& context_;
  Lsn read_lsn_;
  Lsn end_lsn_;
  WalReader reader_;
  WalRetentionSlot retention_;  // The slots may advance meanwhile.
};

// Continues an interrupted transfer. Returns false if the source is lost or sends nothing more;
// LocalLog then discards the partial WAL. Suspends.
// Precondition: the WAL has no entry after `checkpoint_position`, and no LocalData is open.
[[nodiscard]] bool fetch_slot_log(NodeContext& context, const Member& source,
                                  Position checkpoint_position,
                                  const std::function<bool()>& is_source_alive);

}  // namespace holdfast

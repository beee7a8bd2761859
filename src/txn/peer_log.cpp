#include "txn/peer_log.h"

namespace holdfast {

std::optional<WalEntry> PairLogReader::read_entry() {
  std::optional<WalEntry> entry = local_reader_.read_entry();
  if (entry) {
    peer_reader_.reset();
  } else if (peer_log_ != nullptr && local_reader_.is_overtaken()) {
    if (!peer_reader_) peer_reader_ = peer_log_->open_reader();
    entry = peer_reader_->read_entry_after(lsn_);
    if (entry) local_reader_ = WalReader(wal_, entry->position.lsn);
  }
  if (entry) lsn_ = entry->position.lsn;
  return entry;
}

}  // namespace holdfast

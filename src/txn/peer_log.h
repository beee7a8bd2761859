#pragma once

#include <memory>
#include <optional>

#include "storage/write_ahead_log.h"

namespace holdfast {

// The part of the log before the base of this node's WAL, as far as other nodes of the pair still
// have it. No epoch can truncate that part.
class PeerLog {
 public:
  class Reader {
   public:
    virtual ~Reader() = default;

    // Returns the first entry above `lsn`, valid until the next call, or nothing unless
    // may_have_entries_after(lsn). Throws 57P03 if no node sends it in time. Suspends.
    // Precondition: `lsn` is below the base, and not below that of an earlier call.
    virtual std::optional<WalEntry> read_entry_after(Lsn lsn) = 0;
  };

  virtual ~PeerLog() = default;

  // Returns false once every other node is known to lack an entry between `lsn` and the base.
  [[nodiscard]] virtual bool may_have_entries_after(Lsn lsn) const = 0;
  [[nodiscard]] virtual std::unique_ptr<Reader> open_reader() = 0;
};

// A WalReader that gets the entries before the base of its WAL from `peer_log`, unless that is
// null.
class PairLogReader {
 public:
  PairLogReader(WriteAheadLog& wal, PeerLog* peer_log, Lsn lsn)
      : wal_(wal), peer_log_(peer_log), lsn_(lsn), local_reader_(wal, lsn) {}

  std::optional<WalEntry> read_entry();
  [[nodiscard]] bool is_overtaken() const {
    return local_reader_.is_overtaken() &&
           (peer_log_ == nullptr || !peer_log_->may_have_entries_after(lsn_));
  }

 private:
  WriteAheadLog& wal_;
  PeerLog* peer_log_;
  Lsn lsn_;  // Of the last entry that was returned.
  WalReader local_reader_;
  std::unique_ptr<PeerLog::Reader> peer_reader_;
};

}  // namespace holdfast

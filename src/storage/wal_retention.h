#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>

#include "common/ids.h"
#include "storage/write_ahead_log.h"

namespace holdfast {

class WalRetention;

// Keeps the entries of a log after its LSN, for as long as it exists. If they exceed `max_size`
// bytes, the oldest are recycled nevertheless, and their WalReader reports that it is overtaken.
//
// Invariant: the LSN never decreases.
class WalRetentionSlot : public boost::intrusive::list_base_hook<
                             boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  WalRetentionSlot(WalRetention& retention, Lsn lsn, std::uint64_t max_size);
  WalRetentionSlot(const WalRetentionSlot&) = delete;
  WalRetentionSlot& operator=(const WalRetentionSlot&) = delete;

  void advance_to(Lsn lsn);
  [[nodiscard]] Lsn get_lsn() const { return lsn_; }
  [[nodiscard]] std::uint64_t get_max_size() const { return max_size_; }

 private:
  Lsn lsn_;
  std::uint64_t max_size_;
};

// The slots of one log. They are in memory only, so a consumer stores its own position, and creates
// its slot again before the reopened log is first trimmed.
class WalRetention {
 public:
  // Returns the highest LSN up to `max_lsn` through which `wal` may be trimmed. No slot keeps more
  // than `max_size` bytes.
  [[nodiscard]] Lsn find_trim_lsn(const WriteAheadLog& wal, Lsn max_lsn,
                                  std::uint64_t max_size) const;

 private:
  friend class WalRetentionSlot;

  boost::intrusive::list<WalRetentionSlot, boost::intrusive::constant_time_size<false>> slots_;
};

}  // namespace holdfast

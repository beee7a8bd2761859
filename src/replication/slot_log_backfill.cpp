#include "replication/slot_log_backfill.h"

#include "common/sql_error.h"

namespace holdfast {
namespace {

constexpr Duration kRetryDelay = std::chrono::seconds(5);

}  // namespace

void SlotLogBackfill::handle_tick() {
  if (task_.is_active()) return;
  const std::optional<Lsn> lsn = slots_.find_retained_lsn();
  if (!lsn || *lsn >= log_.get_wal().get_base_position().lsn || log_.get_wal().get_damage()) return;
  if (std::exchange(measured_lsn_, *lsn) != *lsn) min_size_ = 0;
  if (space_.get_available_size() < 3 * space_.get_reserve_size() + min_size_ ||
      !remote_log_.may_have_entries_after(*lsn))
    return;
  task_ = context_.scheduler.start_task([this] {
    if (fetch_entries_after(measured_lsn_)) {
      context_.logger.info("fetched the earlier WAL of the replication slots");
    } else {
      context_.scheduler.sleep_for(kRetryDelay);
    }
  });
}

bool SlotLogBackfill::fetch_entries_after(Lsn lsn) {
  const Lsn base_lsn = log_.get_wal().get_base_position().lsn;
  const std::uint64_t own_size = log_.get_wal().get_size_after(base_lsn);
  const std::uint64_t initial_available_size = space_.get_available_size();
  const std::unique_ptr<PeerLog::Reader> reader = remote_log_.open_reader();
  std::uint64_t size = 0;
  Lsn read_lsn = lsn;
  return log_.prepend_entries(lsn, [&]() -> std::optional<WalEntry> {
    // A disk is low below twice the reserve, and then loses that WAL again. The latest measurement
    // may precede most of the writes.
    const std::uint64_t min_available_size = space_.get_reserve_size() * 5 / 2;
    if (space_.get_available_size() < min_available_size ||
        initial_available_size < min_available_size + size) {
      min_size_ = size;
      return std::nullopt;
    }
    if (own_size + size > context_.options.max_slot_wal_keep_size ||
        log_.get_wal().get_base_position().lsn != base_lsn)
      return std::nullopt;
    try {
      const std::optional<WalEntry> entry = reader->read_entry_after(read_lsn);
      if (!entry) return std::nullopt;
      read_lsn = entry->position.lsn;
      size += storage::get_record_size(entry->payload.size());
      return entry;
    } catch (const SqlException&) {
      return std::nullopt;  // No node has sent it in time.
    }
  });
}

}  // namespace holdfast

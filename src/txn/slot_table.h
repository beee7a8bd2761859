#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "txn/log_position.h"

namespace holdfast {

// Stored. Never change or reuse a number.
enum class SlotState : std::uint8_t {
  kCreating = 0,
  kReady = 1,
  kLost = 2,     // Its WAL was recycled, or the pair has given up commits.
  kDropped = 3,  // Invisible. It remains until its step cannot run again.
};

// The position of one consumer of the WAL.
struct ReplicationSlot {
  SlotState state = SlotState::kCreating;
  // Each transaction that commits from `confirmed_position` on has all its records after this LSN.
  Lsn restart_lsn{};
  LogPosition confirmed_position{};
  SessionId owner_id{};  // The session that uses the slot, or 0.
  bool is_temporary = false;
  std::uint64_t step_hash = 0;  // Of the step that has created or dropped it.

  [[nodiscard]] bool retains_wal() const { return state <= SlotState::kReady; }
  bool operator==(const ReplicationSlot&) const = default;
};

struct SlotStatistics {
  std::uint64_t retained_wal_size = 0;
  std::uint64_t max_wal_size = 0;
  std::uint64_t lost_count = 0;
};

std::string encode_slot(const ReplicationSlot& slot);

// The replication slots of a pair. They ignore transactions, and are in every WAL and checkpoint.
// SlotManager changes them.
class SlotTable {
 public:
  using SlotsByName = std::map<std::string, ReplicationSlot, std::less<>>;

  // `encoded_slot` is a result of encode_slot(). Nothing erases the slot.
  void store_slot(std::string_view name, std::optional<std::string_view> encoded_slot);
  // Ends the ownership of all sessions.
  void apply_recovery();
  void invalidate_slots();

  [[nodiscard]] const SlotsByName& get_slots() const { return slots_; }
  // Returns the lowest `restart_lsn` of the slots that retain WAL.
  [[nodiscard]] std::optional<Lsn> find_retained_lsn() const;
  // Returns the arguments of store_slot() that reproduce the table.
  [[nodiscard]] std::map<std::string, std::string> encode_slots() const;

 private:
  SlotsByName slots_;
};

}  // namespace holdfast

#include "txn/slot_table.h"

#include "common/numbered_fields.h"

namespace holdfast {

template <>
constexpr std::tuple kNumberedFields<ReplicationSlot>{
    Field{1, &ReplicationSlot::state},
    Field{2, &ReplicationSlot::restart_lsn},
    Field{3, &ReplicationSlot::confirmed_position},
    Field{4, &ReplicationSlot::owner_id},
    Field{5, &ReplicationSlot::is_temporary},
    Field{6, &ReplicationSlot::step_hash},
};

std::string encode_slot(const ReplicationSlot& slot) { return encode_numbered_fields(slot); }

void SlotTable::store_slot(std::string_view name, std::optional<std::string_view> encoded_slot) {
  if (encoded_slot) {
    slots_[std::string(name)] = decode_numbered_fields<ReplicationSlot>(*encoded_slot);
  } else {
    slots_.erase(std::string(name));
  }
}

void SlotTable::apply_recovery() {
  for (auto& [name, slot] : slots_) slot.owner_id = {};
}

void SlotTable::invalidate_slots() {
  for (auto& [name, slot] : slots_) {
    if (slot.state == SlotState::kReady) slot.state = SlotState::kLost;
  }
}

std::optional<Lsn> SlotTable::find_retained_lsn() const {
  std::optional<Lsn> lsn;
  for (const auto& [name, slot] : slots_) {
    if (slot.retains_wal()) lsn = std::min(lsn.value_or(slot.restart_lsn), slot.restart_lsn);
  }
  return lsn;
}

std::map<std::string, std::string> SlotTable::encode_slots() const {
  std::map<std::string, std::string> encoded_slots;
  for (const auto& [name, slot] : slots_) encoded_slots[name] = encode_slot(slot);
  return encoded_slots;
}

}  // namespace holdfast

#include "sql/executor/scan_properties.h"

#include <algorithm>

#include "sql/executor/row_locking.h"

namespace holdfast::sql {

std::vector<std::optional<Slot>> find_index_key_slots(const ScanNode& node) {
  std::vector<std::optional<Slot>> slots;
  if (!is_secondary_scan(node) || !node.is_index_only) return slots;
  for (const IndexKey& key : node.index->keys) {
    const auto column =
        std::ranges::find(node.target.columns, key.column_number, &ColumnSlot::column_number);
    const bool is_restored =
        column != node.target.columns.end() && is_key_decoding_exact(key.type_id);
    slots.push_back(is_restored ? std::optional(column->slot) : std::nullopt);
  }
  return slots;
}

std::vector<ColumnSlot> remove_columns(std::vector<ColumnSlot> columns,
                                       const std::vector<std::optional<Slot>>& slots) {
  std::erase_if(columns, [&](const ColumnSlot& column) {
    return std::ranges::find(slots, std::optional(column.slot)) != slots.end();
  });
  return columns;
}

const Value* find_last_key_value(const ScanNode& node, const RowFilter& filter) {
  if (node.index == nullptr || !node.index->is_primary || node.is_unique_lookup) return nullptr;
  const auto column = std::ranges::find(node.target.columns, node.index->keys.back().column_number,
                                        &ColumnSlot::column_number);
  if (column == node.target.columns.end()) return nullptr;
  return filter.find_required_value(column->slot, node.index->keys.back().type_id);
}

bool can_skip_held_keys(const ScanNode& node) {
  return node.lock && node.lock->wait_action == WaitAction::kSkipLocked &&
         (!node.filter || (!node.filter->is_volatile() && !node.filter->has_subquery));
}

}  // namespace holdfast::sql

#pragma once

// What a scan operator derives from its node when it is built.

#include "sql/executor/row_filter.h"

namespace holdfast::sql {

// Returns, for each key of an index-only scan, the slot of the column that it restores, if any.
std::vector<std::optional<Slot>> find_index_key_slots(const ScanNode& node);

std::vector<ColumnSlot> remove_columns(std::vector<ColumnSlot> columns,
                                       const std::vector<std::optional<Slot>>& slots);

// Returns the value that `filter` requires of the last column of the scanned primary key, if any.
const Value* find_last_key_value(const ScanNode& node, const RowFilter& filter);

// Returns whether the scan may pass over a locked row without evaluating its filter.
bool can_skip_held_keys(const ScanNode& node);

}  // namespace holdfast::sql

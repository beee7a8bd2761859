#include "sql/executor/stored_index_entries.h"

#include <algorithm>

#include "sql/planner/call_effects.h"

namespace holdfast::sql {

bool has_routine_predicate(const BoundIndex& index) {
  PlanEffects effects;
  if (index.predicate != nullptr) add_call_effects(*index.predicate, effects);
  return effects.calls_routine;
}

bool has_routine_key(const BoundIndex& index) {
  PlanEffects effects;
  for (const ExpressionPtr& key : index.keys) {
    if (key != nullptr) add_call_effects(*key, effects);
  }
  return effects.calls_routine;
}

bool calls_routine(const BoundIndex& index) {
  return has_routine_predicate(index) || has_routine_key(index);
}

bool has_stored_entry(const IndexDefinition& index, std::string_view entry_key,
                      std::string_view row_key, DataAccess& access) {
  const std::optional<Entry> entry =
      access.get_reader().read_entry(index.tree_id, entry_key, ReadMode::kCurrent);
  return entry && get_indexed_row_key(index, entry_key, entry->value) == row_key;
}

void correct_computed_entry(const IndexDefinition& index, std::string_view row_key,
                            TableWriter::IndexEntry& entry, DataAccess& access) {
  const auto is_stored = [&](const std::string& key) {
    return has_stored_entry(index, key, row_key, access);
  };
  if (entry.is_present ? is_stored(entry.key) : std::ranges::all_of(entry.token_keys, is_stored))
    return;
  access.abandon_write_list();
  entry = {};
  Scanner scanner(access.get_reader(), index.tree_id, {}, ScanDirection::kForward,
                  ReadMode::kLatest);
  while (const Entry* stored = scanner.read_next()) {
    if (get_indexed_row_key(index, stored->key, stored->value) != row_key) continue;
    if (index.is_inverted()) {
      entry.token_keys.emplace_back(stored->key);
    } else {
      entry = {.is_present = true,
               .is_unique = !stored->value.empty(),
               .key = std::string(stored->key),
               .value = std::string(stored->value)};
      return;
    }
  }
}

void erase_orphaned_entry(const TableDefinition& table, const IndexDefinition& index,
                          std::string_view entry_key, std::optional<std::string_view> new_row_key,
                          DataAccess& access) {
  const auto is_orphaned = [&](ReadMode mode) {
    SnapshotReader& reader = access.get_reader();
    const auto entry = reader.read_entry(index.tree_id, entry_key, mode);
    if (!entry) return false;
    const std::string row_key(get_indexed_row_key(index, entry_key, entry->value));
    return row_key == new_row_key || !reader.read_entry(table.tree_id, row_key, mode);
  };
  if (!is_orphaned(ReadMode::kLatest)) return;
  // Those reads miss the writes of this command, and a commit between them may have deleted both.
  access.abandon_write_list();
  access.get_locks().lock_key(index.tree_id, entry_key, LockMode::kForUpdate);
  if (is_orphaned(ReadMode::kCurrent)) access.get_writer().erase_entry(index.tree_id, entry_key);
}

}  // namespace holdfast::sql

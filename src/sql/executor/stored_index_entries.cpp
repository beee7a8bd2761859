#include "sql/executor/stored_index_entries.h"

#include <algorithm>

#include "sql/index/reverse_entries.h"
#include "sql/planner/call_effects.h"

namespace holdfast::sql {

namespace {

bool has_routine_call(const ExpressionPtr& expression) {
  PlanEffects effects;
  if (expression != nullptr) add_call_effects(*expression, effects);
  return effects.calls_routine;
}

}  // namespace

bool calls_routine(const BoundIndex& index) {
  return has_routine_call(index.predicate) || std::ranges::any_of(index.keys, has_routine_call);
}

bool has_changeable_key(const BoundIndex& index) {
  return std::ranges::any_of(index.keys, [&](const ExpressionPtr& key) {
    return has_routine_call(key) || (index.definition->reads_session_abbreviations &&
                                     key->volatility == Volatility::kStable);
  });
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

TableWriter::IndexEntry read_stored_entry(const IndexDefinition& index, std::string_view row_key,
                                          DataAccess& access) {
  const auto read_value = [&](std::string_view key) -> std::optional<std::string> {
    const auto entry = access.get_reader().read_entry(index.tree_id, key, ReadMode::kCurrent);
    return entry ? std::optional<std::string>(entry->value) : std::nullopt;
  };
  const std::optional<std::string> key = read_value(make_reverse_key(row_key));
  const std::optional<std::string> value = key ? read_value(*key) : std::nullopt;
  if (!value || get_indexed_row_key(index, *key, *value) != row_key) return {};
  return {.is_present = true, .is_unique = !value->empty(), .key = *key, .value = *value};
}

}  // namespace holdfast::sql

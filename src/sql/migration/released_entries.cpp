#include "sql/migration/released_entries.h"

#include "sql/catalog/catalog_keys.h"
#include "txn/system_trees.h"

namespace holdfast::sql {
namespace {

std::vector<ObjectId> list_constraint_ids(const released::Table& table) {
  std::vector<ObjectId> ids;
  for (const released::Index& index : table.indexes) {
    if (index.constraint_id != kNoObject) ids.push_back(index.constraint_id);
  }
  for (const released::Check& check : table.checks) ids.push_back(check.id);
  for (const released::ForeignKey& key : table.foreign_keys) ids.push_back(key.id);
  return ids;
}

}  // namespace

std::optional<std::string> ReleasedEntries::read_value(std::string_view key) const {
  const std::optional<Entry> entry = access_.get_reader().read_entry(kCatalogTree, key, mode_);
  return entry ? std::optional(std::string(entry->value)) : std::nullopt;
}

CatalogValues ReleasedEntries::list_entries(std::string_view key_prefix) const {
  return scan_catalog_tree(access_, make_prefix_range(key_prefix), mode_);
}

// The first two releases encode most definitions alike, so the whole catalog is the evidence.
released::ReleaseTraces ReleasedEntries::find_release_traces() const {
  released::ReleaseTraces traces;
  const CatalogValues stored_traces = list_entries(std::string{released::kReleaseTracesKind});
  for (const auto& [key, value] : stored_traces) {
    const auto table_traces = decode_value<released::ReleaseTraces>(value);
    traces.has_first_release |= table_traces.has_first_release;
    traces.has_second_release |= table_traces.has_second_release;
  }
  for (const auto& [key, value] :
       list_entries(std::string{to_integer(CatalogKeyKind::kDefinition)})) {
    access_.check_interrupts();
    const released::Definition definition = released::decode_definition(value);
    const auto* table = std::get_if<released::Table>(&definition);
    // The third release has changed such a definition, so its fields are no evidence.
    if (table == nullptr || table->has_third_release_text ||
        stored_traces.contains(released::kReleaseTracesKind + encode_value(table->id))) {
      continue;
    }
    traces.has_second_release |= table->schema != kPublicSchema || !table->annotations.empty() ||
                                 !table->generated_columns.empty();
    for (const ObjectId id : list_constraint_ids(*table)) {
      const bool has_entry =
          read_entry<ObjectId>(to_integer(CatalogKeyKind::kConstraint), id).has_value();
      (has_entry ? traces.has_second_release : traces.has_first_release) = true;
    }
  }
  return traces;
}

std::vector<InputRules> ReleasedEntries::list_candidate_rules(const released::Table& table) {
  using enum InputRules;
  if (table.has_third_release_text) return {kThirdRelease};
  if (!traces_) traces_ = find_release_traces();
  // The second release has then run, and it and its successor read all text under its rules. Traces
  // of the first prove nothing: the second can add or replace a view or a default without any.
  if (traces_->has_second_release && !traces_->has_first_release) return {kSecondRelease};
  return {kFirstRelease, kSecondRelease};
}

}  // namespace holdfast::sql

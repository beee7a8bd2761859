#include "engine/ledger_comparison.h"

#include <optional>

namespace holdfast {
namespace {

// Returns the keys whose checksums differ between the two pairs of their link.
std::set<LedgerKey> list_different_keys(const std::map<PairIndex, LedgerAnswer>& answers) {
  std::set<LedgerKey> keys;
  for (const auto& [pair, answer] : answers) {
    for (const auto& [key, checksum] : answer.ledger) {
      const auto other =
          answers.find(key.link.coordinator == pair ? key.link.participant : key.link.coordinator);
      if (other == answers.end()) continue;
      // Each pair erases the checksums of a dropped tree at its own time.
      const auto is_different = [&](const LedgerKey& compared_key) {
        return get_checksum(answer.ledger, compared_key) !=
               get_checksum(other->second.ledger, compared_key);
      };
      if (is_different({key.link}) && is_different(key)) keys.insert(key);
    }
  }
  return keys;
}

// The comparison of the definitions and of the copied rows covers every other tree.
std::optional<std::string> find_table_name(const LedgerKey& key,
                                           const std::map<PairIndex, LedgerAnswer>& answers) {
  if (key.tree_id == kDeferredCheckTree) return "any table that a deferred trigger writes";
  const auto& names = answers.at(key.link.coordinator).table_names;
  const auto entry = names.find(key.tree_id);
  if (entry == names.end() || !answers.at(key.link.participant).table_names.contains(key.tree_id))
    return std::nullopt;
  return entry->second;
}

}  // namespace

LedgerDifferences compare_ledgers(PairIndex own_pair, const std::set<PairIndex>& unverified_pairs,
                                  const std::map<PairIndex, LedgerAnswer>& answers) {
  LedgerDifferences differences;
  // If a coordinator and a participant have both lost a transaction, only the coordinator's other
  // links show it.
  bool has_lost_rows = unverified_pairs.size() > 1;
  for (const LedgerKey& key : list_different_keys(answers)) {
    const auto [coordinator, participant] = key.link;
    differences.pairs.insert({coordinator, participant});
    if (std::optional<std::string> name = find_table_name(key, answers)) {
      differences.table_names.insert(std::move(*name));
      has_lost_rows |= key.writer == own_pair;
    }
    // Two unverified pairs must not exchange their checksums.
    const PairIndex other_pair = coordinator == own_pair ? participant : coordinator;
    if (key.link.contains(own_pair) &&
        (other_pair < own_pair || !unverified_pairs.contains(other_pair))) {
      differences.corrections.push_back({key, get_checksum(answers.at(own_pair).ledger, key),
                                         get_checksum(answers.at(other_pair).ledger, key)});
    }
  }
  if (!has_lost_rows) differences.table_names.clear();
  return differences;
}

}  // namespace holdfast

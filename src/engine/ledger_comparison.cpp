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

// The comparison of the definitions and of the copied rows covers every other tree. An unverified
// pair may have lost the creation of a table, but a verified one that lacks it has dropped it.
std::optional<std::string> find_table_name(const LedgerKey& key,
                                           const std::set<PairIndex>& unverified_pairs,
                                           const std::map<PairIndex, LedgerAnswer>& answers) {
  if (key.tree_id == kDeferredCheckTree) return "any table that a deferred trigger writes";
  std::optional<std::string> name;
  for (const auto& [pair, answer] : answers) {
    if (const auto entry = answer.table_names.find(key.tree_id);
        entry != answer.table_names.end()) {
      if (!name || pair == key.link.coordinator) name = entry->second;
    } else if (key.link.contains(pair) && !unverified_pairs.contains(pair)) {
      return std::nullopt;
    }
  }
  return name;
}

// A rewrite keeps a table's rows, but not the checksums of its tree. So nothing shows which
// transactions have written a table whose rewrite only one pair has.
std::set<std::string> list_rewritten_tables(const LedgerAnswer& own_answer,
                                            const LedgerAnswer& other_answer) {
  std::set<std::string> names;
  for (const auto& [table_id, tree_id] : own_answer.table_tree_ids) {
    const auto other = other_answer.table_tree_ids.find(table_id);
    if (other != other_answer.table_tree_ids.end() && other->second != tree_id)
      names.insert(own_answer.table_names.at(tree_id));
  }
  return names;
}

bool has_later_moves_in_both_directions(const sql::MapHistory& history, PairIndex pair,
                                        std::uint64_t map_version) {
  const auto entry = history.moves_by_pair.find(pair);
  return entry != history.moves_by_pair.end() && entry->second.gain_version > map_version &&
         entry->second.loss_version > map_version;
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
    if (std::optional<std::string> name = find_table_name(key, unverified_pairs, answers)) {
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
  const LedgerAnswer& own_answer = answers.at(own_pair);
  for (const auto& [pair, answer] : answers) {
    differences.table_names.merge(list_rewritten_tables(own_answer, answer));
    differences.may_have_returned_shards |=
        has_later_moves_in_both_directions(answer.map_history, own_pair, own_answer.map_version);
  }
  for (const auto& [tree_id, name] : own_answer.table_names)
    differences.own_table_names.insert(name);
  return differences;
}

}  // namespace holdfast

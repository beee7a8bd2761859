#include "engine/pair_verifier.h"

#include <fmt/format.h>
#include <spdlog/logger.h>

#include <algorithm>
#include <ranges>

#include "sql/distribution/pair_fence.h"
#include "sql/distribution/sequence_shares.h"
#include "sql/distribution/shard_map_store.h"

namespace holdfast {
namespace {

constexpr Duration kAnswerTimeout = std::chrono::seconds(1);
constexpr Duration kLedgerTimeout = std::chrono::seconds(30);
constexpr Duration kHashTimeout = std::chrono::minutes(10);
constexpr Duration kMinRetryDelay = std::chrono::milliseconds(200);
constexpr Duration kMaxRetryDelay = std::chrono::minutes(1);
// The comparisons get at most this part of the time, as a divisor.
constexpr int kComparisonTimeDivisor = 10;
constexpr std::size_t kMaxListedObjectCount = 20;
// The loss of a pair that has lost the removal of another. Part of the data format.
constexpr const char* kRemovalLossName = "removed pair";
// Likewise for one that has lost the move of a shard from it and back.
constexpr const char* kReturnLossName = "returned shards";

std::vector<std::string> list_different_objects(const sql::ObjectHashes& own_hashes,
                                                const sql::ObjectHashes& source_hashes) {
  std::vector<std::pair<std::string, std::uint64_t>> entries;
  std::ranges::set_symmetric_difference(own_hashes, source_hashes, std::back_inserter(entries));
  std::vector<std::string> names;
  for (auto& [name, hash] : entries) {
    if (names.empty() || names.back() != name) names.push_back(std::move(name));
  }
  if (const std::size_t count = names.size(); count > kMaxListedObjectCount) {
    names.resize(kMaxListedObjectCount);
    names.push_back(fmt::format("{} more", count - kMaxListedObjectCount));
  }
  return names;
}

// Returns the number of shards that only `source_map` assigns to `pair`.
std::size_t count_lost_shards(PairIndex pair, const ShardMap& own_map, const ShardMap& source_map) {
  std::size_t count = 0;
  for (std::size_t index = 0; index < kShardCount; ++index) {
    const auto shard = static_cast<ShardNumber>(index);
    if (source_map.get_owner(shard) == pair && own_map.get_owner(shard) != pair) ++count;
  }
  return count;
}

bool has_lost_removal(const ShardMap& own_map, const ShardMap& source_map) {
  for (std::size_t index = 0; index < source_map.pairs.size(); ++index) {
    const auto pair = static_cast<PairIndex>(index);
    if (source_map.has_state(pair, PairState::kRemoved) &&
        !own_map.has_state(pair, PairState::kRemoved))
      return true;
  }
  return false;
}

// Returns nothing if the two pairs are equal. The only possible loss is kRemovalLossName.
std::optional<DifferenceReport> compare_states(PairIndex pair, const StateAnswer& own_state,
                                               PairIndex source, const StateAnswer& source_state) {
  const std::vector<std::string> names =
      list_different_objects(own_state.hashes, source_state.hashes);
  if (names.empty()) return std::nullopt;
  DifferenceReport report{
      fmt::format("After a forced promotion or a restore, it differs from pair {} in: {}.",
                  to_integer(source) + 1, fmt::join(names, ", ")),
      fmt::format("As an administrator, SET {} = off. Then SELECT holdfast_repair_pair({}, {}) to "
                  "copy the shard map and the rows of copied tables, and drop or change the "
                  "objects whose definitions differ.",
                  sql::kComparisonSetting, to_integer(pair) + 1, to_integer(source) + 1)};
  if (source_state.map.version <= own_state.map.version) return report;
  if (has_lost_removal(own_state.map, source_state.map)) report.loss_names = {kRemovalLossName};
  if (const std::size_t count = count_lost_shards(pair, own_state.map, source_state.map)) {
    report.detail += fmt::format(
        " It has lost all rows of {} shards that had moved to it. Only a backup has them.", count);
  }
  return report;
}

// A restore must not differ in any commit. The empty name stands for those without such tables.
std::set<std::string> list_losses(const LedgerDifferences& differences, bool is_restored) {
  std::set<std::string> names = differences.table_names;
  if (is_restored && !differences.pairs.empty()) names.emplace();
  return names;
}

void add_losses(DifferenceReport& report, const LedgerDifferences& differences, bool is_restored) {
  const std::set<std::string> names = list_losses(differences, is_restored);
  report.loss_names = {names.begin(), names.end()};
  const auto numbers = differences.pairs |
                       std::views::transform([](PairIndex pair) { return to_integer(pair) + 1; });
  std::string detail = fmt::format(
      is_restored ? fmt::runtime("Pairs {} were restored to different times.")
                  : fmt::runtime("After a forced promotion, pairs {} have different commits."),
      fmt::join(numbers, ", "));
  if (!differences.table_names.empty()) {
    detail += fmt::format(" Transactions across pairs may be partly committed in: {}.",
                          fmt::join(differences.table_names, ", "));
  }
  report.detail = report.detail.empty() ? detail : fmt::format("{} {}", detail, report.detail);
  const std::string hint = fmt::format(
      "Restore all pairs to one time. Or, as an administrator, SET {} = off, complete or undo the "
      "partly committed transactions, and SELECT holdfast_accept_lost_rows().",
      sql::kComparisonSetting);
  report.hint = report.hint.empty() ? hint : fmt::format("{} {}", hint, report.hint);
}

// The ledgers are equal if no commit across pairs lies between the times.
void add_other_restore_times(LedgerDifferences& differences, PairIndex own_pair,
                             const std::map<PairIndex, LedgerAnswer>& answers) {
  const std::optional<std::int64_t> own_time = answers.at(own_pair).restore_time;
  for (const auto& [pair, answer] : answers) {
    if (own_time && answer.restore_time && answer.restore_time != own_time)
      differences.pairs.insert({own_pair, pair});
  }
}

// The ledger of a removed pair cannot be compared.
void add_removal_loss(DifferenceReport& report) {
  report.loss_names.emplace_back(kRemovalLossName);
  report.detail += fmt::format(
      "{}It has lost the removal of a pair, or could not be compared with that pair before. Its "
      "transactions with that pair may be partly committed in any distributed table.",
      report.detail.empty() ? "" : " ");
  report.hint += fmt::format(
      "{}For the transactions with the removed pair, SET {} = off, complete or undo them, and "
      "SELECT holdfast_accept_lost_rows().",
      report.hint.empty() ? "" : " ", sql::kComparisonSetting);
}

void add_return_loss(DifferenceReport& report) {
  report.loss_names.emplace_back(kReturnLossName);
  report.detail += fmt::format(
      "{}It has lost moves of shards both from it and to it. A shard that has returned lacks its "
      "changes on another pair, so transactions may be partly committed in any distributed table.",
      report.detail.empty() ? "" : " ");
  report.hint += fmt::format(
      "{}For the returned shards, SET {} = off, complete or undo their transactions, and SELECT "
      "holdfast_accept_lost_rows().",
      report.hint.empty() ? "" : " ", sql::kComparisonSetting);
}

// After a repair of the shard map, or a repeated rewrite of a table, only the stored report shows
// these losses.
void add_reported_losses(LedgerDifferences& differences, DataAccess& access) {
  differences.may_have_returned_shards |= sql::is_loss_reported(kReturnLossName, access);
  for (const std::string& name : differences.own_table_names) {
    if (sql::is_loss_reported(name, access)) differences.table_names.insert(name);
  }
}

}  // namespace

PairVerifier::PairVerifier(TransactionManager& transactions, const EngineOptions& options,
                           const sql::Membership& membership)
    : transactions_(transactions),
      options_(options),
      membership_(membership),
      peers_(transactions.scheduler, options, membership),
      task_(transactions.scheduler.start_task([this] { verify_until_equal(); })) {}

void PairVerifier::verify_until_equal() {
  while (!skip_comparison()) {
    hash_time_ = {};
    if (const std::optional<PeerStates> peers = query_peers()) compare_pairs(*peers);
    transactions_.scheduler.sleep_for(
        std::clamp(hash_time_ * kComparisonTimeDivisor, kMinRetryDelay, kMaxRetryDelay));
  }
}

bool PairVerifier::skip_comparison() {
  Interrupts interrupts(transactions_.scheduler);
  DataAccess access(transactions_, SessionId{}, interrupts);
  // A joining pair copies everything.
  if (!sql::is_pair_verified(access) &&
      sql::read_latest_map(transactions_, membership_.member)
          .has_state(membership_.member.own_pair, PairState::kActive))
    return false;
  sql::mark_pair_verified(access);
  return true;
}

bool PairVerifier::is_restored() const {
  return transactions_.versions.get_transaction_ids().get_state().history_id ==
             membership_.restored_history_id &&
         sql::was_pair_verified(transactions_.versions);
}

std::optional<PairVerifier::PeerStates> PairVerifier::query_peers() {
  ShardMap map = sql::read_latest_map(transactions_, membership_.member);
  std::map<PairIndex, BranchWork> queries;
  for (std::size_t index = 0; index < membership_.pair_ids.size(); ++index) {
    const auto pair = static_cast<PairIndex>(index);
    if (membership_.pair_ids[index] != PairId{} && !map.has_state(pair, PairState::kRemoved))
      queries[pair] = StateQuery{};
  }
  const std::map<PairIndex, std::string> answers = peers_.send_work(queries, kAnswerTimeout);
  if (answers.empty()) return std::nullopt;
  std::set<PairIndex> verified_pairs;
  for (const auto& [pair, bytes] : answers) {
    auto answer = decode_value<StateAnswer>(bytes);
    if (answer.is_verified && answer.map.has_state(pair, PairState::kActive))
      verified_pairs.insert(pair);
    if (!answer.map.pairs.empty() && answer.map.version > map.version) map = std::move(answer.map);
  }
  PeerStates peers;
  for (const PairIndex pair : map.list_active_pairs()) {
    if (pair == membership_.member.own_pair) continue;
    (verified_pairs.contains(pair) ? peers.verified_pairs
     : answers.contains(pair)      ? peers.unverified_pairs
                                   : peers.silent_pairs)
        .push_back(pair);
  }
  return peers;
}

void PairVerifier::compare_pairs(const PeerStates& peers) {
  const PairIndex own_pair = membership_.member.own_pair;
  const bool has_skipped_values = is_restored() || skip_lost_values(peers);
  std::optional<LedgerDifferences> commits = compare_commits(peers);
  // A pair that has lost the addition of another knows that one only after its map is repaired.
  if (!commits && (is_restored() || peers.silent_pairs.empty())) return;
  std::optional<DifferenceReport> report =
      is_restored() && commits->pairs.empty() ? DifferenceReport{} : compare_shared_state(peers);
  if (!report) return;

  Interrupts interrupts(transactions_.scheduler);
  DataAccess access(transactions_, SessionId{}, interrupts);
  // After a repair of the shard map, only the stored report shows this loss.
  const bool has_removal_loss = !std::exchange(report->loss_names, {}).empty() ||
                                sql::is_loss_reported(kRemovalLossName, access) ||
                                sql::has_uncompared_removal(access);
  if (commits) add_reported_losses(*commits, access);
  if (commits && !sql::are_losses_accepted(list_losses(*commits, is_restored()), access))
    add_losses(*report, *commits, is_restored());
  // Without the commits, the stored losses must outlast this report.
  if (!commits) report->loss_names = sql::list_reported_losses(access);
  if (has_removal_loss && !sql::are_losses_accepted({kRemovalLossName}, access))
    add_removal_loss(*report);
  if (commits && commits->may_have_returned_shards &&
      !sql::are_losses_accepted({kReturnLossName}, access))
    add_return_loss(*report);
  if (!report->detail.empty()) return report_differences(*report);
  if (!commits || !has_skipped_values) return;
  if (!commits->corrections.empty() &&
      peers_.send_work({{own_pair, LedgerAdoption{commits->corrections}}}, 2 * kVoteTimeout)
          .empty())
    return;
  sql::mark_pair_verified(access);
  if (options_.logger) options_.logger->info("the pair is equal to the others of its database");
}

bool PairVerifier::skip_lost_values(const PeerStates& peers) {
  Interrupts interrupts(transactions_.scheduler);
  DataAccess access(transactions_, SessionId{}, interrupts);
  if (sql::has_skipped_lost_values(access)) return true;
  std::optional<sql::SequenceDonation> donation;
  // Successive promotions start with different donors.
  const auto offset =
      to_integer(transactions_.versions.get_transaction_ids().get_state().history_id);
  for (std::size_t index = 0; index < peers.verified_pairs.size() && !donation; ++index) {
    const PairIndex donor = peers.verified_pairs[(offset + index) % peers.verified_pairs.size()];
    for (const auto& [pair, answer] : peers_.send_work({{donor, ShareRequest{}}}, 2 * kVoteTimeout))
      donation = decode_value<sql::SequenceDonation>(answer);
  }
  // Without a donor, another pair may still be verified before this one.
  if (!donation) return peers.verified_pairs.empty() && peers.silent_pairs.empty();
  sql::adopt_sequence_share(*donation, access);
  sql::mark_lost_values_skipped(access);
  return true;
}

std::optional<LedgerDifferences> PairVerifier::compare_commits(const PeerStates& peers) {
  if (!peers.silent_pairs.empty()) return std::nullopt;
  const PairIndex own_pair = membership_.member.own_pair;
  std::set<PairIndex> unverified_pairs(peers.unverified_pairs.begin(),
                                       peers.unverified_pairs.end());
  unverified_pairs.insert(own_pair);
  if (!std::ranges::includes(barrier_pairs_, unverified_pairs)) barrier_ids_.clear();
  barrier_pairs_ = unverified_pairs;
  // After a restore, both pairs of a link refuse statements if it differs.
  const LedgerQuery query{is_restored()
                              ? std::vector{own_pair}
                              : std::vector(unverified_pairs.begin(), unverified_pairs.end())};
  std::map<PairIndex, BranchWork> peer_queries;
  for (const PairIndex pair : peers.verified_pairs) peer_queries[pair] = query;
  for (const PairIndex pair : peers.unverified_pairs) peer_queries[pair] = query;

  // An administrator's commit between the answers changes the own pair's second one.
  std::map<PairIndex, LedgerAnswer> answers;
  bool is_final = true;
  const auto collect_answers = [&](const std::map<PairIndex, BranchWork>& queries) {
    const std::map<PairIndex, std::string> results = peers_.send_work(queries, kLedgerTimeout);
    is_final &= results.size() == queries.size();
    for (const auto& [pair, bytes] : results) {
      auto answer = decode_value<LedgerAnswer>(bytes);
      const TransactionId barrier_id = barrier_ids_.try_emplace(pair, answer.next_id).first->second;
      is_final &= !answer.has_prepared_entry && answer.oldest_open_id >= barrier_id &&
                  (!answers.contains(pair) || answers[pair].ledger == answer.ledger);
      answers[pair] = std::move(answer);
    }
  };
  collect_answers({{own_pair, query}});
  collect_answers(peer_queries);
  collect_answers({{own_pair, query}});
  if (!is_final) return std::nullopt;
  LedgerDifferences differences = compare_ledgers(own_pair, unverified_pairs, answers);
  if (is_restored()) add_other_restore_times(differences, own_pair, answers);
  if (!is_restored() || !differences.pairs.empty()) skip_to_bounds(answers);
  return differences;
}

void PairVerifier::skip_to_bounds(const std::map<PairIndex, LedgerAnswer>& answers) {
  Interrupts interrupts(transactions_.scheduler);
  DataAccess access(transactions_, SessionId{}, interrupts);
  std::vector<PairSlot> shares;
  for (const auto& [pair, answer] : answers) {
    sql::skip_to_sequence_bounds(answer.sequence_bounds, access);
    if (answer.sequence_share) shares.push_back(*answer.sequence_share);
  }
  if (const std::optional<PairSlot>& share = answers.at(membership_.member.own_pair).sequence_share)
    sql::exclude_other_shares(*share, std::move(shares), access);
}

std::optional<DifferenceReport> PairVerifier::compare_shared_state(const PeerStates& peers) {
  if (peers.verified_pairs.empty() && !peers.silent_pairs.empty()) return std::nullopt;
  const std::vector<PairIndex> sources = peers.verified_pairs.empty()
                                             ? peers.unverified_pairs
                                             : std::vector{peers.verified_pairs.front()};
  const PairIndex own_pair = membership_.member.own_pair;
  std::map<PairIndex, BranchWork> queries{{own_pair, StateQuery{.needs_hashes = true}}};
  for (const PairIndex pair : sources) queries[pair] = StateQuery{.needs_hashes = true};
  const TimePoint start_time = transactions_.scheduler.get_loop().get_time();
  const std::map<PairIndex, std::string> answers = peers_.send_work(queries, kHashTimeout);
  hash_time_ = transactions_.scheduler.get_loop().get_time() - start_time;
  if (answers.size() < queries.size()) return std::nullopt;
  const auto own_state = decode_value<StateAnswer>(answers.at(own_pair));
  for (const PairIndex pair : sources) {
    const auto state = decode_value<StateAnswer>(answers.at(pair));
    // Its outcome decides whether they are equal.
    if (own_state.has_prepared_change || state.has_prepared_change) return std::nullopt;
    if (auto report = compare_states(own_pair, own_state, pair, state)) return report;
  }
  return DifferenceReport{};
}

void PairVerifier::report_differences(const DifferenceReport& report) {
  if (report.detail == reported_detail_) return;
  if (options_.logger)
    options_.logger->error("the pair refuses statements. {} {}", report.detail, report.hint);
  if (!peers_.send_work({{membership_.member.own_pair, report}}, 2 * kVoteTimeout).empty())
    reported_detail_ = report.detail;
}

}  // namespace holdfast

#include "engine/pair_verifier.h"

#include <fmt/format.h>
#include <spdlog/logger.h>

#include <algorithm>

#include "sql/distribution/pair_fence.h"
#include "sql/distribution/shard_map_store.h"

namespace holdfast {
namespace {

constexpr Duration kAnswerTimeout = std::chrono::seconds(1);
constexpr Duration kHashTimeout = std::chrono::minutes(10);
constexpr Duration kMinRetryDelay = std::chrono::milliseconds(200);
constexpr Duration kMaxRetryDelay = std::chrono::minutes(1);
// The comparisons get at most this part of the time, as a divisor.
constexpr int kComparisonTimeDivisor = 10;
constexpr std::size_t kMaxListedObjectCount = 20;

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

// Returns nothing if the two pairs are equal.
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
  if (const std::size_t count = count_lost_shards(pair, own_state.map, source_state.map)) {
    report.detail += fmt::format(
        " It has lost all rows of {} shards that had moved to it. Only a backup has them.", count);
  }
  return report;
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
  EventLoop& loop = transactions_.scheduler.get_loop();
  while (!skip_comparison()) {
    Duration delay = kMinRetryDelay;
    if (const std::optional<std::vector<PairIndex>> sources = choose_sources()) {
      const TimePoint start_time = loop.get_time();
      compare_pairs(*sources);
      delay = std::clamp((loop.get_time() - start_time) * kComparisonTimeDivisor, kMinRetryDelay,
                         kMaxRetryDelay);
    }
    transactions_.scheduler.sleep_for(delay);
  }
}

bool PairVerifier::skip_comparison() {
  Interrupts interrupts(transactions_.scheduler);
  DataAccess access(transactions_, SessionId{}, interrupts);
  // A restore of all pairs ends at one time, and a joining pair copies everything.
  if (!sql::is_pair_verified(access) &&
      transactions_.versions.get_transaction_ids().get_state().history_id !=
          membership_.restored_history_id &&
      sql::ShardMapReader(membership_.member)
          .read_map(access, ReadMode::kLatest)
          ->has_state(membership_.member.own_pair, PairState::kActive))
    return false;
  sql::mark_pair_verified(access);
  return true;
}

std::optional<std::vector<PairIndex>> PairVerifier::choose_sources() {
  const PairIndex own_pair = membership_.member.own_pair;
  std::map<PairIndex, BranchWork> queries;
  for (std::size_t index = 0; index < membership_.pair_ids.size(); ++index)
    queries[static_cast<PairIndex>(index)] = StateQuery{};
  const std::map<PairIndex, std::string> answers = peers_.send_work(queries, kAnswerTimeout);
  std::optional<ShardMap> latest_map;
  for (const auto& [pair, bytes] : answers) {
    auto answer = decode_value<StateAnswer>(bytes);
    if (answer.is_verified && answer.map.has_state(pair, PairState::kActive)) return {{pair}};
    if (!answer.map.pairs.empty() && (!latest_map || answer.map.version > latest_map->version))
      latest_map = std::move(answer.map);
  }
  if (!latest_map) return std::nullopt;
  std::vector<PairIndex> sources = latest_map->list_active_pairs();
  std::erase(sources, own_pair);
  if (!std::ranges::all_of(sources, [&](PairIndex pair) { return answers.contains(pair); }))
    return std::nullopt;
  return sources;
}

void PairVerifier::compare_pairs(const std::vector<PairIndex>& sources) {
  const PairIndex own_pair = membership_.member.own_pair;
  std::map<PairIndex, BranchWork> queries{{own_pair, StateQuery{.needs_hashes = true}}};
  for (const PairIndex pair : sources) queries[pair] = StateQuery{.needs_hashes = true};
  const std::map<PairIndex, std::string> answers = peers_.send_work(queries, kHashTimeout);
  if (answers.size() < queries.size()) return;
  const auto own_state = decode_value<StateAnswer>(answers.at(own_pair));
  for (const PairIndex pair : sources) {
    const auto state = decode_value<StateAnswer>(answers.at(pair));
    // Its outcome decides whether they are equal.
    if (own_state.has_prepared_change || state.has_prepared_change) return;
    if (const auto report = compare_states(own_pair, own_state, pair, state))
      return report_differences(*report);
  }
  Interrupts interrupts(transactions_.scheduler);
  DataAccess access(transactions_, SessionId{}, interrupts);
  sql::mark_pair_verified(access);
  if (options_.logger) options_.logger->info("the pair is equal to the others of its database");
}

void PairVerifier::report_differences(const DifferenceReport& report) {
  if (report.detail == reported_detail_) return;
  if (options_.logger)
    options_.logger->error("the pair refuses statements. {} {}", report.detail, report.hint);
  if (!peers_.send_work({{membership_.member.own_pair, report}}, 2 * kVoteTimeout).empty())
    reported_detail_ = report.detail;
}

}  // namespace holdfast

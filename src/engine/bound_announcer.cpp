#include "engine/bound_announcer.h"

#include <utility>

#include "sql/distribution/shard_map_store.h"

namespace holdfast {
namespace {

constexpr Duration kAnswerTimeout = std::chrono::seconds(1);
constexpr Duration kRepetitionInterval = std::chrono::milliseconds(500);
constexpr Duration kPollInterval = std::chrono::microseconds(200);

}  // namespace

BoundAnnouncer::BoundAnnouncer(TransactionManager& transactions, const EngineOptions& options,
                               const sql::Membership& membership)
    : transactions_(transactions),
      membership_(membership),
      batch_peers_(transactions.scheduler, options, membership),
      repetition_peers_(transactions.scheduler, options, membership),
      batch_requested_(transactions.scheduler),
      batch_task_(transactions.scheduler.start_task([this] { send_batches(); })),
      repetition_task_(transactions.scheduler.start_task([this] { repeat_missed_bounds(); })) {
  transactions.announce_sequence_bound = [this](TreeId counter_id, std::int64_t bound,
                                                Interrupts& interrupts) {
    // The wait may outlast this object.
    Scheduler& scheduler = transactions_.scheduler;
    const std::shared_ptr<Batch> batch = next_batch_;
    batch->bounds.try_emplace(counter_id, bound);
    batch_requested_.notify_all();
    while (!batch->has_ended) {
      scheduler.sleep_for(kPollInterval);
      interrupts.throw_if_raised();
    }
    return batch->bounds.at(counter_id);
  };
}

BoundAnnouncer::~BoundAnnouncer() { transactions_.announce_sequence_bound = nullptr; }

void BoundAnnouncer::send_batches() {
  while (true) {
    batch_requested_.wait_until([this] { return !next_batch_->bounds.empty(); });
    const std::shared_ptr<Batch> batch = std::exchange(next_batch_, std::make_shared<Batch>());
    std::map<PairIndex, sql::SequenceBounds> bounds_by_pair;
    for (const PairIndex pair : list_other_pairs()) {
      if (!silent_pairs_.contains(pair)) {
        bounds_by_pair[pair] = batch->bounds;
        continue;
      }
      for (const auto& [id, bound] : batch->bounds) missed_ids_by_pair_[pair].insert(id);
    }
    send_bounds(batch_peers_, bounds_by_pair);
    batch->has_ended = true;
  }
}

void BoundAnnouncer::repeat_missed_bounds() {
  {
    Interrupts interrupts(transactions_.scheduler);
    DataAccess access(transactions_, SessionId{}, interrupts);
    const std::vector<TreeId> counter_ids = sql::list_bound_counter_ids(access);
    for (const PairIndex pair : list_other_pairs())
      missed_ids_by_pair_[pair].insert(counter_ids.begin(), counter_ids.end());
  }
  while (true) {
    // During the delay, the sessions that have requested these bounds store them.
    auto missed_ids_by_pair = std::exchange(missed_ids_by_pair_, {});
    transactions_.scheduler.sleep_for(kRepetitionInterval);
    if (missed_ids_by_pair.empty()) continue;
    std::map<PairIndex, sql::SequenceBounds> bounds_by_pair;
    for (const PairIndex pair : list_other_pairs()) {
      // The counter of a sequence that has been dropped, or never committed, is absent.
      for (const sql::ObjectId id : missed_ids_by_pair[pair]) {
        if (const std::optional<std::int64_t> bound = transactions_.versions.get_counter(id))
          bounds_by_pair[pair][id] = *bound;
      }
      if (!bounds_by_pair.contains(pair)) silent_pairs_.erase(pair);
    }
    send_bounds(repetition_peers_, bounds_by_pair);
  }
}

void BoundAnnouncer::send_bounds(PeerSessions& peers,
                                 const std::map<PairIndex, sql::SequenceBounds>& bounds) {
  std::map<PairIndex, BranchWork> work_by_pair;
  for (const auto& [pair, pair_bounds] : bounds)
    work_by_pair[pair] = BoundAnnouncement{pair_bounds};
  const std::map<PairIndex, std::string> answers = peers.send_work(work_by_pair, kAnswerTimeout);
  for (const auto& [pair, pair_bounds] : bounds) {
    const auto answer = answers.find(pair);
    if (answer == answers.end()) {
      silent_pairs_.insert(pair);
    } else {
      silent_pairs_.erase(pair);
      if (decode_value<bool>(answer->second)) continue;
    }
    for (const auto& [id, bound] : pair_bounds) missed_ids_by_pair_[pair].insert(id);
  }
}

std::vector<PairIndex> BoundAnnouncer::list_other_pairs() {
  std::vector<PairIndex> pairs =
      sql::read_latest_map(transactions_, membership_.member).list_active_pairs();
  std::erase(pairs, membership_.member.own_pair);
  return pairs;
}

}  // namespace holdfast

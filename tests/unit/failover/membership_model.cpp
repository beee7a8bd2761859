#include "unit/failover/membership_model.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <deque>
#include <functional>
#include <tuple>
#include <type_traits>
#include <unordered_map>
#include <utility>

#include "common/encoding.h"
#include "failover/membership_protocol.h"

namespace holdfast {
namespace {

constexpr std::size_t kMaxNodeCount = 6;
constexpr std::size_t kProposerCount = 2;

using Index = std::uint32_t;

// Stores each distinct value once, so that a state is a few integers. Index 0 is no value.
template <typename Value>
class InternTable {
 public:
  // Values with different keys differ. Of those with the same key, `is_equal` decides.
  template <typename Comparison>
  Index add_value(const Value& value, const std::string& key, Comparison is_equal) {
    std::vector<Index>& indexes = indexes_by_key_[key];
    for (const Index index : indexes) {
      if (is_equal(get_value(index), value)) return index;
    }
    values_.push_back(value);
    return indexes.emplace_back(values_.size());
  }

  Index add_value(const Value& value) {
    return add_value(value, encode_value(value), [](const Value&, const Value&) { return true; });
  }

  [[nodiscard]] const Value& get_value(Index index) const { return values_[index - 1]; }

 private:
  std::deque<Value> values_;
  std::unordered_map<std::string, std::vector<Index>> indexes_by_key_;
};

struct Request {
  std::size_t proposer_index = 0;
  Configuration record;
  VoteRequest vote_request;
};

struct State {
  std::array<Index, kMaxNodeCount> voters{};
  std::array<Index, kMaxNodeCount> synced_voters{};  // Only without RemovedRule::kSyncBeforeVote.
  std::array<Index, kProposerCount> proposers{};
  std::array<Index, 8> requests{};  // In descending order.
  std::array<Index, 3> records{};   // The chosen ones, by version.
  std::array<std::uint8_t, kMaxNodeCount> reboot_counts{};
  std::array<std::uint8_t, kProposerCount> process_counts{};
  // These four are what remains of the bounds.
  std::uint8_t ballot_count = 0;
  std::uint8_t restart_count = 0;
  std::uint8_t old_disk_count = 0;
  std::uint8_t empty_disk_count = 0;
};

static_assert(std::has_unique_object_representations_v<State>);

struct Step {
  std::size_t parent_index = 0;
  const char* description = "";
  std::size_t node_index = 0;
};

std::string get_node_name(std::size_t node_index) { return fmt::format("node{}", node_index); }

class Explorer {
 public:
  explicit Explorer(const ModelBounds& bounds) : bounds_(bounds) {}

  ModelResult explore_states() {
    add_state(make_initial_state(), "", 0);
    for (; !queue_.empty() && result_.counterexample.empty(); queue_.pop_front(), ++state_index_) {
      const State state = queue_.front();
      for (std::size_t node_index = 0; node_index < get_node_count(); ++node_index) {
        if (node_index < kProposerCount) add_ballots(state, node_index);
        add_deliveries(state, node_index);
        add_faults(state, node_index);
      }
    }
    result_.state_count = steps_.size();
    return result_;
  }

 private:
  [[nodiscard]] bool is_removed(RemovedRule rule) const { return bounds_.removed_rule == rule; }

  [[nodiscard]] std::size_t get_node_count() const {
    return bounds_.voter_count + (bounds_.replaces_voter ? 1 : 0);
  }

  [[nodiscard]] ContinuityId get_continuity_id(const State& state, std::size_t node_index) const {
    return ContinuityId{
        1U + (is_removed(RemovedRule::kContinuity) ? 0U : state.reboot_counts.at(node_index))};
  }

  State make_initial_state() {
    State state{.ballot_count = bounds_.ballot_count,
                .restart_count = bounds_.restart_count,
                .old_disk_count = bounds_.old_disk_count,
                .empty_disk_count = bounds_.empty_disk_count};
    Configuration record{
        .pair_id = PairId{1}, .name = "main", .epoch = Epoch{1}, .primary = {get_node_name(0)}};
    for (std::size_t index = 0; index < bounds_.voter_count; ++index) {
      record.voters.push_back({.node_name = get_node_name(index),
                               .peer_address = "address",
                               .continuity_id = bounds_.starts_at_first_record
                                                    ? ContinuityId{}
                                                    : get_continuity_id(state, index)});
    }
    state.records[0] = records_.add_value(record);
    state.voters.fill(voters_.add_value({}));
    for (std::size_t index = 0; index < bounds_.voter_count; ++index)
      adopt_record(state, index, state.records[0]);
    for (std::size_t index = 0; index < kProposerCount; ++index) create_proposer(state, index);
    return state;
  }

  Index intern_proposer(const Proposer& proposer) {
    const bool is_idle = proposer.get_phase() == Proposer::Phase::kIdle;
    return proposers_.add_value(proposer, is_idle ? "" : encode_value(proposer.get_request()),
                                std::equal_to());
  }

  void create_proposer(State& state, std::size_t node_index) {
    const std::size_t process_count =
        is_removed(RemovedRule::kUniqueBallots) ? 0 : state.process_counts.at(node_index);
    // The ids of successive processes are in no particular order.
    state.proposers.at(node_index) =
        intern_proposer(Proposer(1 + (3 * (kProposerCount * process_count + node_index) + 2) % 11));
  }

  void adopt_record(State& state, std::size_t node_index, Index record_index) {
    Index& voter_index = state.voters.at(node_index);
    const ContinuityId continuity_id = get_continuity_id(state, node_index);
    Index& next_index = adoptions_[{voter_index, record_index, node_index, continuity_id}];
    if (next_index == 0) {
      VoterState voter = voters_.get_value(voter_index);
      apply_record(voter, records_.get_value(record_index), get_node_name(node_index),
                   continuity_id);
      next_index = voters_.add_value(voter);
    }
    voter_index = next_index;
  }

  static void send_request(State& state, Index request_index) {
    if (std::ranges::count(state.requests, request_index) > 0) return;
    state.requests.back() = request_index;
    std::ranges::sort(state.requests, std::greater());
  }

  [[nodiscard]] std::vector<Configuration> list_successors(const State& state,
                                                           Configuration record) const {
    ++record.version;
    record.spare_count = state.ballot_count;  // Makes the proposals differ.
    for (Voter& voter : record.voters) {
      const std::size_t index = voter.node_name.back() - '0';
      const ContinuityId offered_id = select_offered_id(voters_.get_value(state.voters.at(index)),
                                                        get_continuity_id(state, index));
      if (offered_id != ContinuityId{}) voter.continuity_id = offered_id;
    }
    std::vector successors{record};
    if (const std::string name = get_node_name(bounds_.voter_count);
        bounds_.replaces_voter && record.find_voter(name) == nullptr) {
      record.voters.back() = {.node_name = name, .peer_address = "address"};
      successors.push_back(record);
      record.voters.back().continuity_id = get_continuity_id(state, bounds_.voter_count);
      successors.push_back(record);
    }
    return successors;
  }

  void add_ballots(const State& state, std::size_t node_index) {
    const Configuration& record = voters_.get_value(state.voters.at(node_index)).record;
    if (state.ballot_count == 0 || record.pair_id == PairId{} ||
        record.version >= bounds_.instance_count)
      return;
    const Member self =
        is_removed(RemovedRule::kSingleRoundZero)
            ? record.primary
            : Member{get_node_name(node_index), Incarnation{state.process_counts.at(node_index)}};
    for (const Configuration& successor : list_successors(state, record)) {
      Proposer proposer = proposers_.get_value(state.proposers.at(node_index));
      proposer.start_ballot(record, successor, self, QuorumRule::kStandard);
      State next = state;
      --next.ballot_count;
      next.proposers.at(node_index) = intern_proposer(proposer);
      send_request(next, requests_.add_value({node_index, record, proposer.get_request()}));
      add_state(next, "starts a ballot", node_index);
    }
  }

  void add_deliveries(const State& state, std::size_t node_index) {
    for (const Index record_index : state.records) {
      if (record_index == 0) break;
      State next = state;
      adopt_record(next, node_index, record_index);
      if (next.voters != state.voters) add_state(next, "adopts a record", node_index);
    }
    for (const Index request_index : state.requests) {
      if (request_index == 0) break;
      State next = state;
      apply_request(next, node_index, request_index);
      if (next.voters != state.voters)
        add_state(next, "gets a request, and its vote is lost", node_index);
      add_vote(next, node_index, requests_.get_value(request_index).proposer_index);
    }
  }

  void apply_request(State& state, std::size_t node_index, Index request_index) {
    const Request& request = requests_.get_value(request_index);
    adopt_record(state, node_index, state.records.at(request.record.version));
    Index& voter_index = state.voters.at(node_index);
    Index& next_index = votes_[{voter_index, request_index}];
    if (next_index == 0) {
      VoterState voter = voters_.get_value(voter_index);
      if (is_removed(RemovedRule::kPromises)) voter.promised_ballot = {};
      apply_vote_request(voter, request.vote_request);
      next_index = voters_.add_value(voter);
    }
    if (is_removed(RemovedRule::kSyncBeforeVote) && next_index != voter_index)
      state.synced_voters.at(node_index) = voter_index;
    voter_index = next_index;
  }

  struct VoteEffect {
    Index proposer_index = 0;
    Index request_index = 0;  // Of the second phase, if that begins.
    Index record_index = 0;   // If one is chosen.
  };

  VoteEffect compute_vote_effect(Proposer proposer, std::size_t proposer_index,
                                 std::size_t node_index, Vote vote) {
    const Proposer::Phase phase = proposer.get_phase();
    if (is_removed(RemovedRule::kEmptyVoterLimit)) vote.state.creation_id = {};
    if (is_removed(RemovedRule::kCompleteAccepted) && phase == Proposer::Phase::kPreparing)
      vote.state.accepted_proposal.reset();
    proposer.handle_vote(get_node_name(node_index), vote);
    VoteEffect effect{intern_proposer(proposer)};
    if (proposer.get_phase() == phase) return effect;
    if (proposer.get_phase() == Proposer::Phase::kChosen) {
      effect.record_index = records_.add_value(proposer.get_chosen_record());
    } else {
      effect.request_index =
          requests_.add_value({proposer_index, vote.state.record, proposer.get_request()});
    }
    return effect;
  }

  void add_vote(State state, std::size_t node_index, std::size_t proposer_index) {
    Index& proposer = state.proposers.at(proposer_index);
    const Index voter = state.voters.at(node_index);
    const ContinuityId continuity_id = get_continuity_id(state, node_index);
    VoteEffect& effect = vote_effects_[{proposer, voter, node_index, continuity_id}];
    if (effect.proposer_index == 0)
      effect = compute_vote_effect(proposers_.get_value(proposer), proposer_index, node_index,
                                   {continuity_id, voters_.get_value(voter)});
    if (std::exchange(proposer, effect.proposer_index) == effect.proposer_index) return;
    if (effect.request_index != 0) send_request(state, effect.request_index);
    const char* description = proposer_index == 0 ? "votes for node0" : "votes for node1";
    if (effect.record_index != 0) {
      const std::uint64_t version = records_.get_value(effect.record_index).version;
      result_.decided_instance_count = std::max(result_.decided_instance_count, version);
      const Index previous_index = std::exchange(state.records.at(version), effect.record_index);
      if (previous_index != 0 && previous_index != effect.record_index)
        return report_schedule({state_index_, description, node_index});
    }
    add_state(state, description, node_index);
  }

  Index get_restored_voter(Index record_index) {
    Index& voter_index = restored_voters_[record_index];
    if (voter_index == 0) voter_index = voters_.add_value({records_.get_value(record_index)});
    return voter_index;
  }

  void add_faults(const State& state, std::size_t node_index) {
    if (state.restart_count == 0) return;
    State next = state;
    --next.restart_count;
    if (node_index < kProposerCount) {
      ++next.process_counts.at(node_index);
      create_proposer(next, node_index);
      add_state(next, "crashes", node_index);
    }
    ++next.reboot_counts.at(node_index);
    add_state(next, "reboots", node_index);
    if (const Index synced_index = std::exchange(next.synced_voters.at(node_index), 0);
        synced_index != 0) {
      next.voters.at(node_index) = synced_index;
      add_state(next, "reboots before a sync", node_index);
    }
    // The votes that the snapshot has are covered by repeated requests.
    const std::uint64_t version = voters_.get_value(state.voters.at(node_index)).record.version;
    for (std::uint64_t old_version = 0; state.old_disk_count > 0 && old_version <= version;
         ++old_version) {
      State restored = next;
      --restored.old_disk_count;
      restored.voters.at(node_index) = get_restored_voter(state.records.at(old_version));
      add_state(restored, "reboots with an old disk", node_index);
    }
    if (next.empty_disk_count > 0) {
      --next.empty_disk_count;
      next.voters.at(node_index) = erased_voter_index_;
      add_state(next, "reboots with an empty disk", node_index);
    }
  }

  void add_state(const State& state, const char* description, std::size_t node_index) {
    const XXH128_hash_t hash = XXH3_128bits(&state, sizeof(state));
    if (!state_hashes_.emplace(hash.low64, hash.high64).second) return;
    queue_.push_back(state);
    steps_.push_back({state_index_, description, node_index});
  }

  void report_schedule(Step step) {
    std::vector<std::string>& schedule = result_.counterexample;
    for (schedule.clear();; step = steps_[step.parent_index]) {
      schedule.insert(schedule.begin(), get_node_name(step.node_index) + " " + step.description);
      if (step.parent_index == 0) return;
    }
  }

  using NodeKey = std::tuple<Index, Index, std::size_t, ContinuityId>;

  ModelBounds bounds_;
  ModelResult result_;
  InternTable<Configuration> records_;
  InternTable<VoterState> voters_;
  InternTable<Proposer> proposers_;
  InternTable<Request> requests_;
  Index erased_voter_index_ = voters_.add_value({});
  // These four memoize functions.
  absl::flat_hash_map<Index, Index> restored_voters_;
  absl::flat_hash_map<NodeKey, Index> adoptions_;
  absl::flat_hash_map<std::pair<Index, Index>, Index> votes_;
  absl::flat_hash_map<NodeKey, VoteEffect> vote_effects_;
  absl::flat_hash_set<std::pair<std::uint64_t, std::uint64_t>> state_hashes_;
  std::deque<State> queue_;
  std::deque<Step> steps_;       // For each state, the one that reached it first.
  std::size_t state_index_ = 0;  // Of the front of queue_, in steps_.
};

}  // namespace

ModelResult explore_membership_model(const ModelBounds& bounds) {
  return Explorer(bounds).explore_states();
}

}  // namespace holdfast

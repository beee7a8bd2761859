// An exhaustive model of the commit across pairs, with one coordinator and two participants. A pair
// is one state machine, because a takeover changes nothing that another pair can observe. Messages
// are delayed, repeated or never delivered, which also covers a gateway's death.

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <set>
#include <vector>

namespace holdfast {
namespace {

enum class BrokenRule : std::uint8_t {
  kNone,
  kCommitNeedsEveryVote,
  kOpenTransactionIsNotReportedAsAborted,
  kPreparedBranchOutlastsItsSession,
  kLostBranchCannotVote,
  kDecisionStaysWhileABranchIsPrepared,
  kBranchesAreListedAfterTheDecision,
  kForcedPromotionMakesAbsenceUnknown,
};

enum class Status : std::uint8_t { kOpen, kPrepared, kCommitted, kAborted };

struct Participant {
  Status status = Status::kOpen;
  // The messages that have been sent.
  bool has_voted = false;
  bool has_listed_no_branch = false;
  bool is_told_to_commit = false;
  bool is_told_to_abort = false;

  friend auto operator<=>(const Participant&, const Participant&) = default;
};

struct State {
  Status outcome = Status::kOpen;  // The coordinator's, as the client may have been told.
  bool has_decision = false;
  bool has_new_history = false;
  std::array<Participant, 2> participants;

  friend auto operator<=>(const State&, const State&) = default;
};

class CommitModel {
 public:
  explicit CommitModel(BrokenRule rule) : rule_(rule) {
    add_state({});
    while (!unvisited_states_.empty()) {
      const State state = unvisited_states_.back();
      unvisited_states_.pop_back();
      add_coordinator_steps(state);
      for (std::size_t index = 0; index < state.participants.size(); ++index)
        add_participant_steps(state, index);
    }
  }

  [[nodiscard]] const std::set<State>& get_states() const { return states_; }

 private:
  using enum BrokenRule;
  using enum Status;

  void add_state(const State& state) {
    if (states_.insert(state).second) unvisited_states_.push_back(state);
  }

  void add_coordinator_steps(const State& state) {
    const auto add_step = [&](Status outcome, bool has_decision, bool has_new_history) {
      add_state({outcome, has_decision, has_new_history, state.participants});
    };
    const auto vote_count = std::ranges::count_if(state.participants, &Participant::has_voted);
    if (state.outcome == kOpen && vote_count >= (rule_ == kCommitNeedsEveryVote ? 1 : 2)) {
      add_step(kCommitted, /*has_decision=*/true, state.has_new_history);
    }
    // A timeout, a lost session or a restart; then a forced promotion.
    const Status final_outcome = state.outcome == kOpen ? kAborted : state.outcome;
    add_step(final_outcome, state.has_decision, state.has_new_history);
    add_step(final_outcome, /*has_decision=*/false, /*has_new_history=*/true);
    if (rule_ == kDecisionStaysWhileABranchIsPrepared ||
        std::ranges::all_of(state.participants, &Participant::has_listed_no_branch)) {
      add_step(state.outcome, /*has_decision=*/false, state.has_new_history);
    }
  }

  void add_participant_steps(const State& state, std::size_t index) {
    const auto add_step = [&](bool is_enabled, auto field, auto value) {
      State next_state = state;
      next_state.participants[index].*field = value;
      if (is_enabled) add_state(next_state);
    };
    const Participant& participant = state.participants[index];
    const bool is_prepared = participant.status == kPrepared;
    add_step(participant.status == kOpen, &Participant::status, kPrepared);
    add_step(
        participant.status == kOpen || (is_prepared && rule_ == kPreparedBranchOutlastsItsSession),
        &Participant::status, kAborted);
    add_step(is_prepared || rule_ == kLostBranchCannotVote, &Participant::has_voted, true);
    add_step(is_prepared && participant.is_told_to_commit, &Participant::status, kCommitted);
    add_step(is_prepared && participant.is_told_to_abort, &Participant::status, kAborted);
    add_step(!is_prepared && (state.has_decision || rule_ == kBranchesAreListedAfterTheDecision),
             &Participant::has_listed_no_branch, true);

    // The coordinator's notification, or its answer to a query.
    add_step(state.has_decision, &Participant::is_told_to_commit, true);
    add_step(!state.has_decision &&
                 (state.outcome != kOpen || rule_ == kOpenTransactionIsNotReportedAsAborted) &&
                 (!state.has_new_history || rule_ == kForcedPromotionMakesAbsenceUnknown),
             &Participant::is_told_to_abort, true);
  }

  BrokenRule rule_;
  std::set<State> states_;
  std::vector<State> unvisited_states_;
};

bool is_atomic(const State& state) {
  const Status opposite =
      state.outcome == Status::kCommitted ? Status::kAborted : Status::kCommitted;
  return std::ranges::count(state.participants, opposite, &Participant::status) == 0;
}

TEST(CommitModelTest, EveryReachableStateIsAtomic) {
  const CommitModel model(BrokenRule::kNone);
  EXPECT_TRUE(std::ranges::all_of(model.get_states(), is_atomic));
  EXPECT_TRUE(std::ranges::any_of(model.get_states(), [](const State& state) {
    return std::ranges::count(state.participants, Status::kCommitted, &Participant::status) == 2 &&
           !state.has_decision && !state.has_new_history;
  }));
}

TEST(CommitModelTest, EachRuleIsNecessary) {
  for (int rule = 1; rule <= static_cast<int>(BrokenRule::kForcedPromotionMakesAbsenceUnknown);
       ++rule) {
    EXPECT_FALSE(
        std::ranges::all_of(CommitModel(static_cast<BrokenRule>(rule)).get_states(), is_atomic))
        << rule;
  }
}

}  // namespace
}  // namespace holdfast

#include "sql/regex/transition_table.h"

#include <algorithm>

namespace holdfast::sql::regex {
namespace {

constexpr std::size_t kMaxStateCount = 512;

bool is_text_boundary(const ConstraintTest& test) {
  return test.constraint == Constraint::kTextStart || test.constraint == Constraint::kTextEnd;
}

}  // namespace

TransitionTable::TransitionTable(const Automaton& automaton)
    : automaton_(automaton),
      is_usable_(automaton.states.size() <= kMaxStateCount &&
                 std::ranges::all_of(automaton.constraints, is_text_boundary)) {}

TransitionTable::RowIndex TransitionTable::get_first_row(const Run& run, bool is_at_text_edge) {
  if (!is_usable_) return kNoRow;
  const bool is_forward = run.direction == Direction::kForward;
  const std::uint64_t key = (run.first_state * kMaxStateCount + run.final_state) * 8 +
                            (is_forward ? 4 : 0) + (run.is_search ? 2 : 0) +
                            (is_at_text_edge ? 1 : 0);
  const auto [entry, is_new] = first_rows_.try_emplace(key, kNoRow);
  if (!is_new) return entry->second;
  std::optional<Constraint> satisfied;
  if (is_at_text_edge) satisfied = is_forward ? Constraint::kTextStart : Constraint::kTextEnd;
  return entry->second = find_or_add_row(run, compute_closure(run, {run.first_state}, satisfied));
}

std::vector<StateId> TransitionTable::compute_closure(const Run& run, std::vector<StateId> pending,
                                                      std::optional<Constraint> satisfied) const {
  std::bitset<kMaxStateCount> is_visited;
  std::vector<StateId> states;
  while (!pending.empty()) {
    const StateId state = pending.back();
    pending.pop_back();
    if (is_visited.test(state)) continue;
    is_visited.set(state);
    states.push_back(state);
    if (state == run.final_state) continue;
    for (const Transition& transition : automaton_.get_transitions(state, run.direction)) {
      if (transition.kind == Transition::Kind::kEmpty ||
          (transition.kind == Transition::Kind::kConstraint &&
           automaton_.constraints[transition.index].constraint == satisfied)) {
        pending.push_back(transition.target);
      }
    }
  }
  std::ranges::sort(states);
  return states;
}

TransitionTable::RowIndex TransitionTable::find_or_add_row(const Run& run,
                                                           std::vector<StateId> states) {
  if (rows_.size() == kNoRow) return kNoRow;
  const auto [entry, is_new] = rows_by_key_.try_emplace({run, std::move(states)}, rows_.size());
  if (!is_new) return entry->second;
  const std::vector<StateId>& active_states = entry->first.second;
  const Constraint edge =
      run.direction == Direction::kForward ? Constraint::kTextEnd : Constraint::kTextStart;
  rows_.push_back({.key = &entry->first,
                   .has_active_states = !active_states.empty(),
                   .is_match = std::ranges::binary_search(active_states, run.final_state),
                   .is_match_at_edge = std::ranges::binary_search(
                       compute_closure(run, active_states, edge), run.final_state)});
  rows_.back().next_rows.fill(kNoRow);
  return entry->second;
}

TransitionTable::RowIndex TransitionTable::add_transition(RowIndex row, unsigned char character) {
  if (rows_.size() == kNoRow) return kNoRow;
  const auto& [run, states] = *rows_[row].key;
  std::vector<StateId> targets;
  if (run.is_search) targets.push_back(run.first_state);
  for (const StateId state : states) {
    if (state == run.final_state) continue;
    for (const Transition& transition : automaton_.get_transitions(state, run.direction)) {
      if (transition.kind == Transition::Kind::kCharacter &&
          automaton_.sets[transition.index].contains(character)) {
        targets.push_back(transition.target);
      }
    }
  }
  const RowIndex next_row =
      find_or_add_row(run, compute_closure(run, std::move(targets), std::nullopt));
  return rows_[row].next_rows[character] = next_row;
}

}  // namespace holdfast::sql::regex

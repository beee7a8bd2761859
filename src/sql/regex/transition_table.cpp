#include "sql/regex/transition_table.h"

#include <algorithm>

namespace holdfast::sql::regex {
namespace {

constexpr std::size_t kMaxStateCount = 512;

bool is_text_boundary(const ConstraintTest& test) {
  return test.constraint == Constraint::kTextStart || test.constraint == Constraint::kTextEnd;
}

}  // namespace

TransitionTable::TransitionTable(const Automaton& automaton) : automaton_(automaton) {
  if (automaton.states.size() <= kMaxStateCount &&
      std::ranges::all_of(automaton.constraints, is_text_boundary)) {
    find_or_add_row(compute_closure({automaton.root.fragment.begin}, Constraint::kTextStart));
  }
}

std::optional<bool> TransitionTable::test_match(std::string_view text) {
  if (rows_.empty() || text.empty()) return std::nullopt;
  RowIndex row = 0;
  for (const unsigned char character : text) {
    if (rows_[row].is_match) return true;
    if (character >= CharacterSet::kAsciiCount) return std::nullopt;
    const RowIndex next_row = rows_[row].next_rows[character];
    row = next_row == kNoRow ? add_transition(row, character) : next_row;
    if (row == kNoRow) return std::nullopt;
  }
  return rows_[row].is_match_at_end;
}

std::vector<StateId> TransitionTable::compute_closure(std::vector<StateId> pending,
                                                      std::optional<Constraint> satisfied) const {
  std::bitset<kMaxStateCount> is_visited;
  std::vector<StateId> states;
  while (!pending.empty()) {
    const StateId state = pending.back();
    pending.pop_back();
    if (is_visited.test(state)) continue;
    is_visited.set(state);
    states.push_back(state);
    for (const Transition& transition : automaton_.states[state].front()) {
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

TransitionTable::RowIndex TransitionTable::find_or_add_row(std::vector<StateId> states) {
  const auto [entry, is_new] = rows_by_states_.try_emplace(states, rows_.size());
  if (!is_new) return entry->second;
  const StateId final_state = automaton_.root.fragment.end;
  Row& row = rows_.emplace_back(Row{std::move(states)});
  row.is_match = std::ranges::binary_search(row.states, final_state);
  row.is_match_at_end =
      std::ranges::binary_search(compute_closure(row.states, Constraint::kTextEnd), final_state);
  row.next_rows.fill(kNoRow);
  return entry->second;
}

TransitionTable::RowIndex TransitionTable::add_transition(RowIndex row, unsigned char character) {
  if (rows_.size() == kNoRow) return kNoRow;
  std::vector<StateId> targets = {automaton_.root.fragment.begin};  // A match may start anywhere.
  for (const StateId state : rows_[row].states) {
    for (const Transition& transition : automaton_.states[state].front()) {
      if (transition.kind == Transition::Kind::kCharacter &&
          automaton_.sets[transition.index].contains(character)) {
        targets.push_back(transition.target);
      }
    }
  }
  const RowIndex next_row = find_or_add_row(compute_closure(std::move(targets), std::nullopt));
  return rows_[row].next_rows[character] = next_row;
}

}  // namespace holdfast::sql::regex

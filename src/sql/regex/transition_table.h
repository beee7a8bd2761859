#pragma once

#include <map>
#include <optional>

#include "sql/regex/automaton.h"

namespace holdfast::sql::regex {

// Memoizes the sets of active states of a small automaton, so that testing a text for a match
// takes one lookup for each byte. It never suspends.
class TransitionTable {
 public:
  // `automaton` must outlive the table.
  explicit TransitionTable(const Automaton& automaton);

  // Returns nothing if a Matcher must decide: for a character outside ASCII, a constraint other
  // than the ends of the text, or too many states.
  std::optional<bool> test_match(std::string_view text);

 private:
  using RowIndex = std::uint8_t;
  static constexpr RowIndex kNoRow = 255;

  struct Row {
    std::vector<StateId> states;  // Sorted.
    bool is_match = false;
    bool is_match_at_end = false;
    std::array<RowIndex, CharacterSet::kAsciiCount> next_rows{};
  };

  // Follows the transitions that read no character, given that only `satisfied` holds.
  [[nodiscard]] std::vector<StateId> compute_closure(std::vector<StateId> pending,
                                                     std::optional<Constraint> satisfied) const;
  RowIndex find_or_add_row(std::vector<StateId> states);
  RowIndex add_transition(RowIndex row, unsigned char character);

  const Automaton& automaton_;
  std::vector<Row> rows_;  // Empty if the automaton is unsuitable. The first is for offset 0.
  std::map<std::vector<StateId>, RowIndex> rows_by_states_;
};

}  // namespace holdfast::sql::regex

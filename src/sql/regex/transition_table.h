#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>

#include "sql/regex/automaton.h"

namespace holdfast::sql::regex {

// Memoizes the sets of active states of a small automaton, so that running a fragment of it takes
// one lookup for each byte. It never suspends.
class TransitionTable {
 public:
  using RowIndex = std::uint16_t;
  // The caller must track the states itself: for a character outside ASCII, a constraint other than
  // the ends of the text, or too many states.
  static constexpr RowIndex kNoRow = 512;

  // A way to run a fragment.
  struct Run {
    StateId first_state;
    StateId final_state;
    Direction direction;
    bool is_search;  // A match may start at any later character too.

    auto operator<=>(const Run&) const = default;
  };

  // `automaton` must outlive the table.
  explicit TransitionTable(const Automaton& automaton);

  // `is_at_text_edge`: no character precedes the run, in its direction. The text is not empty.
  RowIndex get_first_row(const Run& run, bool is_at_text_edge);
  RowIndex get_next_row(RowIndex row, unsigned char character) {
    if (character >= CharacterSet::kAsciiCount) return kNoRow;
    const RowIndex next_row = rows_[row].next_rows[character];
    return next_row == kNoRow ? add_transition(row, character) : next_row;
  }
  // `is_at_text_edge`: no character follows, in the direction of the run.
  [[nodiscard]] bool is_match(RowIndex row, bool is_at_text_edge) const {
    return is_at_text_edge ? rows_[row].is_match_at_edge : rows_[row].is_match;
  }
  [[nodiscard]] bool has_active_states(RowIndex row) const { return rows_[row].has_active_states; }

 private:
  using RowKey = std::pair<Run, std::vector<StateId>>;  // The states are sorted.

  struct Row {
    const RowKey* key;
    bool has_active_states;
    bool is_match;
    bool is_match_at_edge;
    std::array<RowIndex, CharacterSet::kAsciiCount> next_rows{};
  };

  // Follows the transitions that read no character, given that only `satisfied` holds.
  [[nodiscard]] std::vector<StateId> compute_closure(const Run& run, std::vector<StateId> pending,
                                                     std::optional<Constraint> satisfied) const;
  RowIndex find_or_add_row(const Run& run, std::vector<StateId> states);
  RowIndex add_transition(RowIndex row, unsigned char character);

  const Automaton& automaton_;
  bool is_usable_;
  std::vector<Row> rows_;
  std::map<RowKey, RowIndex> rows_by_key_;
  absl::flat_hash_map<std::uint64_t, RowIndex> first_rows_;  // By the arguments of get_first_row().
};

}  // namespace holdfast::sql::regex

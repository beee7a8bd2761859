#pragma once

#include <optional>

#include "sql/functions/function.h"
#include "sql/regex/transition_table.h"

namespace holdfast::sql::regex {

// Byte offsets in the text.
struct Span {
  std::size_t begin = 0;
  std::size_t end = 0;
};

// Runs an automaton on one text of valid UTF-8 by tracking all of its active states, so it never
// backtracks. It checks for interrupts, and may therefore suspend or throw.
class Matcher {
 public:
  // The arguments must outlive the matcher. `table` belongs to `automaton`.
  Matcher(const Automaton& automaton, TransitionTable& table, std::string_view text,
          const CallContext& context)
      : automaton_(automaton),
        table_(table),
        text_(text),
        context_(context),
        visit_marks_(automaton.states.size()) {}

  bool has_match();
  // Returns the leftmost match from `offset` on, of the length that the expression prefers.
  std::optional<Span> find_match(std::size_t offset);
  // Returns `match`, then each capturing group. A group that did not participate is absent.
  std::vector<std::optional<Span>> find_groups(Span match);

 private:
  // A state that a match from the offset `start` has reached.
  struct Thread {
    StateId state;
    std::size_t start;
  };
  using Threads = absl::InlinedVector<Thread, 16>;  // By ascending start.
  // Element N tells whether a condition holds N bytes before Span::end.
  using OffsetSet = std::vector<bool>;

  std::optional<Span> search_text(std::size_t offset, Preference preference);
  std::optional<std::size_t> advance_threads(Threads& threads, std::size_t& offset,
                                             StateId final_state, Direction direction);
  template <typename Visitor>
  void visit_match_ends(Fragment fragment, std::size_t offset, std::size_t limit,
                        Direction direction, Visitor visit);
  template <typename Visitor>
  bool run_table(const TransitionTable::Run& run, std::size_t& offset, std::size_t limit,
                 Visitor&& visit);
  void count_visit();
  [[nodiscard]] std::size_t find_possible_start(std::size_t offset) const;
  char32_t read_character(std::size_t& offset, Direction direction) const;
  bool test_constraint(const ConstraintTest& test, std::size_t offset);

  void divide_match(const Subexpression& expression, Span span);
  void divide_repetition(const Subexpression& repetition, Span span);
  bool matches_exactly(Fragment fragment, Span span);
  OffsetSet find_suffix_starts(Fragment suffix, Span span);
  std::size_t find_boundary(const Subexpression& prefix, Span span, std::size_t min_size,
                            const OffsetSet& suffix_starts);

  const Automaton& automaton_;
  TransitionTable& table_;
  std::string_view text_;
  const CallContext& context_;
  absl::InlinedVector<std::uint64_t, 64> visit_marks_;  // The last step that visited each state.
  absl::InlinedVector<StateId, 16> pending_states_;
  std::uint64_t step_count_ = 0;
  std::uint64_t visit_count_ = 0;
  std::vector<std::optional<Span>> groups_;
};

}  // namespace holdfast::sql::regex

#pragma once

// A regular expression as a nondeterministic finite automaton that can run in both directions.

#include <absl/container/inlined_vector.h>

#include <array>

#include "sql/regex/syntax.h"

namespace holdfast::sql::regex {

using StateId = std::uint32_t;

enum class Direction : std::uint8_t { kForward, kBackward };

struct Transition {
  enum class Kind : std::uint8_t { kEmpty, kCharacter, kConstraint };
  Kind kind = Kind::kEmpty;
  std::uint32_t index = 0;  // In Automaton::sets or Automaton::constraints.
  StateId target = 0;
};

// The states of a subexpression. Every path from `begin` stays in it until it reaches `end`, and
// likewise backward.
struct Fragment {
  StateId begin = 0;
  StateId end = 0;
};

struct ConstraintTest {
  Constraint constraint{};
  bool is_negated = false;
  Fragment lookaround;
};

// Describes how a match is divided among subexpressions. One without captures has no children.
struct Subexpression {
  // A kRepetition may be empty. It has one child for each iteration, or one that loops.
  Node::Kind kind = Node::Kind::kSequence;
  Fragment fragment;
  Preference preference = Preference::kNone;
  std::size_t group_number = 0;
  bool is_loop = false;
  std::vector<Subexpression> children;
  // For each iteration of a kRepetition that does not loop: the iterations that may follow it.
  std::vector<Fragment> suffixes;
};

struct Automaton {
  using State = std::array<absl::InlinedVector<Transition, 2>, 2>;  // Indexed by Direction.

  std::vector<State> states;
  std::vector<CharacterSet> sets;
  std::vector<ConstraintTest> constraints;
  Subexpression root;
  std::size_t group_count = 0;
  // The syntax nodes that were built, with repetitions expanded. It bounds the size of `root`.
  std::size_t node_count = 0;
  Locale locale{};
  // The bytes at which a match can start, other than at either end of the text.
  std::bitset<256> start_bytes;

  [[nodiscard]] const auto& get_transitions(StateId state, Direction direction) const {
    return states[state][static_cast<std::size_t>(direction)];
  }
};

// Throws like parse_pattern(), and 54000 if the pattern or its automaton is too large.
Automaton compile_pattern(std::string_view pattern, Options options);

}  // namespace holdfast::sql::regex

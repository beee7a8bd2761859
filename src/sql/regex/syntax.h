#pragma once

// Parses PostgreSQL's advanced regular expressions.

#include <cstdint>
#include <string_view>
#include <vector>

#include "sql/regex/character_set.h"

namespace holdfast::sql::regex {

struct Options {
  Locale locale = Locale::kUnicode;
  bool ignores_case = false;
  bool is_literal = false;
  bool is_expanded = false;       // White space and comments in the pattern are ignored.
  bool excludes_newline = false;  // From "." and negated bracket expressions.
  bool anchors_at_newline = false;

  // Applies an option letter. Returns false if it is unknown, and throws 0A000 for "b" and "e".
  bool apply_flag(char flag);
  auto operator<=>(const Options&) const = default;
};

// Which of its possible matches a subexpression takes.
enum class Preference : std::uint8_t { kNone, kLongest, kShortest };

enum class Constraint : std::uint8_t {
  kTextStart,
  kTextEnd,
  kLineStart,
  kLineEnd,
  kWordStart,
  kWordEnd,
  kWordBoundary,
  kLookahead,
  kLookbehind,
};

struct Node {
  enum class Kind : std::uint8_t {
    kSequence,
    kCharacter,
    kConstraint,
    kAlternation,
    kRepetition,
    kCapture
  };
  static constexpr int kUnbounded = -1;

  Kind kind = Kind::kSequence;
  std::vector<Node> children;  // One for a repetition, a capture and a lookaround constraint.
  std::size_t index = 0;       // kCharacter: in Syntax::sets. kCapture: the 1-based group number.
  Constraint constraint{};
  bool is_negated = false;  // For kConstraint.
  int min_count = 0;
  int max_count = 0;
  Preference preference = Preference::kNone;
  bool has_capture = false;
  bool has_mixed_preferences = false;
};

struct Syntax {
  Node root;
  std::vector<CharacterSet> sets;
  std::size_t group_count = 0;
};

// Throws 2201B for an invalid pattern, and 0A000 for a back reference.
Syntax parse_pattern(std::string_view pattern, Options options);

[[noreturn]] void throw_invalid_pattern(std::string_view reason);

}  // namespace holdfast::sql::regex

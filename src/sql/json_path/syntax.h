#pragma once

// SQL/JSON paths. A Value of type jsonpath is the canonical text.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace holdfast::sql {

struct PathNode {
  enum class Kind : std::uint8_t {
    kLiteral,   // `text` is JSON.
    kVariable,  // `text` is a JSON string.
    kRoot,
    kCurrent,
    kLast,
    // Accessors. The first operand is their input.
    kMember,  // `text` is a JSON string.
    kAllMembers,
    kDescendants,
    kAllElements,
    kElements,  // Each further operand is an index, or an operator `to`.
    kMethod,
    kFilter,
    // `text` is the operator or the keywords.
    kArithmetic,
    kPredicate,
  };

  Kind kind;
  std::string text;
  std::vector<PathNode> operands;
  int depth = 0;
};

struct JsonPath {
  PathNode root;
  bool is_strict = false;
};

// Throws 42601, 54001, or 0A000 for a method that is not supported.
JsonPath parse_json_path(std::string_view text);

}  // namespace holdfast::sql

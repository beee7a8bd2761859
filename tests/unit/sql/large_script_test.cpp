#include <gtest/gtest.h>

#include "sql/parser/script_cost.h"

namespace holdfast::sql {
namespace {

TEST(LargeScriptTest, CountsALiteralAsOneTokenAndIgnoresSeparators) {
  const std::pair<std::string_view, std::size_t> cases[] = {
      {"VALUES (1, 2.5), ($1, $2);", 5},
      {"a+b", 3},
      {"-- comment\ra+b", 4},
      {"a.b.c", 3},
      {"(), ( ), ()", 3},
      {"E'a'\n'\\'' a+b", 4},
      {"/* /* */ ' */ a+b", 4},
      {"'it''s, 1, 2' x", 2},
      {R"(E'a\' b '' c' x)", 2},
      {"$$a b$$ $tag$ $$ c $tag$ x", 3},
      {"\"it's\" -- it's\n /* it's */ x", 4},
      {R"(E'unterminated\)", 1},
  };
  for (const auto& [script, expected_count] : cases) {
    EXPECT_EQ(estimate_token_count(script), expected_count) << script;
  }
}

}  // namespace
}  // namespace holdfast::sql

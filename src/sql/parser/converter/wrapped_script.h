#pragma once

// libpg_query refuses `(SELECT ... LIMIT 2) OFFSET 1`, which PostgreSQL reads as one query with
// both clauses. It accepts `((SELECT ... LIMIT 2) UNION SELECT 0) OFFSET 1`, so such a script is
// parsed in that form, and the conversion removes the UNION.

#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/converter/raw_tree.h"

namespace holdfast::sql::converter {

class WrappedScript {
 public:
  // libpg_query's message for a script that needs this class.
  static constexpr std::string_view kErrorMessage = "multiple limit options not allowed";

  WrappedScript() = default;  // Has no wrapper, and so changes no offset or statement.
  explicit WrappedScript(std::string_view script);

  [[nodiscard]] const std::string& get_text() const { return text_; }
  // Converts an offset in get_text() to one in the script.
  [[nodiscard]] int get_original_offset(int offset) const;
  // If `statement` is a wrapper, returns its operand with the clauses of both. Throws 42601 if both
  // have the same clause.
  [[nodiscard]] SelectStmt unwrap_select(SelectStmt statement) const;

 private:
  struct Insertion {
    int offset;           // In `text_`.
    int end_offset;       // In `text_`.
    int original_offset;  // In the script.
  };

  // Returns the last insertion that starts at or before `offset`, or null.
  [[nodiscard]] const Insertion* find_insertion(int offset) const;
  [[nodiscard]] bool is_wrapper(const SelectStmt& statement) const;

  std::string text_;
  std::vector<Insertion> insertions_;
};

}  // namespace holdfast::sql::converter

#pragma once

// The classes by which the audit log selects statements. They are those of pgaudit.

#include <cstdint>
#include <optional>
#include <string_view>

namespace holdfast::sql {

namespace ast {
struct Statement;
}  // namespace ast

enum class StatementClass : std::uint8_t { kRead, kWrite, kFunction, kRole, kDdl, kMisc };

class StatementClassSet {
 public:
  // Parses a list such as "all, -read". Returns nothing if a name is unknown.
  static std::optional<StatementClassSet> parse_list(std::string_view text);

  [[nodiscard]] bool is_empty() const { return mask_ == 0; }
  [[nodiscard]] bool has_class(StatementClass statement_class) const;

 private:
  unsigned mask_ = 0;
};

// A statement has a class for each thing that it does. Returns the first that `classes` has.
// EXECUTE has the class kMisc, and PREPARE those of its query.
std::optional<StatementClass> find_statement_class(const ast::Statement& syntax,
                                                   StatementClassSet classes);
std::string_view get_class_name(StatementClass statement_class);

}  // namespace holdfast::sql

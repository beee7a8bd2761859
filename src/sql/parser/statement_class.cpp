#include "sql/parser/statement_class.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

#include "common/ids.h"
#include "sql/parser/ast.h"

namespace holdfast::sql {
namespace {

using enum StatementClass;

constexpr auto kClassNames =
    std::to_array<std::string_view>({"read", "write", "function", "role", "ddl", "misc"});

template <typename... Alternatives>
bool holds_any_of(const auto& variant) {
  return (std::holds_alternative<Alternatives>(variant) || ...);
}

bool has_write(const ast::Query& query) {
  return !holds_any_of<ast::Select, ast::Values, ast::SetOperation>(query.body) ||
         std::ranges::any_of(query.ctes, [](const auto& cte) { return has_write(*cte.query); });
}

StatementClass classify_ddl(const ast::DdlStatement& statement) {
  if (holds_any_of<ast::CreateRole, ast::AlterRole, ast::DropRole, ast::Grant,
                   ast::AlterDefaultPrivileges>(statement))
    return kRole;
  if (holds_any_of<ast::LockTable, ast::Vacuum>(statement)) return kMisc;
  return holds_any_of<ast::Truncate>(statement) ? kWrite : kDdl;
}

}  // namespace

std::optional<StatementClassSet> StatementClassSet::parse_list(std::string_view text) {
  StatementClassSet result;
  const std::vector<std::string> items = absl::StrSplit(absl::AsciiStrToLower(std::string(text)),
                                                        absl::ByAnyChar(", "), absl::SkipEmpty());
  for (const std::string_view item : items) {
    const bool is_removed = item.starts_with('-');
    const std::string_view name = item.substr(is_removed ? 1 : 0);
    if (name == "none") continue;
    const auto* entry = std::ranges::find(kClassNames, name);
    if (entry == kClassNames.end() && name != "all") return std::nullopt;
    const unsigned mask =
        name == "all" ? (1U << kClassNames.size()) - 1 : 1U << (entry - kClassNames.begin());
    result.mask_ = is_removed ? result.mask_ & ~mask : result.mask_ | mask;
  }
  return result;
}

bool StatementClassSet::has_class(StatementClass statement_class) const {
  return ((mask_ >> to_integer(statement_class)) & 1U) != 0;
}

StatementClass classify_statement(const ast::Statement& syntax) {
  if (const auto* ddl = std::get_if<ast::DdlStatement>(&syntax.node)) return classify_ddl(*ddl);
  if (holds_any_of<ast::DoBlock, ast::CallProcedure>(syntax.node)) return kFunction;
  if (holds_any_of<ast::CopyFrom>(syntax.node)) return kWrite;
  if (const auto* query = std::get_if<ast::QueryPtr>(&syntax.node))
    return has_write(**query) ? kWrite : kRead;
  return std::visit(
      [](const auto& node) {
        if constexpr (requires { node.query; }) {
          if (node.query) return has_write(*node.query) ? kWrite : kRead;
        }
        return kMisc;
      },
      syntax.node);
}

std::string_view get_class_name(StatementClass statement_class) {
  return kClassNames.at(to_integer(statement_class));
}

}  // namespace holdfast::sql

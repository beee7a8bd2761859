#include "sql/parser/statement_class.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>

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

using ClassList = boost::container::static_vector<StatementClass, kClassNames.size()>;

bool has_select_body(const ast::Query& query) {
  return holds_any_of<ast::Select, ast::Values, ast::SetOperation>(query.body);
}

bool has_write(const ast::Query& query) {
  return !has_select_body(query) ||
         std::ranges::any_of(query.ctes, [](const auto& cte) { return has_write(*cte.query); });
}

// Appends the classes of the query of `node`, if it has one.
void append_query_classes(const auto& node, ClassList& classes) {
  if constexpr (std::is_same_v<decltype(node), const ast::QueryPtr&>) {
    if (node && has_write(*node)) classes.push_back(kWrite);
    if (node && has_select_body(*node)) classes.push_back(kRead);
  } else if constexpr (requires { node.query; }) {
    append_query_classes(node.query, classes);
  }
}

ClassList classify_ddl(const ast::DdlStatement& statement) {
  if (holds_any_of<ast::CreateRole, ast::AlterRole, ast::DropRole, ast::Grant, ast::GrantRole,
                   ast::AlterDefaultPrivileges>(statement))
    return {kRole};
  if (holds_any_of<ast::SetSchemaOwner, ast::DefinePolicy>(statement)) return {kDdl, kRole};
  if (holds_any_of<ast::LockTable, ast::Vacuum>(statement)) return {kMisc};
  if (holds_any_of<ast::Truncate>(statement)) return {kWrite};
  if (holds_any_of<ast::RefreshView>(statement)) return {kDdl, kWrite};
  ClassList classes{kDdl};
  if (const auto* creation = std::get_if<ast::CreateTableAs>(&statement))
    append_query_classes(*creation, classes);
  return classes;
}

ClassList classify_statement(const ast::Statement& syntax) {
  if (const auto* ddl = std::get_if<ast::DdlStatement>(&syntax.node)) return classify_ddl(*ddl);
  if (holds_any_of<ast::DoBlock, ast::CallProcedure>(syntax.node)) return {kFunction};
  if (holds_any_of<ast::CopyFrom>(syntax.node)) return {kWrite};
  ClassList classes;
  std::visit([&](const auto& node) { append_query_classes(node, classes); }, syntax.node);
  if (classes.empty()) classes.push_back(kMisc);
  return classes;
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

std::optional<StatementClass> find_statement_class(const ast::Statement& syntax,
                                                   StatementClassSet classes) {
  for (const StatementClass statement_class : classify_statement(syntax)) {
    if (classes.has_class(statement_class)) return statement_class;
  }
  return std::nullopt;
}

std::string_view get_class_name(StatementClass statement_class) {
  return kClassNames.at(to_integer(statement_class));
}

}  // namespace holdfast::sql

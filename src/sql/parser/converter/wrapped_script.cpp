#include "sql/parser/converter/wrapped_script.h"

#include <algorithm>
#include <map>

namespace holdfast::sql::converter {
namespace {

bool is_limit_keyword(std::string_view keyword) {
  return keyword == "limit" || keyword == "offset" || keyword == "fetch";
}

// Returns the text to insert at each offset, for the parenthesized queries that have a limit clause
// and may be followed by further clauses.
std::map<std::size_t, std::string_view> find_wrapper_parts(std::string_view script) {
  struct Parenthesis {
    std::size_t end_offset;
    bool has_limit = false;
  };
  std::vector<Parenthesis> parentheses;
  std::map<std::size_t, std::string_view> parts;
  const std::vector<Token> tokens = scan_tokens(script);
  for (std::size_t index = 0; index + 1 < tokens.size(); ++index) {
    const Token& token = tokens[index];
    if (script[token.offset] == '(') parentheses.push_back({token.offset + 1});
    if (parentheses.empty()) continue;
    // After a dot, a keyword is a name, but a number may end with one.
    parentheses.back().has_limit |=
        is_limit_keyword(token.keyword) &&
        (script[tokens[index - 1].offset] != '.' || tokens[index - 1].is_literal);
    if (script[token.offset] != ')') continue;
    const Token& next = tokens[index + 1];
    if (parentheses.back().has_limit &&
        (script[next.offset] == ')' || is_limit_keyword(next.keyword) || next.keyword == "order" ||
         next.keyword == "for")) {
      parts.emplace(parentheses.back().end_offset, "(");
      parts.emplace(token.offset, ") UNION SELECT 0");
    }
    parentheses.pop_back();
  }
  return parts;
}

template <typename T>
void merge_clause(T*& inner_clause, T* outer_clause, const std::string& name) {
  if (outer_clause == nullptr) return;
  if (inner_clause != nullptr)
    throw_sql_error(sqlstate::kSyntaxError, "multiple " + name + " clauses not allowed");
  inner_clause = outer_clause;
}

}  // namespace

WrappedScript::WrappedScript(std::string_view script) {
  std::size_t copied_size = 0;
  for (const auto& [offset, part] : find_wrapper_parts(script)) {
    text_ += script.substr(copied_size, offset - copied_size);
    copied_size = offset;
    insertions_.push_back({static_cast<int>(text_.size()),
                           static_cast<int>(text_.size() + part.size()), static_cast<int>(offset)});
    text_ += part;
  }
  text_ += script.substr(copied_size);
}

const WrappedScript::Insertion* WrappedScript::find_insertion(int offset) const {
  const auto next = std::ranges::upper_bound(insertions_, offset, {}, &Insertion::offset);
  return next == insertions_.begin() ? nullptr : &*std::prev(next);
}

int WrappedScript::get_original_offset(int offset) const {
  const Insertion* insertion = find_insertion(offset);
  if (insertion == nullptr) return offset;
  return insertion->original_offset + std::max(offset - insertion->end_offset, 0);
}

bool WrappedScript::is_wrapper(const SelectStmt& statement) const {
  if (insertions_.empty() || statement.op != SETOP_UNION || statement.rarg->targetList == nullptr)
    return false;
  const int offset = get_elements<ResTarget>(statement.rarg->targetList).front()->location;
  const Insertion* insertion = find_insertion(offset);
  return insertion != nullptr && offset < insertion->end_offset;
}

SelectStmt WrappedScript::unwrap_select(SelectStmt statement) const {
  while (is_wrapper(statement)) {
    SelectStmt inner = *statement.larg;
    merge_clause(inner.sortClause, statement.sortClause, "ORDER BY");
    merge_clause(inner.limitOffset, statement.limitOffset, "OFFSET");
    merge_clause(inner.limitCount, statement.limitCount, "LIMIT");
    merge_clause(inner.withClause, statement.withClause, "WITH");
    if (statement.limitOption == kLimitOptionWithTies) inner.limitOption = statement.limitOption;
    inner.lockingClause = list_concat(list_copy(inner.lockingClause), statement.lockingClause);
    statement = inner;
  }
  return statement;
}

}  // namespace holdfast::sql::converter

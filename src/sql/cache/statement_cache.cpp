#include "sql/cache/statement_cache.h"

#include "sql/parser/parser.h"

namespace holdfast::sql {
namespace {

// Longer text is mostly bulk data that does not recur.

// A syntax node of some 250 bytes stands for at least a few characters.
std::size_t estimate_syntax_size(std::string_view text) { return 1024 + 64 * text.size(); }

bool can_share_across_literals(const ast::Statement& syntax) {
  const auto* session_statement = std::get_if<ast::SessionStatement>(&syntax.node);
  return session_statement != nullptr
             ? std::holds_alternative<DeclareCursorCommand>(session_statement->command)
             : std::holds_alternative<ast::QueryPtr>(syntax.node);
}

}  // namespace

ast::Statement get_own_syntax(const StatementData& statement) {
  if (statement.has_shape_syntax) return statement.shape->syntax;
  return std::move(parse_statements(statement.text).at(0).statement);
}

std::vector<Statement> StatementCache::parse_script(std::string_view text) {
  if (text.size() > kMaxCachedTextSize) return parse_large_script(text);
  std::vector<Statement> statements;
  if (const std::vector<Statement>* cached = scripts_.find_value(text)) return *cached;
  if (std::shared_ptr<StatementData> data = find_by_shape(text)) {
    statements.emplace_back(std::move(data));
    // Text whose values are literals seldom recurs, and would only evict text that does.
    if (scanned_.has_parameters || scanned_.literals.empty()) add_script(text, statements);
    return statements;
  }

  ++statistics_.parse_count;
  for (const ParsedStatement& parsed : parse_statements(text)) {
    statements.emplace_back(add_statement(parsed, text));
  }
  add_script(text, statements);
  return statements;
}

std::vector<Statement> StatementCache::parse_large_script(std::string_view text) {
  ++statistics_.parse_count;
  const auto script = std::make_shared<const LargeScript>(text, resources_);
  std::vector<Statement> statements;
  statements.reserve(script->get_statements().size());
  for (const ParsedStatement& parsed : script->get_statements()) {
    std::shared_ptr<StatementData> data = add_statement(parsed, text);
    data->large_script = script;
    statements.emplace_back(std::move(data));
    resources_.scheduler.yield_if_due();
  }
  return statements;
}

// If it returns null, `scanned_.shape` is empty or is the unknown shape.
std::shared_ptr<StatementData> StatementCache::find_by_shape(std::string_view script) {
  if (!scan_literals(script, scanned_)) {
    scanned_.shape.clear();
    return nullptr;
  }
  const std::shared_ptr<const StatementShape>* shape = shapes_.find_value(scanned_.shape);
  if (shape == nullptr) return nullptr;
  auto data = std::make_shared<StatementData>();
  data->shape = *shape;
  data->text = scanned_.text;
  data->script_offset = static_cast<std::size_t>(scanned_.text.data() - script.data());
  data->literals = scanned_.literals;
  return data;
}

std::shared_ptr<StatementData> StatementCache::add_statement(const ParsedStatement& parsed,
                                                             std::string_view script) {
  const std::string_view text = script.substr(parsed.text_offset, parsed.text_size);
  const bool is_cacheable = text.size() <= kMaxCachedTextSize;
  bool is_shared = is_cacheable && can_share_across_literals(parsed.statement);
  if (is_shared) {
    if (std::shared_ptr<StatementData> data = find_by_shape(text)) {
      data->script_offset = parsed.text_offset;
      return data;
    }
    is_shared = !scanned_.shape.empty() && scanned_.text.size() == text.size();
  }
  auto data = std::make_shared<StatementData>();
  StatementShape shape{++last_shape_id_, is_cacheable, parsed.statement};
  if (is_shared || script.size() <= kMaxCachedTextSize) {
    shape.charge = std::make_unique<MemoryCharge>(resources_.memory_budget);
    shape.charge->set_size(estimate_syntax_size(text));
  }
  data->shape = std::make_shared<const StatementShape>(std::move(shape));
  data->script_offset = parsed.text_offset;
  data->has_shape_syntax = true;
  data->text = text;
  if (is_shared) {
    data->literals = scanned_.literals;
    shapes_.insert_value(scanned_.shape, data->shape, estimate_syntax_size(text));
  }
  return data;
}

void StatementCache::add_script(std::string_view text, const std::vector<Statement>& statements) {
  scripts_.insert_value(text, statements,
                        estimate_syntax_size(text) + statements.size() * sizeof(StatementShape));
}

}  // namespace holdfast::sql

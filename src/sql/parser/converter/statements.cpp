// Dispatch on the statement type.

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "common/fiber.h"
#include "sql/parser/converter/converter.h"

namespace holdfast::sql::converter {
namespace {

// Returns the INTO clause of a SELECT, which for a set operation is that of its leftmost operand.
const IntoClause* find_into_clause(const SelectStmt* statement) {
  while (statement->op != SETOP_NONE) statement = statement->larg;
  return statement->intoClause;
}

}  // namespace

Converter::DepthGuard::DepthGuard(Converter& converter) : depth_(converter.depth_) {
  check_stack_depth();
  if (depth_ == kMaxSyntaxDepth) {
    throw SqlException(
        {.sqlstate = sqlstate::kStatementTooComplex,
         .message = "statement is nested too deeply",
         .detail = "The maximum nesting depth is " + std::to_string(kMaxSyntaxDepth) + "."});
  }
  ++depth_;
}

ast::Location Converter::convert_location(int raw_location) const {
  if (raw_location < 0 || !text_offset_) return ast::kNoLocation;
  return wrapped_script_.get_original_offset(raw_location) - *text_offset_;
}

void Converter::throw_error_at(int raw_location, SqlState sqlstate, std::string message) {
  throw SqlException(
      {.sqlstate = sqlstate, .message = std::move(message), .position = raw_location + 1});
}

// Names the statement by its leading keywords, such as "CREATE MATERIALIZED VIEW".
void Converter::reject_statement() const {
  static constexpr auto kContinuedKeywords = std::to_array<std::string_view>(
      {"access", "alter", "comment", "constraint", "create", "default", "drop", "event", "foreign",
       "materialized", "on", "or", "refresh", "replace", "security", "text"});
  std::string name;
  for (const Token& token : scan_tokens(text_)) {
    if (token.keyword.empty()) break;
    name += (name.empty() ? "" : " ") + absl::AsciiStrToUpper(token.keyword);
    if (std::ranges::count(kContinuedKeywords, token.keyword) == 0) break;
  }
  throw_unsupported(name);
}

ast::Statement Converter::convert_statement(const Node& node) {
  StatementNode converted = convert_statement_node(node);
  return {std::move(converted), parameter_count_, has_write_or_lock_};
}

Converter::StatementNode Converter::convert_statement_node(const Node& node) {
  switch (node.type) {
    case T_SelectStmt:
      select_into_target_ = find_into_clause(&cast_node<SelectStmt>(&node));
      if (select_into_target_ != nullptr) {
        return ast::DdlStatement(convert_create_table_as(*select_into_target_, node));
      }
      return convert_query(node);
    case T_InsertStmt:
    case T_UpdateStmt:
    case T_DeleteStmt:
    case T_MergeStmt:
      return convert_query(node);
    case T_CopyStmt:
      return convert_copy(cast_node<CopyStmt>(&node));
    case T_ExplainStmt:
      return convert_explain(cast_node<ExplainStmt>(&node));
    case T_ConstraintsSetStmt: {
      const auto& statement = cast_node<ConstraintsSetStmt>(&node);
      return ast::SetConstraints{convert_relation_names(statement.constraints), statement.deferred};
    }
    default:
      if (auto statement = convert_session_statement(node)) return std::move(*statement);
      if (auto statement = convert_replication_statement(node)) return std::move(*statement);
      if (auto statement = convert_routine_statement(node)) return std::move(*statement);
      if (auto statement = convert_trigger_statement(node)) return std::move(*statement);
      if (auto statement = convert_extension_statement(node)) return std::move(*statement);
      if (auto statement = convert_type_statement(node)) return std::move(*statement);
      if (auto statement = convert_schema_statement(node)) return std::move(*statement);
      if (auto statement = convert_ddl(node)) return std::move(*statement);
      if (auto statement = convert_role_statement(node)) return std::move(*statement);
      reject_statement();
  }
}

ast::Explain Converter::convert_explain(const ExplainStmt& statement) {
  ast::Explain explain{.query = convert_query(*statement.query)};
  for (const DefElem* option : get_elements<DefElem>(statement.options)) {
    const std::string name = option->defname;
    if (name == "analyze") {
      explain.is_analyze = get_option_flag(*option);
    } else if (name == "verbose") {
      explain.is_verbose = get_option_flag(*option);
    } else if (name == "costs") {
      explain.has_costs = get_option_flag(*option);
    } else if (name == "format") {
      const std::string format = absl::AsciiStrToUpper(get_option_text(*option));
      reject_feature_if(format != "TEXT", "EXPLAIN (FORMAT " + format + ")");
    } else if (name == "buffers" || name == "wal" || name == "settings" || name == "timing" ||
               name == "summary") {
      reject_feature_if(get_option_flag(*option), "EXPLAIN (" + absl::AsciiStrToUpper(name) + ")");
    } else {
      throw_error_at(option->location, sqlstate::kSyntaxError,
                     "unrecognized EXPLAIN option \"" + name + "\"");
    }
  }
  return explain;
}

}  // namespace holdfast::sql::converter

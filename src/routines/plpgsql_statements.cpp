#include <algorithm>
#include <limits>

#include "routines/conditions.h"
#include "routines/plpgsql_parser.h"
#include "sql/types/value_errors.h"

namespace holdfast::routines {
namespace {

bool is_string_literal(const EmbeddedSql& expression) {
  namespace ast = sql::ast;
  const ast::QueryPtr& query = std::get<ast::QueryPtr>(expression.syntax.node);
  const auto* select = query ? std::get_if<ast::Select>(&query->body) : nullptr;
  if (select == nullptr || select->items.size() != 1 || !select->items[0].expression) return false;
  const auto* literal = std::get_if<ast::Literal>(&select->items[0].expression->node);
  return literal != nullptr && literal->kind == ast::Literal::Kind::kString;
}

using sql::throw_formatted_error;

// Both are indexed by Diagnostic.
constexpr auto kRaiseOptionNames =
    std::to_array<std::string_view>({"errcode", "message", "detail", "hint", "column", "constraint",
                                     "datatype", "table", "schema"});
constexpr auto kDiagnosticNames = std::to_array<std::string_view>(
    {"returned_sqlstate", "message_text", "pg_exception_detail", "pg_exception_hint", "column_name",
     "constraint_name", "pg_datatype_name", "table_name", "schema_name", "pg_exception_context",
     "row_count", "pg_context", "pg_routine_oid"});

constexpr auto kSeverities =
    std::to_array<std::pair<std::string_view, std::string_view>>({{"exception", "ERROR"},
                                                                  {"warning", "WARNING"},
                                                                  {"notice", "NOTICE"},
                                                                  {"info", "INFO"},
                                                                  {"log", "LOG"},
                                                                  {"debug", "DEBUG"}});

Diagnostic read_diagnostic(TokenStream& tokens, std::span<const std::string_view> names,
                           std::string_view error_message) {
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (tokens.accept_word(names[index])) return static_cast<Diagnostic>(index);
  }
  tokens.throw_syntax_error(error_message);
}

void expect_assignment_operator(TokenStream& tokens) {
  if (!tokens.accept_word(":=")) tokens.expect_word("=");
}

}  // namespace

void PlpgsqlParser::parse_simple_statement() {
  if (tokens_.accept_word("null")) return;
  if (tokens_.accept_word("return")) return parse_return();
  if (tokens_.accept_word("raise")) return parse_raise();
  if (tokens_.accept_word("assert")) return parse_assert();
  if (tokens_.accept_word("execute")) return parse_execute();
  if (tokens_.accept_word("get")) return parse_get_diagnostics();
  if (tokens_.accept_word("open")) return parse_open();
  if (tokens_.accept_word("fetch")) return parse_fetch(/*is_move=*/false);
  if (tokens_.accept_word("move")) return parse_fetch(/*is_move=*/true);
  if (tokens_.accept_word("commit")) return parse_transaction_end(/*is_commit=*/true);
  if (tokens_.accept_word("rollback")) return parse_transaction_end(/*is_commit=*/false);
  if (tokens_.accept_word("close")) {
    statement_name_ = "CLOSE";
    emit_instruction(CloseCursor{parse_cursor()});
  } else if (tokens_.accept_word("perform")) {
    statement_name_ = "PERFORM";
    const SqlIndex query = parse_expression({";"});
    program_.statements[query].is_expression = false;
    emit_instruction(RunQuery{RunQuery::Kind::kPerform, {query}});
  } else {
    parse_sql_statement();
  }
}

bool PlpgsqlParser::is_at_assignment() {
  const std::string_view next_word = tokens_.peek_word(1);
  return tokens_.is_at_identifier() &&
         (next_word == ":=" || next_word == "=" || next_word == "[" || next_word == ".");
}

void PlpgsqlParser::parse_assignment() {
  statement_name_ = "assignment";
  Target target = parse_target();
  expect_assignment_operator(tokens_);
  const SqlIndex value = parse_expression({";"});
  emit_instruction(Assign{std::move(target), value, is_string_literal(program_.statements[value])});
}

void PlpgsqlParser::parse_sql_statement() {
  statement_name_ = "SQL statement";
  RunQuery run;
  std::string text;
  do {
    text += tokens_.read_text_until({";", "into"});
    tokens_.set_position(tokens_.get_position() - 1);
    const bool precedes_table = tokens_.is_at_any({"insert", "merge"});
    tokens_.set_position(tokens_.get_position() + 1);
    if (!tokens_.accept_word("into")) break;
    text += precedes_table ? " INTO " : " ";
    if (!precedes_table) parse_into(run);
  } while (tokens_.peek_word() != ";");
  run.query = {add_statement(text)};
  emit_instruction(std::move(run));
}

void PlpgsqlParser::parse_into(RunQuery& run) {
  if (!run.targets.empty()) tokens_.throw_syntax_error("INTO specified more than once");
  run.is_strict = tokens_.accept_word("strict");
  run.targets = parse_targets();
}

void PlpgsqlParser::parse_execute() {
  statement_name_ = "EXECUTE";
  RunQuery run{.query = {.sql = parse_expression({"into", "using", ";"}), .is_dynamic = true}};
  if (tokens_.accept_word("into")) parse_into(run);
  run.query.arguments = parse_using("into");
  if (tokens_.accept_word("into")) parse_into(run);
  emit_instruction(std::move(run));
}

std::vector<SqlIndex> PlpgsqlParser::parse_using(std::string_view terminator) {
  std::vector<SqlIndex> arguments;
  while (tokens_.accept_word(arguments.empty() ? "using" : ","))
    arguments.push_back(parse_expression({",", ";", terminator}));
  return arguments;
}

Query PlpgsqlParser::parse_query(std::string_view terminator) {
  if (!tokens_.accept_word("execute"))
    return {add_statement(tokens_.read_text_until({terminator}))};
  return {.sql = parse_expression({"using", terminator}),
          .is_dynamic = true,
          .arguments = parse_using(terminator)};
}

void PlpgsqlParser::parse_return() {
  statement_name_ = "RETURN";
  // A variable can have either name.
  if (tokens_.peek_word(1) != ";" && tokens_.accept_word("query")) {
    statement_name_ = "RETURN QUERY";
  } else if ((routine_.returns_set || tokens_.peek_word(1) != ";") && tokens_.accept_word("next")) {
    statement_name_ = "RETURN NEXT";
  }
  Return result{.is_next = statement_name_ != "RETURN"};
  if (result.is_next && !routine_.returns_set) {
    throw_formatted_error(sqlstate::kDatatypeMismatch, "cannot use {} in a non-SETOF function",
                          statement_name_);
  }
  if (statement_name_ == "RETURN QUERY") {
    emit_instruction(RunQuery{RunQuery::Kind::kReturnRows, parse_query(";")});
    return;
  }
  const bool is_procedure = routine_.kind == sql::RoutineKind::kProcedure;
  std::string_view valueless_routine;
  if (routine_.has_output_parameter()) valueless_routine = "function with OUT parameters";
  if (routine_.result_type == sql::TypeId::kVoid) valueless_routine = "function returning void";
  if (routine_.returns_set && !result.is_next) valueless_routine = "function returning set";
  if (is_procedure) valueless_routine = "a procedure";
  if (routine_.result_type == sql::TypeId::kEventTrigger) valueless_routine = "an event trigger";
  if (valueless_routine.empty()) {
    result.value = parse_expression({";"});
  } else if (tokens_.peek_word() != ";") {
    throw_formatted_error(is_procedure ? sqlstate::kSyntaxError : sqlstate::kDatatypeMismatch,
                          "{} cannot have a parameter in {}", statement_name_, valueless_routine);
  }
  emit_instruction(result);
}

void PlpgsqlParser::parse_raise() {
  statement_name_ = "RAISE";
  if (tokens_.peek_word() == ";") {
    emit_instruction(RaiseAgain{handled_block_});
    return;
  }
  Raise raise;
  for (const auto& [keyword, severity] : kSeverities) {
    if (!tokens_.accept_word(keyword)) continue;
    raise.severity = severity;
    break;
  }
  if (tokens_.is_at_string()) {
    raise.format = tokens_.read_string();
    while (tokens_.accept_word(","))
      raise.arguments.push_back(parse_expression({",", ";", "using"}));
    const std::size_t count = split_raise_format(*raise.format).size() - 1;
    if (count != raise.arguments.size()) {
      throw_formatted_error(sqlstate::kSyntaxError, "too {} parameters specified for RAISE",
                            count < raise.arguments.size() ? "many" : "few");
    }
  } else if (tokens_.accept_word("sqlstate")) {
    raise.condition = tokens_.read_string();
    if (!is_sqlstate(raise.condition)) tokens_.throw_syntax_error("invalid SQLSTATE code");
  } else if (tokens_.peek_word() != "using") {
    raise.condition = tokens_.read_identifier();
    get_condition_codes(raise.condition);
  }
  parse_raise_options(raise);
  emit_instruction(std::move(raise));
}

void PlpgsqlParser::parse_raise_options(Raise& raise) {
  while (tokens_.accept_word(raise.options.empty() ? "using" : ",")) {
    const Diagnostic item =
        read_diagnostic(tokens_, kRaiseOptionNames, "unrecognized RAISE statement option");
    expect_assignment_operator(tokens_);
    raise.options.emplace_back(item, parse_expression({",", ";"}));
  }
}

void PlpgsqlParser::parse_assert() {
  statement_name_ = "ASSERT";
  const InstructionIndex test =
      emit_instruction(Jump{.condition = parse_expression({",", ";"}), .is_assertion = true});
  const std::string_view text = tokens_.accept_word(",") ? tokens_.read_text_until({";"}) : "NULL";
  const SqlIndex message =
      add_expression(fmt::format("coalesce(({})::text, 'assertion failed')", text));
  emit_instruction(
      Raise{.condition = "assert_failure", .options = {{Diagnostic::kMessage, message}}});
  resolve_jump(test);
}

void PlpgsqlParser::parse_get_diagnostics() {
  const bool is_stacked = !tokens_.accept_word("current") && tokens_.accept_word("stacked");
  statement_name_ = is_stacked ? "GET STACKED DIAGNOSTICS" : "GET DIAGNOSTICS";
  tokens_.expect_word("diagnostics");
  do {
    Target target = parse_target();
    expect_assignment_operator(tokens_);
    const Diagnostic item =
        read_diagnostic(tokens_, kDiagnosticNames, "unrecognized GET DIAGNOSTICS item");
    if (item != Diagnostic::kContext && is_stacked != (item <= Diagnostic::kExceptionContext)) {
      throw_formatted_error(sqlstate::kSyntaxError, "diagnostics item {} is not allowed in {}",
                            kDiagnosticNames[to_integer(item)], statement_name_);
    }
    emit_instruction(GetDiagnostic{std::move(target), item, handled_block_});
  } while (tokens_.accept_word(","));
}

bool PlpgsqlParser::is_at_bound_cursor() {
  if (!tokens_.is_at_identifier()) return false;
  const std::size_t position = tokens_.get_position();
  const auto match = program_.find_variable(scope_, tokens_.read_dotted_name());
  tokens_.set_position(position);
  return match && program_.variables[match->variable].cursor_query;
}

VariableIndex PlpgsqlParser::parse_cursor() {
  const std::vector<std::string> names = tokens_.read_dotted_name();
  const auto match = program_.find_variable(scope_, names);
  if (match && match->name_count == names.size()) return match->variable;
  throw_formatted_error(sqlstate::kSyntaxError, "\"{}\" is not a known variable", names.back());
}

Query PlpgsqlParser::parse_cursor_arguments(VariableIndex cursor) {
  const VariableDeclaration& declaration = program_.variables[cursor];
  std::vector<VariableIndex> unassigned = declaration.cursor_parameters;
  if (tokens_.accept_word("(")) {
    do {
      auto parameter = unassigned.begin();
      if (tokens_.peek_word(1) == ":=" || tokens_.peek_word(1) == "=>") {
        parameter = std::ranges::find(
            unassigned, tokens_.read_identifier(),
            [&](VariableIndex variable) { return program_.variables[variable].name; });
        tokens_.expect_word(tokens_.peek_word());
      }
      if (parameter == unassigned.end()) {
        throw_formatted_error(sqlstate::kSyntaxError,
                              "cursor \"{}\" has no parameter for an argument", declaration.name);
      }
      emit_instruction(Assign{{*parameter}, parse_expression({",", ")"})});
      unassigned.erase(parameter);
    } while (tokens_.accept_word(","));
    tokens_.expect_word(")");
  }
  if (unassigned.empty()) return *declaration.cursor_query;
  throw_formatted_error(sqlstate::kSyntaxError, "not enough arguments for cursor \"{}\"",
                        declaration.name);
}

void PlpgsqlParser::parse_open() {
  statement_name_ = "OPEN";
  const VariableIndex cursor = parse_cursor();
  if (program_.variables[cursor].cursor_query) {
    emit_instruction(OpenCursor{cursor, parse_cursor_arguments(cursor)});
    return;
  }
  if (tokens_.accept_word("no") || tokens_.peek_word() == "scroll") tokens_.expect_word("scroll");
  tokens_.expect_word("for");
  emit_instruction(OpenCursor{cursor, parse_query(";")});
}

void PlpgsqlParser::parse_fetch(bool is_move) {
  statement_name_ = is_move ? "MOVE" : "FETCH";
  Fetch fetch;
  if (tokens_.peek_word(1) != "into" && tokens_.peek_word(1) != ";") {
    parse_fetch_direction(fetch, is_move);
    if (!tokens_.accept_word("in")) tokens_.expect_word("from");
  }
  fetch.cursor = parse_cursor();
  if (!is_move) {
    tokens_.expect_word("into");
    fetch.targets = parse_targets();
  }
  emit_instruction(std::move(fetch));
}

void PlpgsqlParser::parse_fetch_direction(Fetch& fetch, bool is_move) {
  using enum Fetch::Direction;
  if (tokens_.accept_word("next")) return;
  if (tokens_.accept_word("prior")) {
    fetch.direction = kBackward;
  } else if (tokens_.is_at_any({"first", "last"})) {
    fetch.direction = kAbsolute;
    fetch.count = std::int64_t{tokens_.read_identifier() == "first" ? 1 : -1};
  } else if (tokens_.is_at_any({"absolute", "relative"})) {
    fetch.direction = tokens_.read_identifier() == "absolute" ? kAbsolute : kRelative;
    fetch.count = parse_expression({"from", "in"});
  } else {
    if (!tokens_.accept_word("forward") && tokens_.accept_word("backward"))
      fetch.direction = kBackward;
    if (tokens_.is_at_any({"from", "in"})) return;
    if (!is_move)
      throw_sql_error(sqlstate::kFeatureNotSupported,
                      "FETCH statement cannot return multiple rows");
    fetch.count = std::int64_t{std::numeric_limits<std::int32_t>::max()};
    if (!tokens_.accept_word("all")) fetch.count = parse_expression({"from", "in"});
  }
}

void PlpgsqlParser::parse_transaction_end(bool is_commit) {
  statement_name_ = is_commit ? "COMMIT" : "ROLLBACK";
  EndTransaction end{is_commit};
  if (tokens_.accept_word("and")) {
    end.is_chained = !tokens_.accept_word("no");
    tokens_.expect_word("chain");
  }
  emit_instruction(end);
}

}  // namespace holdfast::routines

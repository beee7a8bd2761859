#include <absl/strings/str_join.h>

#include <algorithm>

#include "common/fiber.h"
#include "common/scoped_assignment.h"
#include "routines/conditions.h"
#include "routines/plpgsql_parser.h"
#include "sql/parser/parser.h"
#include "sql/types/value_errors.h"

namespace holdfast::routines {

using sql::throw_formatted_error;
using enum sql::TypeId;

void PlpgsqlParser::parse_body() try {
  declare_implicit_variables();
  parse_options();
  parse_block(parse_label());
  tokens_.accept_word(";");
  if (!tokens_.is_at_end()) tokens_.throw_syntax_error();
  statement_name_ = {};
  if (routine_.returns_set || routine_.result_type == kVoid ||
      routine_.result_type == kEventTrigger || routine_.has_output_parameter()) {
    emit_instruction(Return{});
    return;
  }
  emit_instruction(Raise{
      .condition = "function_executed_no_return_statement",
      .format = fmt::format("control reached end of {} without RETURN",
                            routine_.result_type == kTrigger ? "trigger procedure" : "function")});
} catch (SqlException& exception) {
  exception.get_error().context =
      fmt::format("compilation of PL/pgSQL function \"{}\" near line {}", routine_.name,
                  tokens_.get_line_number());
  throw;
}

void PlpgsqlParser::parse_options() {
  while (tokens_.accept_word("#")) {
    if (tokens_.is_at_any({"print_strict_params", "option"}))
      throw_unsupported(fmt::format("#{}", tokens_.peek_word()));
    tokens_.expect_word("variable_conflict");
    if (tokens_.accept_word("use_variable")) {
      program_.conflict_rule = sql::NameConflictRule::kUseVariable;
    } else if (tokens_.accept_word("use_column")) {
      program_.conflict_rule = sql::NameConflictRule::kUseColumn;
    } else {
      tokens_.expect_word("error");
      program_.conflict_rule = sql::NameConflictRule::kError;
    }
  }
}

void PlpgsqlParser::declare_implicit_variables() {
  if (routine_.result_type == kTrigger) {
    for (const char* name : {"new", "old"}) declare_variable({name, ParameterType{}});
    declare_variable({"tg_name", kName});
    for (const char* name : {"tg_when", "tg_level", "tg_op"}) declare_variable({name, kText});
    declare_variable({"tg_relid", kOid});
    add_name("tg_relname", declare_variable({"tg_table_name", kName}));
    declare_variable({"tg_table_schema", kName});
    declare_variable({"tg_nargs", kInt4});
    declare_variable({"tg_argv", kTextArray});
  } else if (routine_.result_type == kEventTrigger) {
    for (const char* name : {"tg_event", "tg_tag"}) declare_variable({name, kText});
  } else {
    declare_variable({"$0", ParameterType{}});
  }
  program_.found_variable = declare_variable({"found", kBool});
}

std::string PlpgsqlParser::parse_label() {
  if (!tokens_.accept_word("<<")) return {};
  std::string label = tokens_.read_identifier();
  tokens_.expect_word(">>");
  return label;
}

void PlpgsqlParser::parse_end_label(const std::string& label) {
  if (!tokens_.is_at_identifier()) return;
  const std::string end_label = tokens_.read_identifier();
  if (label.empty())
    throw_formatted_error(sqlstate::kSyntaxError, "end label \"{}\" specified for unlabeled block",
                          end_label);
  if (end_label == label) return;
  throw_formatted_error(sqlstate::kSyntaxError, R"(end label "{}" differs from block's label "{}")",
                        end_label, label);
}

void PlpgsqlParser::parse_block(const std::string& label) {
  const ScopedAssignment restore_scope(scope_, scope_);
  add_name(label);
  if (tokens_.accept_word("declare")) {
    while (tokens_.peek_word() != "begin") {
      if (!tokens_.accept_word("declare")) parse_declaration();
    }
  }
  tokens_.expect_word("begin");
  // An EXCEPTION clause replaces this instruction.
  const InstructionIndex entry = emit_instruction(Jump{get_next_index() + 1});
  constructs_.push_back({label});
  parse_statements();
  if (tokens_.accept_word("exception")) parse_handlers(entry);
  tokens_.expect_word("end");
  parse_end_label(label);
  for (const InstructionIndex jump : constructs_.back().exit_jumps) resolve_jump(jump);
  constructs_.pop_back();
}

void PlpgsqlParser::parse_handlers(InstructionIndex entry) {
  for (Instruction& instruction : std::span(program_.instructions).subspan(entry + 1))
    ++instruction.block_depth;
  EnterBlock enter{.block = program_.block_count++,
                   .sqlstate_variable =
                       declare_variable({.name = "sqlstate", .type = kText, .is_constant = true}),
                   .message_variable =
                       declare_variable({.name = "sqlerrm", .type = kText, .is_constant = true})};
  const ScopedAssignment restore_block(handled_block_, std::optional(enter.block));
  do {
    constructs_.back().exit_jumps.push_back(emit_instruction(Jump{}));
    enter.handlers.push_back(parse_conditions());
    parse_statements();
  } while (tokens_.peek_word() == "when");
  program_.instructions[entry].operation = std::move(enter);
}

Handler PlpgsqlParser::parse_conditions() {
  Handler handler{.destination = get_next_index()};
  tokens_.expect_word("when");
  do {
    if (tokens_.accept_word("others")) {
      handler.sqlstates.emplace_back();
    } else if (tokens_.accept_word("sqlstate")) {
      if (!is_sqlstate(handler.sqlstates.emplace_back(tokens_.read_string())))
        tokens_.throw_syntax_error("invalid SQLSTATE code");
    } else {
      for (const std::string_view code : get_condition_codes(tokens_.read_identifier()))
        handler.sqlstates.emplace_back(code);
    }
  } while (tokens_.accept_word("or"));
  tokens_.expect_word("then");
  return handler;
}

void PlpgsqlParser::parse_declaration() {
  check_interrupts_();
  line_number_ = tokens_.get_line_number();
  statement_name_ = "DECLARE";
  VariableDeclaration declaration{tokens_.read_identifier()};
  for (NameIndex index = scope_; program_.names[index].variable;
       index = program_.names[index].parent) {
    if (program_.names[index].name != declaration.name) continue;
    throw_formatted_error(sqlstate::kSyntaxError, "duplicate declaration at or near \"{}\"",
                          declaration.name);
  }
  if (tokens_.is_at_any({"cursor", "scroll", "no"}))
    return parse_cursor_declaration(declaration.name);
  if (tokens_.accept_word("alias")) {
    tokens_.expect_word("for");
    const std::vector<std::string> names = tokens_.read_dotted_name();
    const auto match = program_.find_variable(scope_, names);
    if (!match || match->name_count != names.size()) {
      throw_formatted_error(sqlstate::kUndefinedObject, "variable \"{}\" does not exist",
                            absl::StrJoin(names, "."));
    }
    tokens_.expect_word(";");
    return add_name(declaration.name, match->variable);
  }
  declaration.is_constant = tokens_.accept_word("constant");
  declaration.type = parse_type({"collate", "not", "default", ":=", "=", ";"});
  if (tokens_.accept_word("collate")) throw_unsupported("COLLATE in the declaration of a variable");
  declaration.is_not_null = tokens_.accept_word("not");
  if (declaration.is_not_null) tokens_.expect_word("null");
  std::optional<SqlIndex> value;
  if (tokens_.accept_word("default") || tokens_.accept_word(":=") || tokens_.accept_word("=")) {
    value = parse_expression({";"});
  } else if (declaration.is_not_null) {
    throw_formatted_error(sqlstate::kNullValueNotAllowed,
                          "variable \"{}\" must have a default value, since it's declared NOT NULL",
                          declaration.name);
  }
  tokens_.expect_word(";");
  const VariableIndex variable = declare_variable(std::move(declaration));
  emit_instruction(Assign{{variable}, value});
}

void PlpgsqlParser::parse_cursor_declaration(const std::string& name) {
  if (tokens_.accept_word("no") || tokens_.peek_word() == "scroll") tokens_.expect_word("scroll");
  tokens_.expect_word("cursor");
  VariableDeclaration declaration{name, kRefcursor};
  const NameIndex outer_scope = scope_;
  add_name(name);
  if (tokens_.accept_word("(")) {
    do {
      declaration.cursor_parameters.push_back(
          declare_variable({tokens_.read_identifier(), parse_type({",", ")"})}));
    } while (tokens_.accept_word(","));
    tokens_.expect_word(")");
  }
  if (!tokens_.accept_word("is")) tokens_.expect_word("for");
  declaration.cursor_query = Query{add_statement(tokens_.read_text_until({";"}))};
  tokens_.expect_word(";");
  scope_ = outer_scope;
  emit_instruction(Assign{{declare_variable(std::move(declaration))}});
}

decltype(VariableDeclaration::type) PlpgsqlParser::parse_type(Words terminators) {
  const std::size_t start = tokens_.get_position();
  TypeReference reference{.names = tokens_.read_dotted_name(), .scope = scope_};
  if (tokens_.accept_word("%")) {
    reference.is_row = tokens_.accept_word("rowtype");
    if (!reference.is_row) tokens_.expect_word("type");
    reference.is_array = tokens_.accept_word("array");
    for (; tokens_.accept_word("["); reference.is_array = true) tokens_.expect_word("]");
    return reference;
  }
  tokens_.set_position(start);
  const SqlIndex index =
      add_expression(fmt::format("CAST(NULL AS {})", tokens_.read_text_until(terminators)));
  const EmbeddedSql cast = std::move(program_.statements[index]);
  program_.statements.pop_back();
  if (cast.refusal) throw SqlException(*cast.refusal);
  const auto& select =
      std::get<sql::ast::Select>(std::get<sql::ast::QueryPtr>(cast.syntax.node)->body);
  sql::ast::TypeName type = std::get<sql::ast::Cast>(select.items[0].expression->node).type;
  type.location = sql::ast::kNoLocation;
  return type;
}

void PlpgsqlParser::add_name(std::string name, std::optional<VariableIndex> variable) {
  program_.names.push_back({std::move(name), variable, scope_});
  scope_ = static_cast<NameIndex>(program_.names.size() - 1);
}

VariableIndex PlpgsqlParser::declare_variable(VariableDeclaration declaration) {
  const auto variable = static_cast<VariableIndex>(program_.variables.size());
  add_name(declaration.name, variable);
  program_.variables.push_back(std::move(declaration));
  return variable;
}

InstructionIndex PlpgsqlParser::emit_instruction(Operation operation) {
  program_.instructions.push_back({.operation = std::move(operation),
                                   .line_number = line_number_,
                                   .statement_name = statement_name_});
  return get_next_index() - 1;
}

void PlpgsqlParser::resolve_jump(InstructionIndex jump) {
  std::get<Jump>(program_.instructions[jump].operation).destination = get_next_index();
}

SqlIndex PlpgsqlParser::add_statement(std::string_view text) {
  try {
    // The text has a token, and no semicolon.
    program_.statements.push_back(std::move(parse_embedded_sql(text, scope_).front()));
  } catch (const SqlException& exception) {
    // PostgreSQL checks only the grammar of a statement before it runs.
    if (exception.get_error().sqlstate != sqlstate::kFeatureNotSupported) throw;
    program_.statements.push_back({.text = std::string(text), .refusal = exception.get_error()});
  }
  return static_cast<SqlIndex>(program_.statements.size() - 1);
}

SqlIndex PlpgsqlParser::add_expression(std::string_view text) {
  const SqlIndex index = add_statement(fmt::format("SELECT {}", text));
  EmbeddedSql& expression = program_.statements[index];
  if (!std::holds_alternative<sql::ast::QueryPtr>(expression.syntax.node))
    tokens_.throw_syntax_error("INTO in an expression");
  expression.is_expression = true;
  return index;
}

Target PlpgsqlParser::parse_target() {
  const std::vector<std::string> names = tokens_.read_dotted_name();
  const auto match = program_.find_variable(scope_, names);
  if (!match)
    throw_formatted_error(sqlstate::kSyntaxError, "\"{}\" is not a known variable",
                          absl::StrJoin(names, "."));
  if (const VariableDeclaration& variable = program_.variables[match->variable];
      variable.is_constant) {
    throw_formatted_error(sqlstate::kErrorInAssignment, "variable \"{}\" is declared CONSTANT",
                          variable.name);
  }
  Target target{match->variable};
  for (const std::string& field : std::span(names).subspan(match->name_count))
    target.path.emplace_back(field);
  while (tokens_.accept_word("[")) {
    target.path.emplace_back(parse_expression({"]", ":"}));
    if (!tokens_.accept_word("]")) throw_unsupported("assignment to a slice of an array");
    while (tokens_.accept_word(".")) target.path.emplace_back(tokens_.read_identifier());
  }
  return target;
}

std::vector<Target> PlpgsqlParser::parse_targets() {
  std::vector<Target> targets = {parse_target()};
  while (tokens_.accept_word(",")) targets.push_back(parse_target());
  return targets;
}

}  // namespace holdfast::routines

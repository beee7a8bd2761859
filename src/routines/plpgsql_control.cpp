#include <algorithm>

#include "common/fiber.h"
#include "common/scoped_assignment.h"
#include "routines/plpgsql_parser.h"
#include "sql/types/value_errors.h"

namespace holdfast::routines {

using sql::throw_formatted_error;

void PlpgsqlParser::parse_statements() {
  while (!tokens_.is_at_any({"end", "else", "elsif", "elseif", "when", "exception"}) ||
         is_at_assignment()) {
    parse_statement();
    tokens_.expect_word(";");
  }
}

void PlpgsqlParser::parse_statement() {
  check_stack_depth();
  check_interrupts_();
  const std::string label = parse_label();
  line_number_ = tokens_.get_line_number();
  if (tokens_.is_at_any({"declare", "begin"})) return parse_block(label);
  if (tokens_.peek_word() == "loop") return parse_loop_body({label, get_next_index()});
  if (tokens_.accept_word("while")) return parse_while(label);
  if (tokens_.accept_word("for")) return parse_for(label);
  if (tokens_.accept_word("foreach")) return parse_foreach(label);
  if (!label.empty()) tokens_.throw_syntax_error();
  if (is_at_assignment()) return parse_assignment();
  if (tokens_.accept_word("if")) return parse_if();
  if (tokens_.accept_word("case")) return parse_case();
  if (tokens_.accept_word("exit")) return parse_exit(/*is_continue=*/false);
  if (tokens_.accept_word("continue")) return parse_exit(/*is_continue=*/true);
  parse_simple_statement();
}

void PlpgsqlParser::parse_if() {
  const std::uint32_t line_number = line_number_;
  std::vector<InstructionIndex> end_jumps;
  do {
    line_number_ = line_number;
    statement_name_ = "IF";
    const InstructionIndex test =
        emit_instruction(Jump{.condition = parse_expression({"then"}), .is_negated = true});
    tokens_.expect_word("then");
    parse_statements();
    if (tokens_.peek_word() != "end") end_jumps.push_back(emit_instruction(Jump{}));
    resolve_jump(test);
  } while (tokens_.accept_word("elsif") || tokens_.accept_word("elseif"));
  if (tokens_.accept_word("else")) parse_statements();
  tokens_.expect_word("end");
  tokens_.expect_word("if");
  for (const InstructionIndex jump : end_jumps) resolve_jump(jump);
}

void PlpgsqlParser::parse_case() {
  constexpr std::string_view kOperandName = "CASE operand";
  const ScopedAssignment restore_scope(scope_, scope_);
  const auto emit_case_instruction = [this, line_number = line_number_](Operation operation) {
    line_number_ = line_number;
    statement_name_ = "CASE";
    return emit_instruction(std::move(operation));
  };
  const bool has_operand = tokens_.peek_word() != "when";
  if (has_operand) {
    const SqlIndex operand = parse_expression({"when"});
    emit_case_instruction(Assign{{declare_variable({std::string(kOperandName)})}, operand});
  }
  std::vector<InstructionIndex> end_jumps;
  while (tokens_.accept_word("when")) {
    std::string condition(tokens_.read_text_until({"then"}));
    if (has_operand) condition = fmt::format("\"{}\" IN ({})", kOperandName, condition);
    const InstructionIndex test =
        emit_case_instruction(Jump{.condition = add_expression(condition), .is_negated = true});
    tokens_.expect_word("then");
    parse_statements();
    end_jumps.push_back(emit_instruction(Jump{}));
    resolve_jump(test);
  }
  if (tokens_.accept_word("else")) {
    parse_statements();
  } else {
    emit_case_instruction(
        Raise{.condition = "case_not_found",
              .format = "case not found",
              .options = {
                  {Diagnostic::kHint, add_expression("'CASE statement is missing ELSE part.'")}}});
  }
  tokens_.expect_word("end");
  tokens_.expect_word("case");
  for (const InstructionIndex jump : end_jumps) resolve_jump(jump);
}

void PlpgsqlParser::parse_exit(bool is_continue) {
  statement_name_ = is_continue ? "CONTINUE" : "EXIT";
  const std::string label = tokens_.is_at_any({"when", ";"}) ? "" : tokens_.read_identifier();
  const auto construct =
      std::find_if(constructs_.rbegin(), constructs_.rend(), [&](const Construct& candidate) {
        return label.empty() ? candidate.loop_start.has_value() : candidate.label == label;
      });
  if (construct == constructs_.rend()) {
    if (label.empty()) {
      throw_formatted_error(sqlstate::kSyntaxError, "{} cannot be used outside a loop{}",
                            statement_name_, is_continue ? "" : ", unless it has a label");
    }
    throw_formatted_error(
        sqlstate::kSyntaxError,
        "there is no label \"{}\" attached to any block or loop enclosing this statement", label);
  }
  if (is_continue && !construct->loop_start) {
    throw_formatted_error(sqlstate::kSyntaxError, "block label \"{}\" cannot be used in CONTINUE",
                          label);
  }
  Jump jump{construct->loop_start.value_or(0)};
  for (auto inner = constructs_.rbegin(); inner != construct; ++inner) {
    if (inner->loop) jump.ended_loops.push_back(*inner->loop);
  }
  if (tokens_.accept_word("when")) jump.condition = parse_expression({";"});
  const InstructionIndex index = emit_instruction(jump);
  if (!is_continue) construct->exit_jumps.push_back(index);
}

void PlpgsqlParser::parse_while(const std::string& label) {
  statement_name_ = "WHILE";
  const InstructionIndex test =
      emit_instruction(Jump{.condition = parse_expression({"loop"}), .is_negated = true});
  parse_loop_body({label, test, {test}});
}

void PlpgsqlParser::parse_for(const std::string& label) {
  const ScopedAssignment restore_scope(scope_, scope_);
  const LoopIndex loop = program_.loop_count++;
  // What follows IN decides whether the loop declares its variable.
  const std::size_t target_position = tokens_.get_position();
  tokens_.read_text_until({"in"});
  tokens_.expect_word("in");
  const std::size_t source_position = tokens_.get_position();
  tokens_.read_text_until({"..", "loop"});
  const bool has_bounds = tokens_.peek_word() == "..";
  tokens_.set_position(source_position);

  std::optional<sql::TypeId> declared_type;
  if (has_bounds) {
    parse_integer_bounds(loop);
    declared_type = sql::TypeId::kInt4;
  } else if (is_at_bound_cursor()) {
    statement_name_ = "FOR over cursor";
    emit_instruction(StartRowLoop{loop, parse_cursor_arguments(parse_cursor())});
    declared_type = sql::TypeId::kRecord;
  } else {
    statement_name_ =
        tokens_.peek_word() == "execute" ? "FOR over EXECUTE statement" : "FOR over SELECT rows";
    emit_instruction(StartRowLoop{loop, parse_query("loop")});
  }

  const std::size_t body_position = tokens_.get_position();
  tokens_.set_position(target_position);
  add_name(label);
  Iterate iterate{
      loop, declared_type
                ? std::vector{Target{declare_variable({tokens_.read_identifier(), *declared_type})}}
                : parse_targets()};
  tokens_.expect_word("in");
  tokens_.set_position(body_position);
  parse_iterations(label, std::move(iterate));
}

void PlpgsqlParser::parse_integer_bounds(LoopIndex loop) {
  statement_name_ = "FOR with integer loop variable";
  StartIntegerLoop start{.loop = loop, .is_reverse = tokens_.accept_word("reverse")};
  start.first = parse_expression({".."});
  tokens_.expect_word("..");
  start.last = parse_expression({"by", "loop"});
  if (tokens_.accept_word("by")) start.step = parse_expression({"loop"});
  emit_instruction(start);
}

void PlpgsqlParser::parse_foreach(const std::string& label) {
  statement_name_ = "FOREACH over array";
  Iterate iterate{program_.loop_count++, parse_targets()};
  StartArrayLoop start{iterate.loop};
  if (tokens_.accept_word("slice") && !tokens_.accept_word("0")) {
    if (!tokens_.accept_word("1")) throw_unsupported("a SLICE of more than one dimension");
    start.slice_dimension_count = 1;
  }
  tokens_.expect_word("in");
  tokens_.expect_word("array");
  start.array = parse_expression({"loop"});
  emit_instruction(start);
  parse_iterations(label, std::move(iterate));
}

void PlpgsqlParser::parse_iterations(const std::string& label, Iterate iterate) {
  const LoopIndex loop = iterate.loop;
  const InstructionIndex start = emit_instruction(std::move(iterate));
  parse_loop_body({.label = label, .loop_start = start, .loop = loop});
  const InstructionIndex end = emit_instruction(EndLoop{loop});
  std::get<Iterate>(program_.instructions[start].operation).destination = end;
}

void PlpgsqlParser::parse_loop_body(Construct loop) {
  tokens_.expect_word("loop");
  constructs_.push_back(std::move(loop));
  parse_statements();
  tokens_.expect_word("end");
  tokens_.expect_word("loop");
  parse_end_label(constructs_.back().label);
  statement_name_ = "LOOP";
  emit_instruction(Jump{*constructs_.back().loop_start});
  for (const InstructionIndex jump : constructs_.back().exit_jumps) resolve_jump(jump);
  constructs_.pop_back();
}

}  // namespace holdfast::routines

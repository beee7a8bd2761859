#pragma once

#include "routines/program_parser.h"
#include "routines/token_stream.h"

namespace holdfast::routines {

// Translates PL/pgSQL to instructions by recursive descent. The SQL parser gets the embedded
// expressions and statements. A function named after a statement starts after its first keyword and
// leaves its semicolon.
class PlpgsqlParser {
 public:
  // `program` has the parameters of `routine`.
  PlpgsqlParser(const sql::RoutineDefinition& routine, Program& program,
                absl::FunctionRef<void()> check_interrupts)
      : routine_(routine),
        program_(program),
        check_interrupts_(check_interrupts),
        tokens_(routine.body),
        scope_(static_cast<NameIndex>(program.names.size() - 1)) {}

  void parse_body();

 private:
  // A block or a loop that EXIT can leave.
  struct Construct {
    std::string label;
    std::optional<InstructionIndex> loop_start;
    std::vector<InstructionIndex> exit_jumps;
    std::optional<LoopIndex> loop;  // Of FOR and FOREACH.
  };

  // plpgsql_blocks.cpp: blocks, declarations, and what all statements use.
  void parse_options();
  void declare_implicit_variables();
  std::string parse_label();
  void parse_end_label(const std::string& label);
  void parse_block(const std::string& label);
  void parse_handlers(InstructionIndex entry);
  Handler parse_conditions();
  void parse_declaration();
  void parse_cursor_declaration(const std::string& name);
  decltype(VariableDeclaration::type) parse_type(Words terminators);
  void add_name(std::string name, std::optional<VariableIndex> variable = {});
  VariableIndex declare_variable(VariableDeclaration declaration);
  InstructionIndex emit_instruction(Operation operation);
  [[nodiscard]] InstructionIndex get_next_index() const {
    return static_cast<InstructionIndex>(program_.instructions.size());
  }
  // Makes the next instruction the destination of `jump`.
  void resolve_jump(InstructionIndex jump);
  SqlIndex add_statement(std::string_view text);
  SqlIndex add_expression(std::string_view text);
  SqlIndex parse_expression(Words terminators) {
    return add_expression(tokens_.read_text_until(terminators));
  }
  Target parse_target();
  std::vector<Target> parse_targets();

  // plpgsql_control.cpp: conditions and loops.
  void parse_statements();
  void parse_statement();
  void parse_if();
  void parse_case();
  void parse_exit(bool is_continue);
  void parse_while(const std::string& label);
  void parse_for(const std::string& label);
  void parse_integer_bounds(LoopIndex loop);
  void parse_foreach(const std::string& label);
  void parse_iterations(const std::string& label, Iterate iterate);
  void parse_loop_body(Construct loop);

  // plpgsql_statements.cpp: all other statements.
  void parse_simple_statement();
  [[nodiscard]] bool is_at_assignment();
  void parse_assignment();
  void parse_sql_statement();
  void parse_into(RunQuery& run);
  void parse_execute();
  std::vector<SqlIndex> parse_using(std::string_view terminator);
  Query parse_query(std::string_view terminator);
  void parse_return();
  void parse_raise();
  void parse_raise_options(Raise& raise);
  void parse_assert();
  void parse_get_diagnostics();
  [[nodiscard]] bool is_at_bound_cursor();
  VariableIndex parse_cursor();
  Query parse_cursor_arguments(VariableIndex cursor);
  void parse_open();
  void parse_fetch(bool is_move);
  void parse_fetch_direction(Fetch& fetch, bool is_move);
  void parse_transaction_end(bool is_commit);

  const sql::RoutineDefinition& routine_;
  Program& program_;
  absl::FunctionRef<void()> check_interrupts_;
  TokenStream tokens_;
  NameIndex scope_;
  std::vector<Construct> constructs_;        // The innermost is last.
  std::optional<BlockIndex> handled_block_;  // That of the innermost handler.
  // These two describe the statement that is being parsed.
  std::uint32_t line_number_ = 0;
  std::string_view statement_name_;
};

}  // namespace holdfast::routines

#include "routines/program_parser.h"

#include <fmt/format.h>

#include "routines/plpgsql_parser.h"
#include "sql/parser/parser.h"

namespace holdfast::routines {
namespace {

void check_text_size(std::string_view text) {
  if (text.size() <= kMaxBodySize) return;
  throw_sql_error(sqlstate::kProgramLimitExceeded,
                  fmt::format("procedural code of {} bytes exceeds the maximum of {} bytes",
                              text.size(), kMaxBodySize));
}

// Returns a program whose last name has the parameters of `routine` in scope.
Program declare_parameters(const sql::RoutineDefinition& routine) {
  Program program{.names = {{.name = routine.name}}};
  std::size_t number = 0;
  for (const sql::RoutineParameter& parameter : routine.parameters) {
    const auto variable = static_cast<VariableIndex>(program.variables.size());
    program.variables.push_back({parameter.name, ParameterType{variable}});
    if (routine.language == sql::RoutineLanguage::kSql && !sql::is_input_mode(parameter.mode))
      continue;
    for (const std::string& name : {fmt::format("${}", ++number), parameter.name}) {
      program.names.push_back({name, variable, static_cast<NameIndex>(program.names.size() - 1)});
    }
  }
  return program;
}

void parse_sql_body(const sql::RoutineDefinition& routine, Program& program) {
  using Kind = RunQuery::Kind;
  program.conflict_rule = sql::NameConflictRule::kUseColumn;
  program.found_variable = static_cast<VariableIndex>(program.variables.size());
  program.variables.push_back({.type = sql::TypeId::kBool});
  program.statements =
      parse_embedded_sql(routine.body, static_cast<NameIndex>(program.names.size() - 1));
  for (SqlIndex index = 0; index < program.statements.size(); ++index) {
    Kind kind = routine.returns_set ? Kind::kReturnRows : Kind::kReturnFirstRow;
    if (index + 1 < program.statements.size() || routine.result_type == sql::TypeId::kVoid)
      kind = Kind::kPerform;
    program.instructions.push_back(
        {.operation = RunQuery{kind, {index}}, .line_number = index + 1});
  }
  program.instructions.push_back({Return{}});
}

}  // namespace

Program parse_program(const sql::RoutineDefinition& routine,
                      absl::FunctionRef<void()> check_interrupts) {
  check_text_size(routine.body);
  Program program = declare_parameters(routine);
  if (routine.language == sql::RoutineLanguage::kSql) {
    parse_sql_body(routine, program);
  } else {
    PlpgsqlParser(routine, program, check_interrupts).parse_body();
  }
  return program;
}

std::vector<EmbeddedSql> parse_embedded_sql(std::string_view text, NameIndex scope) try {
  check_text_size(text);
  std::vector<EmbeddedSql> statements;
  for (sql::ParsedStatement& parsed : sql::parse_statements(text)) {
    parsed.statement.parameter_count = 0;  // $n is the name of a variable.
    statements.push_back({.text = std::string(text.substr(parsed.text_offset, parsed.text_size)),
                          .syntax = std::move(parsed.statement),
                          .scope = scope});
  }
  return statements;
} catch (SqlException& exception) {
  exception.get_error().position = 0;  // It is no position in the client's statement.
  throw;
}

}  // namespace holdfast::routines

#include "routines/conditions.h"
#include "routines/interpreter.h"
#include "sql/catalog/standard_functions.h"
#include "sql/catalog/user_types.h"
#include "sql/distribution/distribution_context.h"
#include "sql/distribution/setting_reads.h"
#include "sql/parser/redaction.h"
#include "sql/routing_refusal.h"
#include "sql/types/value_errors.h"

namespace holdfast::routines {
namespace {

// Indexed by Diagnostic.
constexpr auto kErrorFields = std::to_array<std::string SqlError::*>(
    {nullptr, &SqlError::message, &SqlError::detail, &SqlError::hint, &SqlError::column_name,
     &SqlError::constraint_name, nullptr, &SqlError::table_name, &SqlError::schema_name,
     &SqlError::context});

void append_context(SqlError& error, std::string_view line) {
  // Endless recursion would add thousands of lines.
  constexpr std::size_t kMaxContextSize = std::size_t{16} << 10;
  if (error.context.size() >= kMaxContextSize) return;
  error.context.append(error.context.empty() ? "" : "\n").append(line);
}

// A query sets no password.
std::string describe_statement(const EmbeddedStatement& statement) {
  return std::holds_alternative<sql::ast::QueryPtr>(statement.get_syntax().node)
             ? statement.get_text()
             : sql::hide_passwords(statement.get_text());
}

}  // namespace

std::optional<std::string> Interpreter::evaluate_text(SqlIndex index) {
  const TypedValue result = evaluate_expression(index);
  if (result.value.is_null()) return std::nullopt;
  std::string text;
  sql::get_function_registry().append_output_text(text, result.type, result.value, context_);
  return text;
}

void Interpreter::execute_operation(const Raise& raise) {
  const bool is_error = raise.severity == "ERROR";
  SqlError error{raise.severity == "WARNING" ? sqlstate::kWarning
                                             : sqlstate::kSuccessfulCompletion};
  if (raise.format) {
    const std::vector<std::string> texts = split_raise_format(*raise.format);
    for (std::size_t index = 0; index < texts.size(); ++index) {
      if (index > 0) error.message += evaluate_text(raise.arguments[index - 1]).value_or("<NULL>");
      sql::check_value_size(error.message.append(texts[index]).size());
    }
  }
  std::string condition = raise.condition;
  for (const auto& [item, expression] : raise.options) {
    if (item == Diagnostic::kDatatype) throw_unsupported("the RAISE option DATATYPE");
    std::string& field =
        item == Diagnostic::kSqlState ? condition : error.*kErrorFields[to_integer(item)];
    std::optional<std::string> text = evaluate_text(expression);
    if (!text)
      throw_sql_error(sqlstate::kNullValueNotAllowed, "RAISE statement option cannot be null");
    if (!field.empty()) throw_sql_error(sqlstate::kSyntaxError, "RAISE option already specified");
    field = std::move(*text);
  }
  if (condition.empty() && is_error) condition = sqlstate::kRaiseException.code;
  if (!condition.empty())
    error.sqlstate = is_sqlstate(condition) ? intern_sqlstate(condition)
                                            : SqlState{get_condition_codes(condition).front()};
  if (!raise.format && error.message.empty())
    error.message = condition.empty() ? error.sqlstate.code : condition;
  if (is_error) throw SqlException(std::move(error));
  error.context = describe_position();
  context_.session.send_notice(raise.severity, error);
}

void Interpreter::execute_operation(const RaiseAgain& raise) {
  const SqlError& error = get_handled_error(raise.handled_block);
  is_raising_again_ = true;
  throw SqlException(error);
}

void Interpreter::execute_operation(const GetDiagnostic& get) {
  if (get.item == Diagnostic::kRowCount || get.item == Diagnostic::kRoutineOid) {
    const std::uint64_t number =
        get.item == Diagnostic::kRowCount ? frame_.row_count : to_integer(definition_.id);
    return assign_target(get.target,
                         {Value::from_integer(static_cast<std::int64_t>(number)), TypeId::kInt8});
  }
  std::string text;
  if (get.item == Diagnostic::kContext) {
    for (const ExecutionContext* level = &context_; level != nullptr; level = level->caller) {
      if (level->call != nullptr)
        text.append(text.empty() ? "" : "\n").append(level->call->describe_position());
    }
  } else if (const SqlError& error = get_handled_error(get.handled_block);
             get.item == Diagnostic::kSqlState) {
    text = error.sqlstate.code;
  } else if (get.item != Diagnostic::kDatatype) {
    text = error.*kErrorFields[to_integer(get.item)];
  }
  assign_target(get.target, {Value::from_string(text), TypeId::kText});
}

void Interpreter::execute_operation(const EnterBlock& enter) {
  view_.start_statement();  // The writes of the block need write sets of their own.
  open_blocks_.push_back({&enter, context_.session.begin_subtransaction()});
}

const SqlError& Interpreter::get_handled_error(std::optional<BlockIndex> block) const {
  if (!block) {
    sql::throw_formatted_error(sqlstate::kStackedDiagnosticsAccessedWithoutActiveHandler,
                               "{} cannot be used outside an exception handler",
                               instruction_->statement_name == "RAISE"
                                   ? "RAISE without parameters"
                                   : instruction_->statement_name);
  }
  if (*block >= handled_errors_.size() || handled_errors_[*block].sqlstate.code.empty())
    throw_unsupported("access to a handled error after the end of its transaction");
  return handled_errors_[*block];
}

std::string Interpreter::describe_position() const {
  const std::string& routine = routine_->description;
  if (definition_.language == sql::RoutineLanguage::kSql)
    return fmt::format("{} statement {}", routine, instruction_->line_number);
  const std::string_view name = instruction_->statement_name;
  if (name.empty()) return routine;
  return fmt::format(
      "{}{} line {} {}",
      running_statement_ != nullptr
          ? fmt::format("SQL statement \"{}\"\n", describe_statement(*running_statement_))
          : "",
      routine, instruction_->line_number,
      name == "DECLARE" ? "during statement block local variable initialization"
                        : fmt::format("at {}", name));
}

void Interpreter::handle_error(SqlError error) {
  error.position = 0;  // It is no position in the client's statement.
  if (!std::exchange(is_raising_again_, false)) append_context(error, describe_position());
  running_statement_ = nullptr;
  // No handler could run for an interrupt that stays raised. One that follows another error is
  // thrown in that error's handler. A routing signal restarts the step.
  const SqlError* interrupt = context_.access.get_interrupts().find_error();
  if ((interrupt != nullptr && interrupt->sqlstate == error.sqlstate) ||
      (context_.distribution != nullptr && context_.distribution->is_signal(error.sqlstate)))
    throw SqlException(std::move(error));
  sql::name_error_types(error, context_);
  for (; !open_blocks_.empty(); open_blocks_.pop_back()) {
    const EnterBlock& entry = *open_blocks_.back().entry;
    const auto handler = std::ranges::find_if(entry.handlers, [&](const Handler& candidate) {
      return std::ranges::any_of(candidate.sqlstates, [&](const std::string& code) {
        return sql::is_routing_refusal(error) ? code == error.sqlstate.code
                                              : is_error_handled(code, error.sqlstate.code);
      });
    });
    if (handler == entry.handlers.end()) continue;
    open_blocks_.back().subtransaction->roll_back();
    sql::forget_setting_assignments(context_);
    open_blocks_.pop_back();
    frame_.variables[entry.sqlstate_variable].value = Value::from_string(error.sqlstate.code);
    frame_.variables[entry.message_variable].value = Value::from_string(error.message);
    handled_errors_.resize(program_.block_count);
    handled_errors_[entry.block] = std::move(error);
    frame_.next_instruction = handler->destination;
    return;
  }
  throw SqlException(std::move(error));
}

}  // namespace holdfast::routines

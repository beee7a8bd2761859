#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/scoped_assignment.h"
#include "routines/interpreter.h"
#include "routines/routine_runtime.h"
#include "sql/catalog/standard_functions.h"
#include "sql/catalog/user_types.h"
#include "sql/functions/value_conversion.h"
#include "sql/nested_execution.h"
#include "sql/notifications.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"

namespace holdfast::routines {

using sql::throw_formatted_error;
namespace ast = sql::ast;

namespace {

bool is_call_or_block(const ast::Statement& syntax) {
  return std::holds_alternative<ast::CallProcedure>(syntax.node) ||
         std::holds_alternative<ast::DoBlock>(syntax.node);
}

}  // namespace

EmbeddedStatement& Interpreter::start_statement(SqlIndex index) {
  if (const auto& refusal = program_.statements[index].refusal) throw SqlException(*refusal);
  context_.is_read_only = context_.session.is_transaction_read_only();
  if (!context_.is_security_definer) context_.session.copy_roles(context_);
  if (const std::string_view path = context_.session.get_search_path();
      path != context_.search_path)
    context_.search_path = search_path_.assign(path);
  return routine_->statements[index];
}

TypedValue Interpreter::evaluate_expression(SqlIndex index) {
  EmbeddedStatement& statement = start_statement(index);
  const auto plan = statement.get_plan(get_scope(), context_);
  if (EmbeddedStatement::is_simple(*plan)) {
    if (EmbeddedStatement::calls_routine(*plan)) view_.start_statement();
    return EmbeddedStatement::evaluate_simple_plan(*plan, get_scope(), context_);
  }
  const QueryResult rows = run_statement(statement, get_scope(), {1, 2});
  if (const std::size_t count = rows.layout->fields.size(); count != 1)
    throw_formatted_error(sqlstate::kSyntaxError, "query returned {} columns", count);
  if (rows.row_count > 1)
    throw_sql_error(sqlstate::kCardinalityViolation, "query returned more than one row");
  return EmbeddedStatement::describe_value(*rows.layout, rows.first_column_layout,
                                           rows.row_count == 0 ? Value() : rows.get_row(0)[0]);
}

bool Interpreter::try_append_elements(const Assign& assign) {
  const VariableIndex variable = assign.target.variable;
  const VariableType& type = routine_->variable_types[variable];
  Value& array = frame_.variables[variable].value;
  if (!assign.target.path.empty() || array.get_kind() != Value::Kind::kList ||
      !sql::is_array_type(type.id) || array.get_elements().empty() ||
      type.domain_id != sql::kNoObject)
    return false;
  const auto plan = start_statement(*assign.value).get_plan(get_scope(), context_);
  if (frame_.outdated_layouts.contains(variable)) return false;
  if (EmbeddedStatement::calls_routine(*plan)) view_.start_statement();
  auto appended =
      EmbeddedStatement::evaluate_appended_elements(*plan, variable, get_scope(), context_);
  if (!appended) return false;
  const Value elements = convert_to_type(std::move(*appended), type, context_).value;
  if (!elements.is_null())
    array.replace_elements(array.get_elements().size(), elements.get_elements());
  return true;
}

Value Interpreter::evaluate_expression(SqlIndex index, TypeId type) {
  TypedValue result = evaluate_expression(index);
  return result.type == type
             ? std::move(result.value)
             : sql::convert_value(result.value, result.type, type, sql::kNoTypeModifier, context_);
}

QueryResult Interpreter::run_query(const Query& query, RowLimits limits) {
  if (!query.is_dynamic) return run_statement(start_statement(query.sql), get_scope(), limits);
  const std::optional<std::string> text = evaluate_text(query.sql);
  if (!text)
    throw_sql_error(sqlstate::kNullValueNotAllowed, "query string argument of EXECUTE is null");
  std::vector<TypedValue> arguments;
  arguments.reserve(query.arguments.size());
  for (const SqlIndex argument : query.arguments)
    arguments.push_back(convert_to_type(evaluate_expression(argument), {}, context_));
  dynamic_arguments_ = std::move(arguments);
  const absl::Cleanup clear_arguments = [this] { dynamic_arguments_.clear(); };
  dynamic_statements_ = runtime_.get_dynamic_statements(*text, context_);
  QueryResult result;
  for (EmbeddedStatement& statement : *dynamic_statements_) {
    start_statement(query.sql);
    result =
        run_statement(statement, {*this, nullptr, dynamic_arguments_}, {limits.max_kept_count});
  }
  return result;
}

QueryResult Interpreter::read_all_rows(const Query& query) {
  QueryResult rows = run_query(query, {});
  if (!rows.layout)
    throw_sql_error(sqlstate::kInvalidCursorDefinition,
                    "cannot open a query that returns no rows as cursor");
  return rows;
}

QueryResult Interpreter::run_statement(EmbeddedStatement& statement, const VariableScope& scope,
                                       RowLimits limits) {
  const ast::Statement& syntax = statement.get_syntax();
  running_statement_ = &statement;
  if (definition_.volatility != sql::Volatility::kVolatile &&
      (syntax.has_write_or_lock || !std::holds_alternative<ast::QueryPtr>(syntax.node))) {
    throw_sql_error(sqlstate::kFeatureNotSupported,
                    "only a plain SELECT is allowed in a non-volatile function");
  }
  if (std::holds_alternative<ast::CopyFrom>(syntax.node) ||
      std::holds_alternative<ast::CopyTo>(syntax.node))
    throw_unsupported("COPY in a routine");
  if (!context_.allows_nested_lists) context_.access.abandon_write_list();
  view_.start_statement();
  const bool is_call = std::holds_alternative<ast::CallProcedure>(syntax.node);
  const ScopedAssignment allow_end(context_.can_end_transaction,
                                   can_end_transaction_ && scope.program != nullptr &&
                                       open_blocks_.empty() && is_call_or_block(syntax));
  frame_.call_targets.clear();
  QueryResult result;
  if (const auto* session_statement = std::get_if<ast::SessionStatement>(&syntax.node)) {
    statement.audit_execution(context_);
    run_session_command(session_statement->command);
  } else if (!sql::has_query(syntax)) {
    result.row_count = statement.run_utility(scope, context_);
    view_.start_statement();  // A simple expression must see the new definitions.
  } else if (is_call && scope.program != nullptr &&
             definition_.language != sql::RoutineLanguage::kSql) {
    frame_.call_targets = EmbeddedStatement::get_call_targets(*statement.get_plan(scope, context_));
    const QueryResult outputs = statement.run_query(scope, {}, context_);
    if (outputs.layout) assign_call_targets(outputs.get_row(0), outputs.layout->field_types);
  } else {
    result = statement.run_query(scope, limits, context_);
  }
  running_statement_ = nullptr;
  return result;
}

void Interpreter::run_session_command(const sql::SessionCommand& command) {
  if (const auto* notify = std::get_if<sql::NotifyCommand>(&command))
    return sql::send_notification(notify->channel, notify->payload, context_);
  if (const auto* listen = std::get_if<sql::ListenCommand>(&command))
    return sql::start_listening(listen->channel, context_);
  if (const auto* unlisten = std::get_if<sql::UnlistenCommand>(&command))
    return context_.session.remove_channel(unlisten->channel);
  const auto* set = std::get_if<sql::SetCommand>(&command);
  if (set == nullptr || set->name.empty())
    throw_unsupported(fmt::format("{} in a routine", running_statement_->get_text()));
  context_.set_setting(set->name, set->value, set->is_local);
  if (context_.distribution != nullptr) context_.distribution->recheck_shard_keys(context_);
}

void Interpreter::execute_operation(const RunQuery& run) {
  using enum RunQuery::Kind;
  if (!run.targets.empty()) return assign_into_targets(run);
  const bool returns_rows = run.kind == kReturnRows || run.kind == kReturnFirstRow;
  RowLimits limits{.max_kept_count = returns_rows ? UINT64_MAX : 0};
  if (run.kind == kReturnFirstRow) limits = {1, 1};
  const QueryResult rows = run_query(run.query, limits);
  if (run.query.is_dynamic || !is_call_or_block(routine_->statements[run.query.sql].get_syntax()))
    frame_.row_count = rows.row_count;
  if (returns_rows || (rows.has_row_count && !run.query.is_dynamic)) set_found(rows.row_count > 0);
  if (returns_rows) return return_rows(rows);
  if (run.kind == kStatement && rows.layout && !run.query.is_dynamic) {
    throw SqlException(
        {.sqlstate = sqlstate::kSyntaxError,
         .message = "query has no destination for result data",
         .hint = "If you want to discard the results of a SELECT, use PERFORM instead."});
  }
}

void Interpreter::assign_into_targets(const RunQuery& run) {
  const QueryResult rows = run_query(run.query, {1, run.is_strict ? 2U : 1U});
  frame_.row_count = rows.row_count;
  if (!run.query.is_dynamic) set_found(rows.row_count > 0);
  if (!rows.layout)
    throw_sql_error(sqlstate::kSyntaxError, "INTO used with a command that cannot return data");
  if (rows.row_count == 0 && run.is_strict)
    throw_sql_error(sqlstate::kNoDataFound, "query returned no rows");
  if (rows.row_count > 1 && (run.is_strict || (rows.is_write && !run.query.is_dynamic)))
    throw_sql_error(sqlstate::kTooManyRows, "query returned more than one row");
  assign_row(run.targets, rows.row_count == 0 ? sql::Arguments() : rows.get_row(0), rows.layout);
}

void Interpreter::assign_call_targets(std::span<const Value> row, std::span<const TypeId> types) {
  for (std::size_t index = 0; index < std::min(row.size(), frame_.call_targets.size()); ++index) {
    assign_target({frame_.call_targets[index]}, {row[index], types[index]});
  }
}

void Interpreter::return_rows(const QueryResult& rows) {
  const VariableType type = get_current_type(routine_->result_type);
  const bool has_fields = check_result_columns(rows.layout.get());
  const auto make_result = [&](std::uint64_t index) {
    if (!has_fields) {
      return convert_result(EmbeddedStatement::describe_value(
          *rows.layout, rows.first_column_layout, rows.get_row(index)[0]));
    }
    Value record = (type.layout ? type.layout : rows.layout)
                       ->convert_row(rows.get_row(index), *rows.layout, context_);
    sql::check_domain_value(type.domain_id, record, context_);
    return record;
  };
  if (!definition_.returns_set) {
    result_ = rows.row_count == 0 ? Value() : convert_for_caller(make_result(0));
    return;
  }
  for (std::uint64_t index = 0; index < rows.row_count; ++index) {
    context_.access.check_interrupts();
    result_rows_.append_value(convert_for_caller(make_result(index)), context_);
  }
}

bool Interpreter::check_result_columns(const RowLayout* layout) const {
  const VariableType type = get_current_type(routine_->result_type);
  const bool is_sql = definition_.language == sql::RoutineLanguage::kSql;
  const auto make_error = [&](std::string detail) {
    if (!is_sql)
      return SqlException({sqlstate::kDatatypeMismatch,
                           "structure of query does not match function result type",
                           std::move(detail)});
    return SqlException(
        {sqlstate::kInvalidFunctionDefinition,
         "return type mismatch in function declared to return " + sql::format_type_name(type.id),
         std::move(detail)});
  };
  if (layout == nullptr)
    throw make_error("The final statement must be SELECT or INSERT/UPDATE/DELETE RETURNING.");
  const std::span<const TypeId> types = layout->field_types;
  if (is_sql && types.size() == 1 && types[0] == type.id &&
      definition_.kind == sql::RoutineKind::kFunction)
    return false;
  if (type.id == TypeId::kRecord && !type.layout) return true;
  const auto expected_types =
      type.layout ? std::span<const TypeId>(type.layout->field_types) : std::span(&type.id, 1);
  if (types.size() != expected_types.size()) {
    throw make_error(
        fmt::format("Number of returned columns ({}) does not match expected column count ({}).",
                    types.size(), expected_types.size()));
  }
  for (std::size_t index = 0; index < types.size(); ++index) {
    if (types[index] == expected_types[index] ||
        (is_sql && sql::get_function_registry().find_cast(types[index], expected_types[index],
                                                          sql::CastContext::kAssignment)))
      continue;
    throw make_error(fmt::format("Returned type {} does not match expected type {} in column {}.",
                                 sql::format_type_name(types[index]),
                                 sql::format_type_name(expected_types[index]), index + 1));
  }
  return type.layout != nullptr;
}

void Interpreter::check_sql_body() {
  LayoutPtr layout;
  for (SqlIndex index = 0; index < program_.statements.size(); ++index) {
    EmbeddedStatement& statement = start_statement(index);
    const bool is_query = std::holds_alternative<ast::QueryPtr>(statement.get_syntax().node);
    layout = is_query ? EmbeddedStatement::get_layout(*statement.get_plan(get_scope(), context_))
                      : nullptr;
  }
  if (definition_.result_type != TypeId::kVoid) std::ignore = check_result_columns(layout.get());
}

Value& Interpreter::get_cursor_name(VariableIndex variable) {
  if (frame_.variables[variable].type == TypeId::kRefcursor)
    return frame_.variables[variable].value;
  throw_formatted_error(sqlstate::kDatatypeMismatch,
                        "variable \"{}\" must be of type cursor or refcursor",
                        program_.variables[variable].name);
}

sql::RoutineCursors::iterator Interpreter::find_cursor(VariableIndex variable) {
  const Value& name = get_cursor_name(variable);
  if (name.is_null())
    throw_formatted_error(sqlstate::kNullValueNotAllowed, "cursor variable \"{}\" is null",
                          program_.variables[variable].name);
  sql::RoutineCursors& cursors = context_.session.get_routine_cursors();
  if (const auto cursor = cursors.find(name.get_string()); cursor != cursors.end()) return cursor;
  if (context_.session.has_portal(name.get_string()))
    throw_unsupported("the use of an earlier statement's cursor in a routine");
  throw_formatted_error(sqlstate::kInvalidCursorName, "cursor \"{}\" does not exist",
                        name.get_string());
}

void Interpreter::execute_operation(const OpenCursor& open) {
  Value& name = get_cursor_name(open.cursor);
  const QueryResult rows = read_all_rows(open.query);
  ValueBuffer records;
  for (std::uint64_t index = 0; index < rows.row_count; ++index) {
    context_.access.check_interrupts();
    records.append_value(
        Value::from_record({rows.get_row(index).begin(), rows.get_row(index).end()},
                           rows.layout->field_types),
        context_);
  }
  sql::RoutineCursors& cursors = context_.session.get_routine_cursors();
  const auto is_in_use = [&](std::string_view candidate) {
    return cursors.contains(candidate) || context_.session.has_portal(candidate);
  };
  while (name.is_null()) {
    const std::string candidate =
        fmt::format("<unnamed portal {}>", context_.session.take_cursor_number());
    if (!is_in_use(candidate)) name = Value::from_string(candidate);
  }
  if (is_in_use(name.get_string()))
    throw_formatted_error(sqlstate::kDuplicateCursor, "cursor \"{}\" already in use",
                          name.get_string());
  cursors[std::string(name.get_string())] = {
      rows.layout->make_record(std::vector<Value>(rows.layout->fields.size())),
      Value::from_array(records.take_values()), 0,
      std::make_shared<const sql::RowType>(sql::RowType{.fields = rows.layout->fields})};
}

void Interpreter::execute_operation(const Fetch& fetch) {
  using enum Fetch::Direction;
  const auto* fixed_count = std::get_if<std::int64_t>(&fetch.count);
  const Value count_value =
      fixed_count != nullptr ? Value::from_integer(*fixed_count)
                             : evaluate_expression(std::get<SqlIndex>(fetch.count), TypeId::kInt4);
  if (count_value.is_null())
    throw_sql_error(sqlstate::kNullValueNotAllowed, "relative or absolute cursor position is null");
  const std::int64_t count =
      fetch.direction == kBackward ? -count_value.get_integer() : count_value.get_integer();
  sql::RoutineCursor& cursor = find_cursor(fetch.cursor)->second;
  const std::int64_t row_count = std::ssize(cursor.rows.get_elements());
  const std::int64_t old_position = cursor.position;
  std::int64_t origin = old_position;
  if (fetch.direction == kAbsolute) origin = count < 0 ? row_count + 1 : 0;
  cursor.position = std::clamp<std::int64_t>(origin + count, 0, row_count + 1);
  const bool is_on_row = cursor.position > 0 && cursor.position <= row_count;
  frame_.row_count = is_on_row ? 1 : 0;
  if ((fetch.direction == kForward || fetch.direction == kBackward) &&
      cursor.position != old_position)
    frame_.row_count += std::abs(cursor.position - old_position) - 1;
  set_found(frame_.row_count > 0);
  if (fetch.targets.empty()) return;
  const Value row = is_on_row ? cursor.rows.get_elements()[cursor.position - 1] : Value();
  assign_row(fetch.targets, is_on_row ? row.get_elements() : sql::Arguments(),
             std::make_shared<const RowLayout>(TypeId::kRecord, cursor.row_type->fields));
}

void Interpreter::execute_operation(const CloseCursor& close) {
  context_.session.get_routine_cursors().erase(find_cursor(close.cursor));
}

}  // namespace holdfast::routines

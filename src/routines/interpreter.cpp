#include "routines/interpreter.h"

#include <absl/container/inlined_vector.h>

#include "common/fiber.h"
#include "routines/routine_runtime.h"
#include "sql/catalog/user_types.h"
#include "sql/distribution/distribution_context.h"
#include "sql/executor/live_reads.h"
#include "sql/executor/snapshot_reads.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"

namespace holdfast::routines {
namespace {

using sql::throw_formatted_error;

NestedView::Mode choose_view_mode(const sql::RoutineDefinition& routine,
                                  const ExecutionContext& caller) {
  if (routine.volatility != sql::Volatility::kVolatile) return NestedView::Mode::kFixed;
  const bool has_fixed_snapshot =
      caller.concurrency_mode == sql::ConcurrencyMode::kTransactionSnapshot ||
      (caller.snapshot_reads != nullptr && caller.snapshot_reads->is_active());
  return has_fixed_snapshot ? NestedView::Mode::kOwnWrites : NestedView::Mode::kLatest;
}

// A transaction's first statement may still replace its snapshot, as DDL does after each lock. It
// must not once a routine may have read rows, unless it is the whole transaction.
void fix_transaction_snapshot(const sql::RoutineDefinition& routine,
                              const ExecutionContext& caller) {
  SnapshotReader& reader = caller.access.get_reader();
  if (caller.concurrency_mode != sql::ConcurrencyMode::kTransactionSnapshot ||
      routine.volatility == sql::Volatility::kImmutable || !reader.has_own_snapshot())
    return;
  const ExecutionContext* outermost = &caller;
  while (outermost->caller != nullptr) outermost = outermost->caller;
  if (!outermost->is_sole_ddl) reader.fix_snapshot();
}

}  // namespace

Interpreter::Interpreter(RoutineRuntime& runtime, CompiledPtr routine, ExecutionContext& caller)
    : runtime_(runtime),
      routine_(std::move(routine)),
      program_(routine_->program),
      definition_(*routine_->definition),
      can_end_transaction_(caller.can_end_transaction &&
                           definition_.kind == sql::RoutineKind::kProcedure &&
                           !definition_.is_security_definer && definition_.settings.empty()),
      context_(caller.make_nested_context()),
      view_(caller.access, choose_view_mode(definition_, caller)) {
  context_.call = this;
  if (routine_->definer) {
    context_.is_security_definer = true;
    context_.cursor_object_ids = {};  // Removes kImplicitRoleMark. The caller keeps the other ids.
    context_.role_id = routine_->definer->id;
    context_.user_name = routine_->definer->name;
  }
  fix_transaction_snapshot(definition_, caller);
  is_newer_than_snapshot_ = routine_->is_newer_than_view(caller);
  frame_.caller_layouts = frame_.layouts =
      is_newer_than_snapshot_ ? routine_->layouts->read_current_layouts(caller) : routine_->layouts;
  frame_.variables.reserve(routine_->variable_types.size());
  for (const VariableType& type : routine_->variable_types)
    frame_.variables.push_back({{}, type.id, get_current_type(type).layout});
  frame_.loops.resize(program_.loop_count);
  set_found(false);
}

void Interpreter::set_arguments(sql::Arguments arguments) {
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    assign_target({routine_->input_variables[index]},
                  {arguments[index], routine_->input_types[index], nullptr,
                   routine_->input_domain_ids[index], routine_->input_domain_ids[index]});
  }
}

Value Interpreter::run_program() {
  if (is_newer_than_snapshot_ &&
      choose_view_mode(definition_, context_) == NestedView::Mode::kLatest) {
    sql::record_live_read(context_);  // The snapshots of an earlier attempt may precede the body.
    view_.start_statement();
    is_newer_than_snapshot_ = false;
  }
  return continue_program({});
}

Value Interpreter::resume_program(Frame frame, std::string_view callee,
                                  sql::LoopRowsFinder find_loop_rows) {
  frame_ = std::move(frame);
  instruction_ = &program_.instructions[frame_.next_instruction - 1];
  if (callee.empty()) return continue_program(nullptr);
  return continue_program([&] { return runtime_.resume_call(callee, find_loop_rows, context_); });
}

Value Interpreter::continue_program(std::function<Value()> resume_callee) {
  check_stack_depth();
  while (!result_) {
    // A handler of a C++ exception must not suspend.
    std::optional<SqlError> error;
    try {
      if (resume_callee) {
        const Value outputs = std::exchange(resume_callee, nullptr)();
        if (!frame_.call_targets.empty())
          assign_call_targets(outputs.get_elements(), outputs.get_field_types());
      }
      run_instructions();
    } catch (SqlException& exception) {
      error = std::move(exception.get_error());
    } catch (sql::TransactionEnd& end) {
      encode_suspended_call(
          {routine_->definition, routine_->argument_types, routine_->variable_types,
           std::move(frame_), std::move(end.suspended_call)},
          end, context_);
      throw;
    }
    if (error) handle_error(std::move(*error));
  }
  return definition_.returns_set ? Value::from_unbounded_array(result_rows_.take_values())
                                 : std::move(*result_);
}

void Interpreter::run_instructions() {
  while (!result_) {
    instruction_ = &program_.instructions[frame_.next_instruction++];
    while (open_blocks_.size() > instruction_->block_depth) open_blocks_.pop_back();
    context_.access.check_interrupts();
    std::visit([this](const auto& operation) { execute_operation(operation); },
               instruction_->operation);
  }
}

void Interpreter::execute_operation(const Assign& assign) {
  if (assign.value) {
    if (try_append_elements(assign)) return;
    TypedValue value = evaluate_expression(*assign.value);
    if (assign.is_string_literal) value.type = TypeId::kUnknown;
    assign_target(assign.target, std::move(value));
    return track_row_type(frame_.variables[assign.target.variable].type);
  }
  const VariableType type = get_variable_type(assign.target.variable);
  sql::check_domain_value(type.domain_id, {}, context_);
  frame_.variables[assign.target.variable] = {{}, type.id, type.layout};
  frame_.outdated_layouts.erase(assign.target.variable);
}

void Interpreter::execute_operation(const Jump& jump) {
  if (!jump.condition ||
      (jump.is_assertion && context_.session.get_setting("plpgsql.check_asserts") == "off") ||
      evaluate_expression(*jump.condition, TypeId::kBool).is_true() != jump.is_negated) {
    frame_.next_instruction = jump.destination;
    for (const LoopIndex loop : jump.ended_loops) execute_operation(EndLoop{loop});
  }
}

void Interpreter::execute_operation(const StartIntegerLoop& start) {
  const auto evaluate_bound = [&](SqlIndex index, std::string_view name) {
    const Value value = evaluate_expression(index, TypeId::kInt4);
    if (!value.is_null()) return value.get_integer();
    throw_formatted_error(sqlstate::kNullValueNotAllowed, "{} of FOR loop cannot be null", name);
  };
  LoopState loop{evaluate_bound(start.first, "lower bound"),
                 evaluate_bound(start.last, "upper bound"),
                 start.step ? evaluate_bound(*start.step, "BY value") : 1};
  if (loop.step <= 0)
    throw_sql_error(sqlstate::kInvalidParameterValue,
                    "BY value of FOR loop must be greater than zero");
  if (start.is_reverse) loop.step = -loop.step;
  frame_.loops[start.loop] = std::move(loop);
}

void Interpreter::execute_operation(const StartRowLoop& start) {
  QueryResult rows = read_all_rows(start.query);
  frame_.loops[start.loop] = {.last = static_cast<std::int64_t>(rows.row_count) - 1,
                              .rows = std::move(rows)};
}

void Interpreter::execute_operation(const StartArrayLoop& start) {
  const TypedValue array = evaluate_expression(start.array);
  if (array.value.is_null())
    throw_sql_error(sqlstate::kNullValueNotAllowed, "FOREACH expression must not be null");
  if (!sql::is_array_type(array.type)) {
    throw_formatted_error(sqlstate::kDatatypeMismatch,
                          "FOREACH expression must yield an array, not type {}",
                          sql::format_type_name(array.type));
  }
  const bool is_slice = start.slice_dimension_count > 0;
  const std::span<const Value> items =
      is_slice ? std::span(&array.value, 1) : array.value.get_elements();
  const sql::RecordField field{.type_id =
                                   is_slice ? array.type : sql::get_element_type(array.type)};
  LoopState loop{.last = std::ssize(items) - 1,
                 .is_over_array = true,
                 .rows = {std::make_shared<const RowLayout>(TypeId::kRecord, std::vector{field})}};
  for (const Value& item : items) loop.rows.values.append_value(item, context_);
  frame_.loops[start.loop] = std::move(loop);
}

void Interpreter::execute_operation(const Iterate& iterate) {
  LoopState& loop = frame_.loops[iterate.loop];
  if (!loop.stored_rows.empty() && loop.next > loop.last) loop.load_rows(kLoopWindowSize, context_);
  if (loop.step > 0 ? loop.next > loop.last : loop.next < loop.last) {
    if (!loop.has_iterated && loop.rows.layout && !loop.is_over_array)
      assign_row(iterate.targets, {}, loop.rows.layout);
    frame_.next_instruction = iterate.destination;
    return;
  }
  const std::int64_t current = std::exchange(loop.next, loop.next + loop.step);
  loop.has_iterated = true;
  const LayoutPtr& layout = loop.rows.layout;
  if (!layout) return frame_.variables[iterate.targets[0].variable].value.assign_integer(current);
  const std::span<const Value> row = loop.rows.get_row(current);
  const LayoutSetPtr layouts = loop.outdated_layouts;
  if (!loop.is_over_array) {
    return layouts ? assign_outdated_row(iterate.targets, row, layout, layouts)
                   : assign_row(iterate.targets, row, layout);
  }
  TypedValue element{row[0], layout->field_types[0]};
  if (layouts)
    element.value = convert_layouts(row[0], element.type, *layouts, *frame_.layouts, context_);
  if (iterate.targets.size() == 1) return assign_target(iterate.targets[0], std::move(element));
  element = convert_to_type(element, {TypeId::kRecord}, context_);
  assign_row(iterate.targets, element.layout ? element.value.get_elements() : sql::Arguments(),
             element.layout);
}

void Interpreter::execute_operation(const EndLoop& end) {
  set_found(std::exchange(frame_.loops[end.loop], {}).has_iterated);
}

void Interpreter::execute_operation(const Return& result) {
  Value value = result.value ? convert_result(evaluate_expression(*result.value))
                             : collect_output_parameters();
  if (result.is_next)
    return result_rows_.append_value(convert_for_caller(std::move(value)), context_);
  result_ = definition_.returns_set ? Value() : convert_for_caller(std::move(value));
}

void Interpreter::execute_operation(const EndTransaction& end) {
  if (context_.distribution != nullptr)
    sql::throw_not_distributable("COMMIT or ROLLBACK in a routine");
  if (!can_end_transaction_)
    throw_sql_error(sqlstate::kInvalidTransactionTermination, "invalid transaction termination");
  if (!open_blocks_.empty()) {
    throw_formatted_error(sqlstate::kInvalidTransactionTermination,
                          "cannot {} while a subtransaction is active",
                          end.is_commit ? "commit" : "roll back");
  }
  audit_transaction_end(end.is_commit, context_);
  throw sql::TransactionEnd{end.is_commit, end.is_chained};
}

void Interpreter::assign_target(const Target& target, TypedValue source) {
  const VariableDeclaration& declaration = program_.variables[target.variable];
  const VariableType type = get_variable_type(target.variable);
  TypedValue& variable = frame_.variables[target.variable];
  if (!target.path.empty()) {
    absl::InlinedVector<PathStep, 2> path;
    for (const auto& step : target.path) {
      const auto* name = std::get_if<std::string>(&step);
      path.push_back(name != nullptr
                         ? PathStep(std::string_view(*name))
                         : evaluate_expression(std::get<SqlIndex>(step), TypeId::kInt4));
    }
    prepare_partial_assignment(target);
    // The copy keeps the variable unchanged if its domain rejects the result.
    if (type.domain_id == sql::kNoObject)
      return replace_part(variable, type, path, source, declaration.name, context_);
    TypedValue result = variable;
    replace_part(result, type, path, source, declaration.name, context_);
    sql::check_domain_value(type.domain_id, result.value, context_);
    variable = std::move(result);
  } else if (declaration.is_not_null && source.value.is_null()) {
    throw_formatted_error(sqlstate::kNullValueNotAllowed,
                          "null value cannot be assigned to variable \"{}\" declared NOT NULL",
                          declaration.name);
  } else {
    variable = convert_to_type(std::move(source), type, context_);
    if (!frame_.outdated_layouts.empty()) frame_.outdated_layouts.erase(target.variable);
  }
}

void Interpreter::assign_row(std::span<const Target> targets, std::span<const Value> row,
                             const LayoutPtr& layout) {
  const VariableType type = get_variable_type(targets[0].variable);
  if (targets.size() == 1 && targets[0].path.empty() && sql::is_record_type(type.id)) {
    const LayoutPtr& target_layout = type.layout ? type.layout : layout;
    // As in PostgreSQL, the NULL fields that stand for a missing row are not checked by domains.
    const bool is_missing = row.size() < layout->fields.size();
    Value record =
        is_missing ? target_layout->make_record(std::vector<Value>(target_layout->fields.size()))
                   : target_layout->convert_row(row, *layout, context_);
    if (!is_missing) sql::check_domain_value(type.domain_id, record, context_);
    frame_.variables[targets[0].variable] = {std::move(record), type.id, target_layout};
    frame_.outdated_layouts.erase(targets[0].variable);
    return;
  }
  for (std::size_t index = 0; index < targets.size(); ++index) {
    assign_target(targets[index], index < row.size()
                                      ? TypedValue{row[index], layout->field_types[index], nullptr,
                                                   layout->fields[index].domain_id,
                                                   layout->fields[index].element_domain_id}
                                      : TypedValue{.type = TypeId::kUnknown});
  }
}

Value Interpreter::convert_result(TypedValue source) {
  const bool is_trigger = definition_.result_type == TypeId::kTrigger;
  const VariableType type = is_trigger ? get_variable_type(to_integer(TriggerVariable::kNew))
                                       : get_current_type(routine_->result_type);
  if (!source.value.is_null() && sql::is_record_type(type.id)) {
    if (!sql::is_record_type(source.type)) {
      throw_sql_error(sqlstate::kDatatypeMismatch,
                      "cannot return non-composite value from function returning composite type");
    }
    // The caller of a trigger function checks the result if it uses it.
    if (is_trigger) return std::move(source.value);
    if (!type.layout) return make_anonymous_record(std::move(source), context_);
    if (source.value.get_elements().size() != type.layout->fields.size()) {
      throw_sql_error(sqlstate::kDatatypeMismatch,
                      "returned record type does not match expected record type");
    }
  }
  return convert_to_type(std::move(source), type, context_).value;
}

Value Interpreter::collect_output_parameters() {
  if (routine_->output_variables.empty())
    return definition_.language == sql::RoutineLanguage::kSql ? Value() : Value::from_string("");
  std::vector<Value> values;
  values.reserve(routine_->output_variables.size());
  for (const VariableIndex variable : routine_->output_variables) {
    const TypedValue& output = frame_.variables[variable];
    values.push_back(convert_for_statement(variable, output.value, output.type));
  }
  return definition_.result_type == TypeId::kRecord
             ? routine_->result_type.layout->make_record(std::move(values))
             : values[0];
}

}  // namespace holdfast::routines

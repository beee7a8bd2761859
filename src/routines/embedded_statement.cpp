#include "routines/embedded_statement.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "common/scoped_assignment.h"
#include "routines/routine_runtime.h"
#include "routines/row_layouts.h"
#include "sql/binder/domain_lowering.h"
#include "sql/cache/plan_cache.h"
#include "sql/executor/evaluator.h"
#include "sql/executor/row_locking.h"
#include "sql/nested_execution.h"
#include "sql/planner/planner.h"
#include "sql/resolved/row_types.h"
#include "sql/resolver/collation_derivation.h"
#include "sql/routine_runner.h"
#include "sql/types/ascii.h"
#include "sql/types/type_info.h"

namespace holdfast::routines {
namespace {

constexpr std::size_t kMaxPlanCount = 4;
constexpr std::size_t kMaxIdleEvaluatorCount = 16;

// Returns the id of the trigger whose transition tables a statement can name.
sql::ObjectId get_transition_trigger_id(const ExecutionContext& context) {
  return context.trigger != nullptr && context.trigger->trigger.has_transition_table()
             ? context.trigger->trigger.id
             : sql::kNoObject;
}

sql::ValueType make_variable_type(sql::ResolvedType type, sql::Collation collation) {
  return collation == sql::Collation::kDefault
             ? sql::make_value_type(type)
             : sql::make_value_type(type, sql::DerivedCollation{collation});
}

sql::NameConflictRule read_conflict_setting(const sql::SessionServices& session) {
  using enum sql::NameConflictRule;
  const std::optional<std::string> value = session.get_setting("plpgsql.variable_conflict");
  if (value == "use_variable") return kUseVariable;
  return value == "use_column" ? kUseColumn : kError;
}

// An argument of dynamic SQL and the operand of a CASE statement have the type of their value.
bool has_declared_type(const VariableScope& scope, VariableIndex variable) {
  return scope.program != nullptr && scope.declared_types[variable].id != TypeId::kUnspecified;
}

}  // namespace

// The variable, or the field of one, that a parameter stands for.
struct VariableUse {
  VariableIndex variable;
  TypeId variable_type;
  LayoutPtr layout;
  sql::ObjectId domain_id;  // Of a variable without a declared type.
  std::optional<std::size_t> field_index;

  [[nodiscard]] bool matches_scope(const VariableScope& scope) const {
    if (variable >= scope.values.size()) return false;
    const TypedValue& current = scope.values[variable];
    return current.type == variable_type &&
           (has_declared_type(scope, variable) || current.domain_id == domain_id) &&
           (current.layout && layout ? *current.layout == *layout : current.layout == layout);
  }

  [[nodiscard]] Value get_value(const VariableScope& scope) const {
    const Value& whole = scope.values[variable].value;
    const Value& value =
        field_index && !whole.is_null() ? whole.get_elements()[*field_index] : whole;
    const TypeId type = field_index ? layout->field_types[*field_index] : variable_type;
    return scope.program != nullptr && may_contain_rows(type)
               ? scope.owner.convert_for_statement(variable, value, type)
               : value;
  }
};

struct SimpleEvaluator {
  SimpleEvaluator(const sql::StatementPlan& plan, ExecutionContext& context)
      : runtime(context),
        evaluator(runtime, plan.slot_count, plan.parameter_types.size(), plan.cache_count) {}

  sql::StatementRuntime runtime;
  sql::Evaluator evaluator;
};

struct EmbeddedStatement::Plan {
  sql::PreparedPlanPtr prepared;
  std::shared_ptr<void> charge;
  std::vector<VariableUse> uses;  // Parallel to the parameters.
  std::vector<VariableIndex> call_targets;
  LayoutPtr layout;
  LayoutPtr first_column_layout;  // Null unless that column is a record of known fields.
  sql::ObjectId transition_trigger_id{};
  std::optional<sql::NameConflictRule> conflict_setting;  // Set if it has resolved a conflict.
  bool is_simple = false;
  std::vector<std::unique_ptr<SimpleEvaluator>> idle_evaluators;
};

namespace {

class ScopeResolver final : public sql::VariableSource {
 public:
  // Without a `plan` in which to record the uses, variables resolve to their values.
  ScopeResolver(const VariableScope& scope, NameIndex name_scope, EmbeddedStatement::Plan* plan)
      : scope_(scope), name_scope_(name_scope), plan_(plan) {}

  sql::NameConflictRule resolve_conflict(const sql::SessionServices& session) override {
    if (scope_.program == nullptr) return sql::NameConflictRule::kUseColumn;
    if (scope_.program->conflict_rule) return *scope_.program->conflict_rule;
    const sql::NameConflictRule rule = read_conflict_setting(session);
    if (plan_ != nullptr) plan_->conflict_setting = rule;
    return rule;
  }

  [[nodiscard]] bool has_variable(std::span<const std::string> names) const override {
    return find_variable(names).has_value();
  }

  Reference resolve_variable(std::span<const std::string> names,
                             std::vector<TypeId>& parameter_types) override {
    auto [variable, name_count] = *find_variable(names);
    const TypedValue& current = scope_.values[variable];
    VariableUse use{variable, current.type, current.layout, current.domain_id};
    const VariableType declared = has_declared_type(scope_, variable)
                                      ? scope_.declared_types[variable]
                                      : VariableType{.domain_id = current.domain_id};
    sql::ValueType type = make_variable_type(
        {current.type, declared.modifier, declared.domain_id, declared.element_domain_id},
        declared.collation);
    if (name_count < names.size()) {
      use.field_index = get_field_index(current, names[name_count - 1], names[name_count]);
      const sql::RecordField& field = current.layout->fields[*use.field_index];
      type = make_variable_type(
          {field.type_id, field.type_modifier, field.domain_id, field.element_domain_id},
          field.collation);
      ++name_count;
    } else if (current.type == TypeId::kRecord && current.layout) {
      type.row_type =
          std::make_shared<const sql::RowType>(sql::RowType{.fields = current.layout->fields});
    }
    if (plan_ == nullptr)
      return {sql::make_resolved(sql::resolved::Constant{use.get_value(scope_)}, type), name_count};
    std::vector<VariableUse>& uses = plan_->uses;
    uses.resize(parameter_types.size());  // A statement is resolved again after concurrent DDL.
    const auto index = static_cast<std::uint32_t>(
        std::ranges::find_if(uses,
                             [&](const VariableUse& other) {
                               return other.variable == use.variable &&
                                      other.field_index == use.field_index;
                             }) -
        uses.begin());
    if (index == uses.size()) {
      uses.push_back(std::move(use));
      parameter_types.push_back(type.id);
    }
    return {sql::make_resolved(sql::resolved::Parameter{index}, type), name_count};
  }

  void set_outputs(std::span<const sql::resolved::OutputColumn> outputs,
                   sql::CatalogReader& catalog) override {
    const auto apply_domain_modifiers = [&](std::vector<sql::RecordField> fields) {
      for (sql::RecordField& field : fields) {
        for (const sql::ObjectId domain_id : {field.domain_id, field.element_domain_id}) {
          field.type_modifier =
              sql::find_domain_modifier(domain_id, catalog).value_or(field.type_modifier);
        }
      }
      return fields;
    };
    output_fields_.clear();
    for (const sql::resolved::OutputColumn& output : outputs) {
      const sql::ValueType& type = output.value->type;
      output_fields_.push_back({.type_modifier = type.modifier,
                                .domain_id = type.domain_id,
                                .element_domain_id = type.element_domain_id});
    }
    output_fields_ = apply_domain_modifiers(std::move(output_fields_));
    first_column_layout_ = nullptr;
    if (outputs.size() != 1 || outputs[0].value->type.row_type == nullptr) return;
    const sql::ValueType& type = outputs[0].value->type;
    first_column_layout_ = std::make_shared<const RowLayout>(
        type.id, apply_domain_modifiers(sql::list_row_fields(*type.row_type, catalog)));
  }

  // Gives `plan` the layouts of its result, which has `columns`.
  void set_layouts(EmbeddedStatement::Plan& plan,
                   std::span<const sql::ResultColumn> columns) const {
    std::vector<sql::RecordField> fields;
    for (const sql::ResultColumn& column : columns) {
      const std::size_t index = fields.size();
      fields.push_back({column.name, static_cast<sql::ColumnNumber>(index + 1), column.type_id,
                        column.type_modifier, column.collation});
      if (output_fields_.size() != columns.size()) continue;
      const sql::RecordField& output = output_fields_[index];
      if (output.domain_id == sql::kNoObject && output.element_domain_id == sql::kNoObject)
        continue;
      fields.back().type_modifier = output.type_modifier;
      fields.back().domain_id = output.domain_id;
      fields.back().element_domain_id = output.element_domain_id;
    }
    plan.layout = std::make_shared<const RowLayout>(TypeId::kRecord, std::move(fields));
    plan.first_column_layout = first_column_layout_;
  }

  void set_call_targets(std::span<const sql::ast::ExpressionPtr> arguments) override {
    if (scope_.program == nullptr) return;
    plan_->call_targets.clear();
    for (const sql::ast::ExpressionPtr& argument : arguments) {
      const auto* reference =
          argument ? std::get_if<sql::ast::ColumnReference>(&argument->node) : nullptr;
      const auto match = reference != nullptr ? find_variable(reference->names) : std::nullopt;
      if (!match || match->name_count != reference->names.size() ||
          scope_.program->variables[match->variable].is_constant) {
        throw_sql_error(sqlstate::kSyntaxError,
                        "a procedure parameter is an output parameter but corresponding argument "
                        "is not writable");
      }
      plan_->call_targets.push_back(match->variable);
    }
  }

 private:
  [[nodiscard]] std::optional<Program::NameMatch> find_variable(
      std::span<const std::string> names) const {
    if (names.empty()) return std::nullopt;
    if (scope_.program == nullptr) {
      const auto number = names[0].starts_with('$')
                              ? sql::ascii::parse_number<VariableIndex>(names[0].substr(1))
                              : std::nullopt;
      if (!number || *number - 1 >= scope_.values.size()) return std::nullopt;
      return Program::NameMatch{*number - 1, 1};
    }
    const auto match = scope_.program->find_variable(name_scope_, names);
    // A scalar variable does not hide a table of its name.
    if (match && match->name_count < names.size() &&
        !sql::is_record_type(scope_.values[match->variable].type))
      return std::nullopt;
    return match;
  }

  const VariableScope& scope_;
  NameIndex name_scope_;
  EmbeddedStatement::Plan* plan_;
  std::vector<sql::RecordField> output_fields_;  // Only their modifiers and domains are set.
  LayoutPtr first_column_layout_;
};

class CollectingSink final : public sql::RowSink {
 public:
  CollectingSink(ValueBuffer& values, std::uint64_t max_row_count, ExecutionContext& context)
      : values_(values), remaining_count_(max_row_count), context_(context) {}

  void start_result(
      const std::shared_ptr<const sql::StatementDescription>& /*description*/) override {}

  bool write_row(std::span<const Value> row) override {
    if (remaining_count_ == 0) return true;
    --remaining_count_;
    for (const Value& value : row) values_.append_value(value, context_);
    return true;
  }

 private:
  ValueBuffer& values_;
  std::uint64_t remaining_count_;
  ExecutionContext& context_;
};

bool is_one_expression(const sql::ast::Statement& syntax, const sql::StatementPlan& plan) {
  const auto* query = std::get_if<sql::ast::QueryPtr>(&syntax.node);
  const auto* select = query != nullptr ? std::get_if<sql::ast::Select>(&(*query)->body) : nullptr;
  if (select == nullptr || !select->from.empty() || select->where || select->having ||
      (*query)->limit || (*query)->offset || !(*query)->ctes.empty())
    return false;
  return plan.root.outputs.size() == 1 && !plan.root.outputs[0]->has_slot &&
         plan.subqueries.empty() && !plan.effects.uses_shared_state;
}

const sql::Expression& strip_cache(const sql::Expression& expression) {
  return expression.kind == sql::ExpressionKind::kCached ? *expression.arguments[0] : expression;
}

// `expression` is part of `plan`, which is simple.
Value evaluate_in_plan(EmbeddedStatement::Plan& plan, const sql::Expression& expression,
                       const VariableScope& scope, ExecutionContext& context) {
  auto& pool = plan.idle_evaluators;
  if (pool.empty())
    pool.push_back(std::make_unique<SimpleEvaluator>(plan.prepared->get_plan(), context));
  std::unique_ptr<SimpleEvaluator> state = std::move(pool.back());
  pool.pop_back();
  state->runtime.replace_context(context);
  const std::span<Value> parameters = state->evaluator.get_parameters();
  for (std::size_t index = 0; index < parameters.size(); ++index)
    parameters[index] = plan.uses[index].get_value(scope);
  Value result = state->evaluator.evaluate_expression(expression);
  state->evaluator.clear_values();
  state->runtime.release_all_memory();
  if (pool.size() < kMaxIdleEvaluatorCount) pool.push_back(std::move(state));
  return result;
}

}  // namespace

void ValueBuffer::append_value(Value value, ExecutionContext& context) {
  constexpr std::size_t kChargeStep = std::size_t{64} << 10;
  uncharged_size_ += sizeof(Value) + value.get_heap_size();
  values_.push_back(std::move(value));
  if (uncharged_size_ < kChargeStep) return;
  if (!account_) account_ = std::make_unique<sql::StatementRuntime>(context);
  account_->charge_memory(std::exchange(uncharged_size_, 0));
}

EmbeddedStatement::EmbeddedStatement(const EmbeddedSql& source)
    : data_{.shape = std::make_shared<const sql::StatementShape>(
                sql::StatementShape{.syntax = source.syntax}),
            .has_shape_syntax = true,
            .text = source.text},
      name_scope_(source.scope) {}

EmbeddedStatement::PlanPtr EmbeddedStatement::get_plan(const VariableScope& scope,
                                                       ExecutionContext& context) {
  if (!scope.owner.is_newer_than_snapshot()) return find_or_make_plan(scope, context);
  // The migration that has replaced the body may also have given its names other meanings.
  try {
    PlanPtr plan = find_or_make_plan(scope, context);
    if (plan->prepared->get_read_set().is_current(context.access, ReadMode::kLatest)) return plan;
  } catch (const SqlException& exception) {
    const std::string_view code = exception.get_error().sqlstate.code;
    if (!code.starts_with("42") && code != sqlstate::kInvalidSchemaName.code) throw;
  }
  sql::throw_concurrent_definition_change();
}

EmbeddedStatement::PlanPtr EmbeddedStatement::find_or_make_plan(const VariableScope& scope,
                                                                ExecutionContext& context) {
  scope.owner.update_layouts();
  const auto match = std::ranges::find_if(plans_, [&](const PlanPtr& plan) {
    return plan->prepared->get_read_set().matches_session(context) &&
           plan->transition_trigger_id == get_transition_trigger_id(context) &&
           (!plan->conflict_setting ||
            plan->conflict_setting == read_conflict_setting(context.session)) &&
           std::ranges::all_of(plan->uses,
                               [&](const VariableUse& use) { return use.matches_scope(scope); });
  });
  if (match != plans_.end()) {
    PlanPtr plan = *match;
    if (plan->prepared->get_read_set().is_current(
            context.access, sql::get_catalog_read_mode(context.concurrency_mode)) &&
        (plan->is_simple || !sql::is_plan_outdated(plan->prepared->get_plan(), context.access))) {
      return plan;
    }
    std::erase(plans_, plan);
  }
  PlanPtr plan = make_plan(scope, context);
  // Planning may have waited for DDL.
  while (scope.owner.update_layouts()) plan = make_plan(scope, context);
  if (plans_.size() == kMaxPlanCount) plans_.erase(plans_.begin());
  return plans_.emplace_back(std::move(plan));
}

EmbeddedStatement::PlanPtr EmbeddedStatement::make_plan(const VariableScope& scope,
                                                        ExecutionContext& context,
                                                        VariableBinding binding) const {
  auto& runtime = static_cast<RoutineRuntime&>(context.get_routines());
  auto plan = std::make_shared<Plan>();
  ScopeResolver resolver(scope, name_scope_,
                         binding == VariableBinding::kParameters ? plan.get() : nullptr);
  const ScopedAssignment<sql::VariableSource*> use_variables(context.variables, &resolver);
  plan->prepared = std::make_shared<sql::PreparedPlan>(
      data_, sql::PreparedPlan::Options{{}, runtime.get_samples()}, context);
  const sql::StatementPlan& planned = plan->prepared->get_plan();
  plan->charge = runtime.charge_plan(planned, context);
  plan->transition_trigger_id = get_transition_trigger_id(context);
  plan->is_simple = is_one_expression(get_syntax(), planned) &&
                    plan->prepared->get_route().local_object_name.empty();
  if (planned.columns && !sql::is_call_without_result(get_syntax(), planned))
    resolver.set_layouts(*plan, *planned.columns);
  return plan;
}

const LayoutPtr& EmbeddedStatement::get_layout(const Plan& plan) { return plan.layout; }
const std::vector<VariableIndex>& EmbeddedStatement::get_call_targets(const Plan& plan) {
  return plan.call_targets;
}
bool EmbeddedStatement::is_simple(const Plan& plan) { return plan.is_simple; }
bool EmbeddedStatement::calls_routine(const Plan& plan) {
  return plan.prepared->get_plan().effects.calls_routine;
}

TypedValue EmbeddedStatement::describe_value(const RowLayout& columns,
                                             const LayoutPtr& first_column_layout, Value value) {
  const sql::RecordField& column = columns.fields[0];
  const LayoutPtr& layout = first_column_layout;
  const bool has_layout =
      layout && layout->type == column.type_id && !value.is_null() && layout->matches_record(value);
  return {std::move(value), column.type_id, has_layout ? layout : nullptr, column.domain_id,
          column.element_domain_id};
}

TypedValue EmbeddedStatement::evaluate_simple_plan(Plan& plan, const VariableScope& scope,
                                                   ExecutionContext& context) {
  return describe_value(
      *plan.layout, plan.first_column_layout,
      evaluate_in_plan(plan, *plan.prepared->get_plan().root.outputs[0], scope, context));
}

std::optional<TypedValue> EmbeddedStatement::evaluate_appended_elements(Plan& plan,
                                                                        VariableIndex variable,
                                                                        const VariableScope& scope,
                                                                        ExecutionContext& context) {
  if (!plan.is_simple) return std::nullopt;
  const sql::Expression& call = strip_cache(*plan.prepared->get_plan().root.outputs[0]);
  if (call.kind != sql::ExpressionKind::kCall) return std::nullopt;
  const sql::Function& function = *call.function;
  if ((function.name != "||" && function.name != "array_append" && function.name != "array_cat") ||
      function.parameter_types[0] != TypeId::kAnyCompatibleArray)
    return std::nullopt;
  const sql::Expression& array = *call.arguments[0];
  if (array.kind != sql::ExpressionKind::kParameter ||
      plan.uses[array.index].variable != variable || call.type_id != scope.values[variable].type)
    return std::nullopt;
  Value elements = evaluate_in_plan(plan, *call.arguments[1], scope, context);
  if (function.parameter_types[1] != TypeId::kAnyCompatibleArray)
    elements = Value::from_array({elements});
  return describe_value(*plan.layout, nullptr, std::move(elements));
}

QueryResult EmbeddedStatement::run_query(const VariableScope& scope, RowLimits limits,
                                         ExecutionContext& context) {
  context.session.audit_nested_statement(data_);
  while (true) {
    PlanPtr plan = get_plan(scope, context);
    if (!plan->prepared->get_plan().folded_parameter_indexes.empty())
      plan = make_plan(scope, context, VariableBinding::kConstants);
    absl::InlinedVector<Value, 8> parameters;
    for (const VariableUse& use : plan->uses) parameters.push_back(use.get_value(scope));
    QueryResult result{.layout = plan->layout, .first_column_layout = plan->first_column_layout};
    CollectingSink sink(result.values, limits.max_kept_count, context);
    const auto execution = sql::run_nested_plan(*plan->prepared, get_syntax(), parameters,
                                                limits.max_read_count, context, sink);
    if (!execution) continue;
    if (std::holds_alternative<sql::ast::Explain>(get_syntax().node)) {
      result.layout = std::make_shared<const RowLayout>(
          TypeId::kRecord, std::vector<sql::RecordField>{{"QUERY PLAN", 1, TypeId::kText}});
    }
    result.has_row_count = execution->row_count.has_value();
    result.is_write = plan->prepared->get_plan().command != sql::CommandKind::kSelect;
    if (result.has_row_count) {
      // A query with a data-modifying WITH clause runs to its end.
      result.row_count = result.is_write ? *execution->row_count
                                         : std::min(*execution->row_count, limits.max_read_count);
    } else if (result.layout) {
      result.row_count = result.values.get_values().size() / result.layout->fields.size();
    }
    return result;
  }
}

void audit_transaction_end(bool is_commit, ExecutionContext& context) {
  static const auto kShape = std::make_shared<const sql::StatementShape>(
      sql::StatementShape{.syntax = {sql::ast::SessionStatement{}}});
  context.session.audit_nested_statement(
      {.shape = kShape, .text = is_commit ? "COMMIT" : "ROLLBACK"});
}

void EmbeddedStatement::audit_execution(ExecutionContext& context) const {
  context.session.audit_nested_statement(data_);
}

std::uint64_t EmbeddedStatement::run_utility(const VariableScope& scope,
                                             ExecutionContext& context) const {
  context.session.audit_nested_statement(data_);
  scope.owner.update_layouts();
  // As in PostgreSQL, no other utility statement sees the variables.
  ScopeResolver resolver(scope, name_scope_, nullptr);
  const bool has_query = std::get_if<sql::ast::CreateTableAs>(
                             std::get_if<sql::ast::DdlStatement>(&get_syntax().node)) != nullptr;
  const ScopedAssignment<sql::VariableSource*> use_variables(context.variables,
                                                             has_query ? &resolver : nullptr);
  return sql::run_nested_utility(data_, context).row_count.value_or(0);
}

}  // namespace holdfast::routines

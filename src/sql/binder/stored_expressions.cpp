#include "sql/binder/stored_expressions.h"

#include <algorithm>

#include "sql/binder/domain_lowering.h"
#include "sql/binder/expression_analysis.h"
#include "sql/binder/expression_builder.h"
#include "sql/binder/expression_lowering.h"
#include "sql/catalog/index_versions.h"
#include "sql/catalog/sequences.h"
#include "sql/resolved/dependencies.h"
#include "sql/resolved/tree_encoding.h"
#include "sql/resolver/resolver.h"

namespace holdfast::sql {
namespace {

Scope make_row_scope(BinderState& state, Slot first_slot) {
  return {.state = state, .relations = {{.first_slot = first_slot}}};
}

// Arguments: the message, the detail and the hint of a Refusal, then any values.
Value evaluate_refusal(Arguments arguments, const CallContext& /*context*/) {
  const auto get_text = [&](std::size_t index) {
    return std::string(arguments[index].get_string());
  };
  throw_refusal({get_text(0), get_text(1), get_text(2)});
}

// The call reads the columns that `expression` reads, so that an update of one evaluates it.
ResolvedPtr make_refusal_call(const StoredExpression& expression, const Refusal& refusal,
                              const ExpressionOptions& options) {
  ResolvedList arguments;
  for (const std::string* text : {&refusal.message, &refusal.detail, &refusal.hint}) {
    arguments.push_back(
        make_resolved(resolved::Constant{Value::from_string(*text)}, {TypeId::kText}));
  }
  if (options.table != nullptr) {
    for (const auto& [table_id, number] :
         collect_dependencies(expression, options.table->id).columns) {
      if (table_id != options.table->id) continue;
      arguments.push_back(make_resolved(resolved::Column{.number = number},
                                        {options.table->get_column(number).type_id}));
    }
  }
  const TypeId type = options.target_type != TypeId::kUnspecified ? options.target_type
                      : expression.bytes.empty()                  ? TypeId::kText
                                                 : decode_expression(expression)->type.id;
  return make_resolved(resolved::Call{get_refusal_function().id}, {type}, std::move(arguments));
}

ExpressionPtr lower_stored_expression(Scope& scope, const StoredExpression& expression,
                                      const ExpressionOptions& options) {
  return lower_expression(scope, decode_with_cast(expression, options, scope.state.context));
}

ExpressionOptions make_column_options(const TableDefinition* table,
                                      const ColumnDefinition& column) {
  return {.table = table,
          .target_type = column.type_id,
          .target_modifier = column.type_modifier,
          .target_column_name = column.name};
}

ExpressionPtr lower_key(Scope& scope, const TableDefinition& table, const IndexKey& key,
                        Slot first_slot) {
  return key.column_number == 0
             ? lower_stored_expression(scope, key.expression, {.table = &table})
             : make_slot(first_slot + static_cast<Slot>(key.column_number - 1), key.type_id);
}

void lower_index(Scope& scope, const TableDefinition& table, Slot first_slot, BoundIndex& index) {
  index.keys.clear();
  for (const IndexKey& key : index.definition->keys)
    index.keys.push_back(lower_key(scope, table, key, first_slot));
  if (index.definition->predicate.is_empty()) return;
  index.predicate = lower_stored_expression(scope, index.definition->predicate,
                                            {.table = &table, .target_type = TypeId::kBool});
}

}  // namespace

const Function& get_refusal_function() {
  static const Function kFunction =
      make_internal_function("refused definition", {.name = "refused_definition",
                                                    .parameter_types = {TypeId::kAny},
                                                    .result_type = TypeId::kAny,
                                                    .evaluate = evaluate_refusal,
                                                    .volatility = Volatility::kVolatile,
                                                    .is_strict = false,
                                                    .is_variadic = true});
  return kFunction;
}

ResolvedPtr decode_with_cast(const StoredExpression& expression, const ExpressionOptions& options,
                             const BindingContext& context) {
  if (expression.refusal) return make_refusal_call(expression, *expression.refusal, options);
  const ResolvedPtr tree = decode_expression(expression);
  return coerce_to_target(strip_implicit_casts(tree), options, context);
}

StandaloneExpression lower_standalone_expression(const ResolvedPtr& expression,
                                                 const ExpressionOptions& options,
                                                 const BindingContext& context) {
  const bool is_generation = options.construct == "column generation expressions";
  BinderState state{
      .context = context,
      .ignores_session_settings = is_generation || options.construct.starts_with("index")};
  if (options.table != nullptr) allocate_row_slots(state.statement, *options.table, {});
  Scope scope = make_row_scope(state, 0);
  StandaloneExpression result{.expression = lower_expression(scope, expression)};
  result.volatility = result.expression->volatility;
  // As in PostgreSQL, a generated value follows settings that do not count for its volatility.
  if (is_generation) {
    state.ignores_session_settings = false;
    result.expression = lower_expression(scope, expression);
  }
  result.slot_count = static_cast<Slot>(state.statement.slots.size());
  for (const Slot slot : get_slots(*result.expression)) {
    result.referenced_columns.push_back(static_cast<ColumnNumber>(slot + 1));
  }
  return result;
}

ExpressionPtr bind_column_default(BinderState& state, const ColumnDefinition& column) {
  const StoredExpression expression = find_effective_default(column, state.context.catalog);
  if (column.is_dropped || expression.is_empty()) {
    return make_constant({}, column.type_id, column.type_modifier);
  }
  Scope scope{.state = state};
  ExpressionPtr value =
      lower_stored_expression(scope, expression, make_column_options(nullptr, column));
  if (column.identity == IdentityKind::kNone) return value;
  return rewrite_expression(value, [](const ExpressionPtr& node) -> ExpressionPtr {
    if (node->function == nullptr || node->function->name != "nextval") return nullptr;
    Expression call = *node;
    call.function = &get_identity_function();
    return make_expression(std::move(call));
  });
}

std::vector<BoundIndex> bind_indexes(BinderState& state, const TableDefinition& table,
                                     Slot first_slot) {
  const ScopedAssignment guard(state.ignores_session_settings, true);
  Scope scope = make_row_scope(state, first_slot);
  std::vector<BoundIndex> indexes;
  for (const IndexDefinition& definition : table.indexes) {
    BoundIndex& index = indexes.emplace_back(BoundIndex{.definition = &definition});
    index.is_outdated = is_index_outdated(definition);
    lower_index(scope, table, first_slot, index);
    const auto is_stable = [](const ExpressionPtr& expression) {
      return expression && expression->volatility == Volatility::kStable;
    };
    index.depends_on_interval_style =
        is_stable(index.predicate) || std::ranges::any_of(index.keys, is_stable);
    index.is_outdated |= index.depends_on_interval_style;
    // The session of each writer has decided which rows such an index has.
    index.is_outdated |=
        definition.reads_session_abbreviations && has_zone_abbreviation(definition.predicate);
  }
  return indexes;
}

std::vector<BoundIndex> bind_written_indexes(BinderState& state, const TableDefinition& table,
                                             Slot first_slot) {
  std::vector<BoundIndex> indexes = bind_indexes(state, table, first_slot);
  const ScopedAssignment settings_guard(state.ignores_session_settings, true);
  const ScopedAssignment abbreviation_guard(state.reads_session_abbreviations, true);
  Scope scope = make_row_scope(state, first_slot);
  for (BoundIndex& index : indexes) {
    index.has_reverse_entries = has_reverse_entries(*index.definition);
    if (index.definition->reads_session_abbreviations) lower_index(scope, table, first_slot, index);
  }
  return indexes;
}

ExpressionList bind_partition_keys(BinderState& state, const TableDefinition& table,
                                   Slot first_slot) {
  const ScopedAssignment guard(state.ignores_session_settings, true);
  Scope scope = make_row_scope(state, first_slot);
  ExpressionList keys;
  for (const IndexKey& key : table.partition_keys)
    keys.push_back(lower_key(scope, table, key, first_slot));
  return keys;
}

ExpressionList bind_checks(BinderState& state, const TableDefinition& table, Slot first_slot) {
  Scope scope = make_row_scope(state, first_slot);
  ExpressionList checks;
  for (const CheckDefinition& check : table.checks) {
    checks.push_back(lower_stored_expression(scope, check.expression,
                                             {.table = &table, .target_type = TypeId::kBool}));
  }
  return checks;
}

std::vector<BoundGeneration> bind_generations(BinderState& state, const TableDefinition& table,
                                              Slot first_slot) {
  Scope scope = make_row_scope(state, first_slot);
  std::vector<BoundGeneration> generations;
  for (const ColumnDefinition& column : table.columns) {
    if (!column.is_generated()) continue;
    generations.push_back(
        {column.number, lower_stored_expression(scope, column.generation_expression,
                                                make_column_options(&table, column))});
  }
  return generations;
}

}  // namespace holdfast::sql

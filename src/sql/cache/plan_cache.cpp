#include "sql/cache/plan_cache.h"

#include <algorithm>

#include "common/check.h"
#include "common/overloaded.h"
#include "common/scoped_assignment.h"
#include "sql/catalog/index_versions.h"
#include "sql/catalog/standard_functions.h"
#include "sql/planner/plan_encoding.h"
#include "sql/planner/planner.h"
#include "sql/resolver/literals.h"
#include "sql/statistics/statement_statistics.h"
#include "sql/types/enum_type.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/type_info.h"
#include "sql/types/wire_format.h"
#include "txn/table_lock_key.h"

namespace holdfast::sql {
namespace {

constexpr std::size_t kMaxPlansPerShape = 16;

std::string_view get_shape_key(const StatementData& statement) {
  return {reinterpret_cast<const char*>(&statement.shape->id), sizeof(statement.shape->id)};
}

std::string_view get_token_text(const StatementData& statement, std::size_t index,
                                bool includes_sign = false) {
  const LiteralToken& token = statement.literals[index];
  const std::size_t sign_size = includes_sign ? 1 : 0;
  return std::string_view(statement.text).substr(token.offset - sign_size, token.size + sign_size);
}

// A signed number has two candidates, because the grammar may fold the sign into the literal.
std::vector<ast::Location> list_literal_locations(const StatementData& statement) {
  std::vector<ast::Location> locations;
  for (const LiteralToken& token : statement.literals) {
    const auto location = static_cast<ast::Location>(token.offset);
    if (token.has_minus_sign) locations.push_back(location - 1);
    locations.push_back(location);
  }
  return locations;
}

const ast::Query& get_query(const ast::Statement& syntax) {
  return *std::visit(Overloaded{[](const ast::QueryPtr& query) { return query.get(); },
                                [](const auto& node) -> const ast::Query* {
                                  if constexpr (requires { node.query; }) return node.query.get();
                                  HOLDFAST_UNREACHABLE();
                                }},
                     syntax.node);
}

// Covers the plan, the table definitions that it holds and its idle executors.
std::size_t estimate_plan_size(const StatementPlan& plan, std::size_t text_size) {
  return (std::size_t{16} << 10) * (1 + plan.table_locks.size()) + 64 * text_size +
         512 * std::size_t{plan.slot_count};
}

// Waits for the DDL in progress on the tables that `catalog` has found. Returns whether the
// statement then sees other definitions, which may also have been published during the binding.
bool wait_for_new_definitions(const CatalogReader& catalog, ExecutionContext& context) {
  DataAccess& access = context.access;
  for (const auto& [id, table] : catalog.get_found_tables()) {
    if (access.get_locks().is_key_contended(kTableLockSpace, make_table_lock_key(id),
                                            LockMode::kAccessShare))
      lock_table(access, id, LockMode::kAccessShare);
  }
  access.get_reader().refresh_snapshot();
  return !catalog.get_read_set().is_current(access,
                                            get_catalog_read_mode(context.concurrency_mode));
}

// Returns `bind()`. In a distributed database, only a statement that is being described has a
// statement snapshot. That may lack DDL that is prepared here and already visible on another pair.
BoundPlan bind_after_prepared_ddl(ExecutionContext& context, const auto& bind) {
  if (context.distribution == nullptr ||
      context.concurrency_mode != ConcurrencyMode::kStatementSnapshot)
    return bind();
  try {
    if (BoundPlan bound = bind(); !context.access.has_hidden_prepared_version()) return bound;
  } catch (const SqlException& exception) {
    if (!context.access.has_hidden_prepared_version() ||
        exception.get_error().sqlstate.code.starts_with("57"))
      throw;
  }
  {
    // Reads of the latest catalog wait for such DDL.
    const ScopedAssignment mode(context.concurrency_mode, ConcurrencyMode::kTwoPhaseLocking);
    bind();
  }
  context.access.get_reader().refresh_snapshot();
  return bind();
}

}  // namespace

PreparedPlan::PreparedPlan(const StatementData& statement, const Options& options,
                           ExecutionContext& context)
    : requested_types_(options.parameters.types.begin(), options.parameters.types.end()) {
  const ast::Statement syntax = get_own_syntax(statement);
  while (true) {
    CatalogReader catalog(context);
    std::exception_ptr failure;
    try {
      plan_query(statement, syntax, options, catalog, context);
      return;
    } catch (const SqlException& exception) {
      // A migration can cure errors about names, types and literals, and REFRESH that about an
      // unpopulated view. A cancel must end the statement.
      const SqlState state = exception.get_error().sqlstate;
      if (!state.code.starts_with("42") && !state.code.starts_with("22") &&
          state != sqlstate::kObjectNotInPrerequisiteState)
        throw;
      failure = std::current_exception();
    }
    if (!takes_table_locks(syntax, context) || !wait_for_new_definitions(catalog, context))
      std::rethrow_exception(failure);
  }
}

void PreparedPlan::plan_query(const StatementData& statement, const ast::Statement& syntax,
                              const Options& options, CatalogReader& catalog,
                              ExecutionContext& context) {
  const auto* session_statement = std::get_if<ast::SessionStatement>(&syntax.node);
  std::vector<TypeId> parameter_types = requested_types_;
  if (session_statement != nullptr) {
    const std::vector<ast::TypeName>& names = session_statement->parameter_types;
    parameter_types.resize(std::max(parameter_types.size(), names.size()));
    for (std::size_t index = 0; index < names.size(); ++index) {
      // Only PREPARE itself resolves the names, whose meanings may change afterwards.
      if (parameter_types[index] != TypeId{0}) continue;
      const ResolvedType type = resolve_type_or_domain(names[index], catalog);
      parameter_types[index] = get_declared_type(type.type_id, type.domain_id);
    }
  }
  const std::vector<ast::Location> locations =
      options.is_shared ? list_literal_locations(statement) : std::vector<ast::Location>();
  // As in PostgreSQL, the query of a COPY sees no parameter, so a reference to one fails with
  // 42P02.
  const bool hides_parameters =
      syntax.parameter_count > 0 && std::holds_alternative<ast::CopyTo>(syntax.node);
  if (hides_parameters) parameter_types.clear();

  PlanningStatistics statistics(context, options.samples,
                                options.parameters.values.value_or(std::span<const Value>()));
  set_plan(plan_statement(
      get_query(syntax),
      {.parameter_count = hides_parameters ? 0 : syntax.parameter_count,
       .parameter_types = parameter_types,
       .parameter_values = options.parameters.values,
       .literal_locations = locations,
       .route = context.distribution != nullptr ? &route_ : nullptr,
       .part = options.part,
       .is_for_cursor = session_statement != nullptr &&
                        std::holds_alternative<DeclareCursorCommand>(session_statement->command),
       .is_for_explain = std::holds_alternative<ast::Explain>(syntax.node),
       .is_only_described = !options.parameters.values,
       .statistics = &statistics},
      {get_function_registry(), catalog, context}));
  assumptions_ = statistics.take_assumptions(get_plan());
  is_provisional_ = !options.parameters.values &&
                    (statistics.was_used() || !get_plan().folded_parameter_indexes.empty());
  if (options.parameters.values) folded_values_ = encode_folded_values(*options.parameters.values);
  read_set_ = catalog.get_read_set();
  outdated_table_ids_ = find_outdated_tables(list_written_tables(get_plan()), catalog);
  if (options.is_shared) bind_literals(statement);
}

std::string PreparedPlan::encode_folded_values(std::span<const Value> parameters) const {
  std::string bytes;
  for (const std::uint32_t index : get_plan().folded_parameter_indexes) {
    if (index < parameters.size()) append_stored_value(bytes, parameters[index]);
  }
  return bytes;
}

void PreparedPlan::bind_literals(const StatementData& statement) {
  std::size_t location_index = 0;
  for (std::size_t index = 0; index < statement.literals.size(); ++index) {
    LiteralBinding& binding = literal_bindings_.emplace_back();
    const bool has_sign = statement.literals[index].has_minus_sign;
    binding.includes_sign =
        has_sign && get_plan().literal_types[location_index] != TypeId::kUnspecified;
    const std::size_t literal_index = location_index + (has_sign && !binding.includes_sign ? 1 : 0);
    binding.type = get_plan().literal_types[literal_index];
    binding.literal_index = literal_index;
    if (binding.type == TypeId::kUnspecified) {
      binding.constant_token = get_token_text(statement, index);
    }
    location_index += has_sign ? 2 : 1;
  }
}

bool PreparedPlan::matches_statement(const StatementData& statement,
                                     std::span<const TypeId> parameter_types) const {
  // The inferred types do not match, because a use of a parameter may precede its inference.
  if (!std::ranges::equal(parameter_types, requested_types_)) return false;
  for (std::size_t index = 0; index < literal_bindings_.size(); ++index) {
    const LiteralBinding& binding = literal_bindings_[index];
    if (binding.type == TypeId::kUnspecified &&
        binding.constant_token != get_token_text(statement, index)) {
      return false;
    }
  }
  return true;
}

bool PreparedPlan::has_session_dependent_literal(const StatementData& statement) const {
  std::string buffer;
  for (std::size_t index = 0; index < literal_bindings_.size(); ++index) {
    const TypeId type = literal_bindings_[index].type;
    const std::string_view token = get_token_text(statement, index);
    if (type != TypeId::kUnspecified && token.front() == '\'' &&
        is_text_format_session_dependent(type) &&
        !parse_in_any_session(type, unquote_string_token(token, buffer))) {
      return true;
    }
  }
  return get_plan().has_session_dependent_literal;
}

OpenQuery PreparedPlan::open_query(std::span<const Value> literals, DataAccess& access) {
  if (encoded_plan_ == nullptr) {
    encoded_plan_ = std::make_shared<const std::string>(
        encode_plan(get_plan(), [&] { access.check_interrupts(); }));
  }
  OpenQuery query{encoded_plan_};
  for (const Value& literal : literals) append_stored_value(query.literals, literal);
  return query;
}

bool PreparedPlan::parse_literals(const StatementData& statement, const FormatSettings& settings,
                                  LiteralValues& values) const {
  std::string buffer;
  values.resize(get_plan().literal_types.size());
  try {
    for (std::size_t index = 0; index < literal_bindings_.size(); ++index) {
      const LiteralBinding& binding = literal_bindings_[index];
      if (binding.type == TypeId::kUnspecified) continue;
      const std::string_view token = get_token_text(statement, index, binding.includes_sign);
      values[binding.literal_index] = parse_text_value(
          binding.type, token.front() == '\'' ? unquote_string_token(token, buffer) : token,
          settings);
    }
  } catch (const SqlException&) {
    return false;
  }
  return true;
}

bool PreparedPlan::suits_values(std::span<const Value> parameters, std::span<const Value> literals,
                                SampleCache& samples, ExecutionContext& context) {
  return !is_provisional_ && encode_folded_values(parameters) == folded_values_ &&
         (assumptions_ == nullptr ||
          assumptions_->test_values(parameters, literals, samples, context));
}

BoundPlan PlanCache::bind_plan(const StatementData& statement, const PlanParameters& parameters,
                               ExecutionContext& context) {
  return bind_after_prepared_ddl(context, [&]() -> BoundPlan {
    PlanList outdated_plans;
    BoundPlan bound = find_plan(statement, parameters, context, outdated_plans);
    if (bound.plan != nullptr) return bound;
    ++statistics_.plan_count;
    bound.plan = std::make_shared<PreparedPlan>(
        statement, PreparedPlan::Options{parameters, samples_, /*is_shared=*/true}, context);
    if (bound.plan->parse_literals(statement, context.get_literal_settings(), bound.literals)) {
      if (statement.shape->is_cacheable) add_plan(statement, bound.plan, outdated_plans);
      return bound;
    }
    // The binder must report an invalid literal.
    ++statistics_.plan_count;
    return {std::make_shared<PreparedPlan>(statement, PreparedPlan::Options{parameters, samples_},
                                           context)};
  });
}

ExecutablePlanPtr PlanCache::get_plan(const OpenQuery& query, DataAccess& access) {
  if (const ExecutablePlanPtr* plan = decoded_plans_.find_value(*query.plan)) return *plan;
  auto plan = std::make_shared<ExecutablePlan>(
      decode_plan(*query.plan, [&] { access.check_interrupts(); }));
  constexpr std::size_t kEncodedBytesPerTextByte = 4;
  decoded_plans_.insert_value(
      *query.plan, plan,
      estimate_plan_size(plan->get_plan(), query.plan->size() / kEncodedBytesPerTextByte));
  return plan;
}

BoundPlan PlanCache::find_plan(const StatementData& statement, const PlanParameters& parameters,
                               ExecutionContext& context, PlanList& outdated_plans) {
  BoundPlan bound;
  const std::shared_ptr<const PlanList>* entry = plans_.find_value(get_shape_key(statement));
  if (entry == nullptr) return bound;
  // The tests below may suspend.
  const std::shared_ptr<const PlanList> plans = *entry;
  for (const PreparedPlanPtr& plan : *plans) {
    if (!plan->matches_statement(statement, parameters.types) ||
        !plan->get_read_set().matches_session(context))
      continue;
    if (!plan->get_read_set().is_current(context.access,
                                         get_catalog_read_mode(context.concurrency_mode)) ||
        is_plan_outdated(plan->get_plan(), context.access) ||
        (parameters.values && plan->is_provisional())) {
      outdated_plans.push_back(plan);
    } else if (plan->parse_literals(statement, context.get_literal_settings(), bound.literals) &&
               (!parameters.values ||
                plan->suits_values(*parameters.values, bound.literals, samples_, context))) {
      bound.plan = plan;
      break;
    }
  }
  return bound;
}

void PlanCache::add_plan(const StatementData& statement, PreparedPlanPtr plan,
                         const PlanList& outdated_plans) {
  PlanList plans;
  if (const std::shared_ptr<const PlanList>* entry = plans_.find_value(get_shape_key(statement)))
    plans = **entry;
  for (const PreparedPlanPtr& outdated_plan : outdated_plans) std::erase(plans, outdated_plan);
  if (plans.size() == kMaxPlansPerShape) plans.erase(plans.begin());
  plans.push_back(std::move(plan));
  std::size_t size = 0;
  for (const PreparedPlanPtr& kept_plan : plans) {
    size += estimate_plan_size(kept_plan->get_plan(), statement.text.size());
  }
  plans_.insert_value(get_shape_key(statement), std::make_shared<const PlanList>(std::move(plans)),
                      size);
}

}  // namespace holdfast::sql

#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/lru_cache.h"
#include "sql/cache/executable_plan.h"
#include "sql/cache/statement_cache.h"
#include "sql/distribution/statement_route.h"
#include "sql/statistics/plan_assumptions.h"

namespace holdfast::sql {

// Returns whether the statement waits for DDL in progress, which a snapshot reader does not.
inline bool takes_table_locks(const ast::Statement& syntax, const ExecutionContext& context) {
  return syntax.has_write_or_lock ? !context.is_read_only : context.locks_read_tables;
}

struct PlanParameters {
  std::span<const TypeId> types;
  // Absent if the statement is only described, so that any plan will do.
  std::optional<std::span<const Value>> values;
};
struct QueryPart;
struct SplitPlan;

// The plan of a statement, and the conditions under which it may be reused.
class PreparedPlan : public ExecutablePlan {
 public:
  struct Options {
    PlanParameters parameters;
    SampleCache& samples;
    // Binds the statement's literals as parameters where the planner can.
    bool is_shared = false;
    QueryPart* part = nullptr;  // Null: the whole query.
  };

  // Plans the query of `statement`, which is a query, EXPLAIN, COPY TO, DECLARE or PREPARE. It
  // always binds the statement's own text, so that error positions are right.
  PreparedPlan(const StatementData& statement, const Options& options, ExecutionContext& context);

  [[nodiscard]] const CatalogReadSet& get_read_set() const { return read_set_; }
  [[nodiscard]] std::span<const TypeId> get_requested_types() const { return requested_types_; }
  // Empty unless the database is distributed.
  [[nodiscard]] const StatementRoute& get_route() const { return route_; }
  // The tables that the plan may write, and that had an outdated index when it was made.
  [[nodiscard]] std::span<const ObjectId> get_outdated_table_ids() const {
    return outdated_table_ids_;
  }
  // May suspend. Precondition: the plan can pause.
  [[nodiscard]] OpenQuery open_query(std::span<const Value> literals, DataAccess& access);
  // Precondition: the plan serves `statement`.
  [[nodiscard]] bool has_session_dependent_literal(const StatementData& statement) const;

  // Returns whether the plan serves `statement`, which has the shape that it was made for.
  [[nodiscard]] bool matches_statement(const StatementData& statement,
                                       std::span<const TypeId> parameter_types) const;

  // Returns false if a literal of `statement` is not valid input for its type.
  [[nodiscard]] bool parse_literals(const StatementData& statement, const FormatSettings& settings,
                                    LiteralValues& values) const;
  // Returns whether the plan is valid and efficient for these values. May suspend.
  [[nodiscard]] bool suits_values(std::span<const Value> parameters,
                                  std::span<const Value> literals, SampleCache& samples,
                                  ExecutionContext& context);
  // Returns whether it was made only to describe a statement whose plan depends on its parameters.
  [[nodiscard]] bool is_provisional() const { return is_provisional_; }

  std::shared_ptr<const SplitPlan> split_plan;  // See get_split_plan().

 private:
  // How the plan uses one LiteralToken.
  struct LiteralBinding {
    TypeId type = TypeId::kUnspecified;  // kUnspecified: the plan holds `constant_token`.
    std::size_t literal_index = 0;       // In StatementPlan::literal_types.
    bool includes_sign = false;
    std::string constant_token;
  };

  void plan_query(const StatementData& statement, const ast::Statement& syntax,
                  const Options& options, CatalogReader& catalog, ExecutionContext& context);
  void bind_literals(const StatementData& statement);
  [[nodiscard]] std::string encode_folded_values(std::span<const Value> parameters) const;

  CatalogReadSet read_set_;
  std::vector<TypeId> requested_types_;
  std::vector<ObjectId> outdated_table_ids_;
  std::vector<LiteralBinding> literal_bindings_;
  StatementRoute route_;
  std::unique_ptr<PlanAssumptions> assumptions_;  // May be null.
  bool is_provisional_ = false;
  std::string folded_values_;  // See StatementPlan::folded_parameter_indexes.
  SharedBytes encoded_plan_;   // Null until a query is opened.
};

using PreparedPlanPtr = std::shared_ptr<PreparedPlan>;

// The plan of a statement, with the values of its literals.
struct BoundPlan {
  PreparedPlanPtr plan;
  LiteralValues literals;
  ShardList shards;  // In a distributed database, those of its shard keys.
};

// Keeps a few plans for each statement shape. They differ in their parameter types, in the literals
// that had to stay constants, or in the row counts for which they were chosen.
class PlanCache {
 public:
  PlanCache(std::size_t capacity_bytes, CacheStatistics& statistics)
      : statistics_(statistics),
        plans_(capacity_bytes),
        decoded_plans_(capacity_bytes / 4),
        samples_(capacity_bytes / 2) {}

  // Returns a plan that is current in the statement's view of the catalog. May suspend.
  BoundPlan bind_plan(const StatementData& statement, const PlanParameters& parameters,
                      ExecutionContext& context);
  // Decodes the plan of `query`, unless an equal one is cached. May suspend.
  ExecutablePlanPtr get_plan(const OpenQuery& query, DataAccess& access);

  [[nodiscard]] SampleCache& get_samples() { return samples_; }
  [[nodiscard]] std::size_t get_size_bytes() const {
    return plans_.get_size_bytes() + decoded_plans_.get_size_bytes();
  }

 private:
  using PlanList = std::vector<PreparedPlanPtr>;

  // `outdated_plans` receives the plans that a new one should replace.
  BoundPlan find_plan(const StatementData& statement, const PlanParameters& parameters,
                      ExecutionContext& context, PlanList& outdated_plans);
  void add_plan(const StatementData& statement, PreparedPlanPtr plan,
                const PlanList& outdated_plans);

  CacheStatistics& statistics_;
  LruCache<std::shared_ptr<const PlanList>> plans_;  // By shape id. The oldest plan is first.
  LruCache<ExecutablePlanPtr> decoded_plans_;        // By OpenQuery::plan.
  SampleCache samples_;
};

}  // namespace holdfast::sql

#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/cache/lru_cache.h"
#include "sql/cache/statement_cache.h"
#include "sql/executor/plan_executor.h"

namespace holdfast::sql {

// Returns whether the statement waits for DDL in progress, which a snapshot reader does not.
inline bool takes_table_locks(const ast::Statement& syntax, const ExecutionContext& context) {
  return syntax.has_write_or_lock ? !context.is_read_only : context.locks_read_tables;
}

using LiteralValues = absl::InlinedVector<Value, 4>;

// A plan, the conditions under which it may be reused, and executors that are ready to run it.
class PreparedPlan {
 public:
  struct Options {
    std::span<const TypeId> parameter_types;
    // Binds the statement's literals as parameters where the planner can.
    bool is_shared = false;
    std::optional<TreeId> resumed_tree_id;
    std::span<const TableStatistics> table_statistics;
  };

  // Plans the query of `statement`, which is a query, EXPLAIN, COPY TO, DECLARE or PREPARE. It
  // always binds the statement's own text, so that error positions are right.
  PreparedPlan(const StatementData& statement, const Options& options, ExecutionContext& context);

  [[nodiscard]] const StatementPlan& get_plan() const { return *plan_; }
  [[nodiscard]] const CatalogReadSet& get_read_set() const { return read_set_; }
  // The description of the query itself.
  [[nodiscard]] const std::shared_ptr<const StatementDescription>& get_description() const {
    return description_;
  }
  // The tables that the plan may write, and that had an outdated index when it was made.
  [[nodiscard]] std::span<const ObjectId> get_outdated_table_ids() const {
    return outdated_table_ids_;
  }
  // Returns the entries from which a later step can bind the same query, whatever DDL commits
  // meanwhile. Those that the table locks protect are omitted.
  [[nodiscard]] CatalogEntries list_unlocked_entries() const;
  // Precondition: the plan serves `statement`.
  [[nodiscard]] bool has_session_dependent_literal(const StatementData& statement) const;

  // Returns whether the plan serves `statement`, which has the shape that it was made for.
  [[nodiscard]] bool matches_statement(const StatementData& statement,
                                       std::span<const TypeId> parameter_types) const;

  // Appends the values of the literals of `statement` that the plan binds as parameters. Returns
  // false if one is not valid input for its type.
  [[nodiscard]] bool parse_literals(const StatementData& statement, const FormatSettings& settings,
                                    LiteralValues& values) const;
  // Calls `execute` with an executor that has these values.
  void use_executor(std::span<const Value> parameters, std::span<const Value> literals,
                    ExecutionContext& context, absl::FunctionRef<void(PlanExecutor&)> execute);

 private:
  // How the plan uses one LiteralToken.
  struct LiteralBinding {
    TypeId type = TypeId::kUnspecified;  // kUnspecified: the plan holds `constant_token`.
    std::size_t parameter_index = 0;
    bool includes_sign = false;
    std::string constant_token;
  };

  using ExecutorPool = std::vector<std::unique_ptr<PlanExecutor>>;

  void plan_query(const StatementData& statement, const ast::Statement& syntax,
                  const Options& options, CatalogReader& catalog, ExecutionContext& context);
  void bind_literals(const StatementData& statement);

  // The write thread reads it while the worker changes the reference count before it.
  alignas(kFalseSharingSize) StatementPlanPtr plan_;
  CatalogReadSet read_set_;
  std::shared_ptr<const StatementDescription> description_;
  std::vector<TypeId> requested_types_;
  std::vector<ObjectId> outdated_table_ids_;
  std::vector<LiteralBinding> literal_bindings_;
  // Each thread keeps its idle executors in its own CPU cache.
  ExecutorPool worker_executors_;
  alignas(kFalseSharingSize) ExecutorPool write_thread_executors_;
};

using PreparedPlanPtr = std::shared_ptr<PreparedPlan>;

// Keeps a few plans for each statement shape. They differ in their parameter types, or in the
// literals that had to stay constants.
class PlanCache {
 public:
  PlanCache(std::size_t capacity_bytes, CacheStatistics& statistics)
      : statistics_(statistics), plans_(capacity_bytes) {}

  // Returns a plan that is current in the statement's view of the catalog. May suspend.
  PreparedPlanPtr get_plan(const StatementData& statement, std::span<const TypeId> parameter_types,
                           ExecutionContext& context);

  [[nodiscard]] std::size_t get_size_bytes() const { return plans_.get_size_bytes(); }

 private:
  PreparedPlanPtr find_plan(const StatementData& statement, std::span<const TypeId> parameter_types,
                            const ExecutionContext& context);
  void add_plan(const StatementData& statement, PreparedPlanPtr plan,
                const PreparedPlanPtr& replaced_plan);

  CacheStatistics& statistics_;
  LruCache<std::vector<PreparedPlanPtr>> plans_;  // By shape id. The newest plan is first.
};

}  // namespace holdfast::sql

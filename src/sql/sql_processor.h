#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/distribution/remote_operation.h"
#include "sql/execution_context.h"
#include "sql/session_command.h"
#include "sql/statement_result.h"
#include "sql/types/value.h"

namespace holdfast::sql {

enum class StatementKind : std::uint8_t {
  kSessionCommand,
  kReadOnlyQuery,  // SELECT, VALUES, EXPLAIN or COPY TO without a locking clause or nested DML.
  kCopyIn,
  kOther,  // DML, locking queries, DDL, LOCK TABLE, SET CONSTRAINTS, VACUUM and so on.
};

struct BoundPlan;
class PlanCache;
class StatementCache;
struct StatementCall;
struct StatementData;

// One parsed statement. Immutable for its users, and cheap to copy. Only the SqlProcessor that
// parsed it may run it.
class Statement {
 public:
  explicit Statement(std::shared_ptr<const StatementData> data) : data_(std::move(data)) {}

  [[nodiscard]] StatementKind get_kind() const;
  [[nodiscard]] bool is_table_lock() const;
  [[nodiscard]] bool is_ddl() const;
  [[nodiscard]] bool is_call() const;  // Also true for DO.
  [[nodiscard]] bool is_do_block() const;
  [[nodiscard]] bool is_set_constraints() const;
  [[nodiscard]] bool is_inner() const { return is_inner_; }
  // Precondition: the kind is kSessionCommand.
  [[nodiscard]] const SessionCommand& get_session_command() const;
  // Precondition: the statement is DECLARE or PREPARE.
  [[nodiscard]] Statement get_inner_statement() const;
  // Returns text that parse_script() turns into this statement alone; for an inner statement, into
  // the enclosing one. Sessions mirror statements as this text.
  [[nodiscard]] std::string_view get_text() const;
  // Returns the byte offset of get_text() in the script that was parsed.
  [[nodiscard]] std::size_t get_script_offset() const;
  [[nodiscard]] const StatementData& get_data() const { return *data_; }

 private:
  friend class SqlProcessor;

  std::shared_ptr<const StatementData> data_;
  bool is_inner_ = false;
};

// Longer text is not cached, and parsing it fails if the memory budget is exhausted.
inline constexpr std::size_t kMaxCachedTextSize = std::size_t{16} << 10;

struct CacheStatistics {
  std::uint64_t parse_count = 0;  // Scripts that parse_script() could not take from the cache.
  std::uint64_t plan_count = 0;   // Plans made.
  std::size_t size_bytes = 0;     // An estimate.
};

struct ProcessorOptions {
  std::size_t cache_capacity_bytes = std::size_t{128} << 20;
  std::size_t statement_memory_limit = std::size_t{1} << 30;  // For the syntax trees of one script.
  std::string initial_role_name = "holdfast";
};

// The entry point of the SQL layer, one for each worker. It holds only caches, so a node that
// becomes primary needs nothing from its predecessor. Many tasks may be suspended in it at once.
// Every function must be called from a task, and throws SqlException.
class SqlProcessor {
 public:
  // `memory_budget` must outlive every Statement.
  SqlProcessor(Scheduler& scheduler, MemoryBudget& memory_budget,
               const ProcessorOptions& options = {});
  ~SqlProcessor();

  [[nodiscard]] CacheStatistics get_cache_statistics() const;
  [[nodiscard]] Authorizer& get_authorizer() const { return *authorizer_; }

  // Splits and parses `text`, which is valid UTF-8. Cached, also across differences in literals.
  // Suspends for a large text.
  // An error position is an offset in `text`; other functions give one in Statement::get_text().
  std::vector<Statement> parse_script(std::string_view text);

  // Resolves names and types. `parameter_types` may be too short, and may hold TypeId{0} for a type
  // to infer. For the inner statement of PREPARE, the declared types apply.
  // Precondition: the kind is not kSessionCommand.
  std::shared_ptr<const StatementDescription> describe_statement(
      const Statement& statement, std::span<const TypeId> parameter_types,
      ExecutionContext& context);

  // Like describe_statement(), but first takes the table locks that executing it would take, so
  // that no DDL changes the result before the transaction ends. With `context.is_sole_query` it
  // locks only to wait behind DDL.
  StatementAnalysis analyze_statement(const Statement& statement,
                                      std::span<const TypeId> parameter_types,
                                      ExecutionContext& context);

  // For a SELECT without nested DML, checks its privileges, takes its table locks and fixes its
  // plan. The result has no description for any other statement. Precondition: the kind is not
  // kSessionCommand.
  OpenedSelect open_select(const Statement& statement, std::span<const TypeId> parameter_types,
                           std::span<const Value> parameters, ExecutionContext& context);

  // Takes table locks, plans or reuses a plan, and runs it. `parameter_types` are those of the
  // description. Precondition: the kind is kReadOnlyQuery or kOther.
  ExecutionResult execute_statement(const Statement& statement,
                                    std::span<const TypeId> parameter_types,
                                    std::span<const Value> parameters, const PauseOptions& pause,
                                    ExecutionContext& context, RowSink& sink);

  // Runs the next step of a `query` that one of the previous two has returned for `statement`, on
  // any node. Precondition: the parameters, the transaction and the snapshot are the same.
  ExecutionResult continue_query(const Statement& statement, const OpenQuery& query,
                                 std::span<const Value> parameters, const QueryState& state,
                                 const PauseOptions& pause, ExecutionContext& context,
                                 RowSink& sink);
  std::shared_ptr<const StatementDescription> describe_open_query(const Statement& statement,
                                                                  const OpenQuery& query,
                                                                  ExecutionContext& context);

  // Produces the rows of a continue_query() call again. Checks no memory limit and takes no lock,
  // because that call did. Precondition: the call had the same arguments and view and was
  // repeatable, and its transaction has done nothing since.
  void repeat_query(const OpenQuery& query, std::span<const Value> parameters,
                    const QueryState& state, ExecutionContext& context, RowSink& sink);

  // Loads the complete rows of one piece of COPY FROM STDIN input, which may end anywhere. `state`
  // is empty for the first piece, and carries the partial row and the counters to the next one, on
  // any node. Returns the number of rows loaded by all pieces so far.
  std::uint64_t load_copy_data(const Statement& statement, std::string& state,
                               std::string_view data, bool is_last, ExecutionContext& context);

  // Evaluates the arguments of an EXECUTE statement and casts them to `parameter_types`. The values
  // are returned in binary wire format.
  std::vector<std::optional<std::string>> evaluate_arguments(
      const Statement& statement, std::span<const TypeId> parameter_types,
      ExecutionContext& context);

  // Runs the deferred constraint checks, and erases the transaction's entries in
  // kDeferredCheckTree. Called before commit if the transaction has written to that tree.
  void check_deferred_constraints(ExecutionContext& context);

  // Runs this pair's part of a statement of another pair.
  OperationResult run_remote_operations(std::span<const RemoteOperation> operations,
                                        ExecutionContext& context);

 private:
  // These two take the arguments of execute_statement(). The first is in
  // distribution/distributed_execution.cpp.
  ExecutionResult execute_distributed(const Statement& statement,
                                      std::span<const TypeId> parameter_types,
                                      std::span<const Value> parameters, const PauseOptions& pause,
                                      ExecutionContext& context, RowSink& sink);
  ExecutionResult execute_on_own_pair(const Statement& statement,
                                      std::span<const TypeId> parameter_types,
                                      std::span<const Value> parameters, const PauseOptions& pause,
                                      ExecutionContext& context, RowSink& sink);

  // These two are in distribution/table_creation.cpp. The first returns the query of CREATE TABLE
  // AS.
  static Statement make_source_statement(const Statement& creation);
  ExecutionResult create_copied_table_as(const StatementCall& call, ExecutionContext& context,
                                         absl::FunctionRef<ExecutionResult()> create_empty_table);

  // For a distributed database; see route_statement(). Replaces `bound` if the query is split.
  void route_plan(const Statement& statement, std::span<const TypeId> parameter_types,
                  std::span<const Value> parameters, BoundPlan& bound, ExecutionContext& context);
  // Locks the tables of a query, and calls SplitPlan::run_fragments().
  std::vector<std::string> run_fragments(const Statement& statement,
                                         std::span<const TypeId> parameter_types,
                                         std::span<const Value> parameters,
                                         ExecutionContext& context);

  CacheStatistics statistics_;
  std::unique_ptr<StatementCache> statements_;
  std::unique_ptr<PlanCache> plans_;
  std::unique_ptr<Authorizer> authorizer_;
};

}  // namespace holdfast::sql

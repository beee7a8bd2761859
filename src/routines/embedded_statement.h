#pragma once

#include "routines/program.h"
#include "routines/variable.h"
#include "sql/cache/statement_cache.h"
#include "sql/executor/statement_runtime.h"

namespace holdfast::routines {

// Values that count toward the statement's memory limit.
class ValueBuffer {
 public:
  // Throws 53200.
  void append_value(Value value, ExecutionContext& context);
  [[nodiscard]] std::span<const Value> get_values() const { return values_; }
  [[nodiscard]] std::vector<Value> take_values() { return std::move(values_); }

 private:
  std::vector<Value> values_;
  std::size_t uncharged_size_ = 0;
  std::unique_ptr<sql::StatementRuntime> account_;  // Null while the buffer is small.
};

struct QueryResult {
  LayoutPtr layout;             // Null if the statement returns no rows.
  ValueBuffer values;           // Row after row.
  std::uint64_t row_count = 0;  // Returned or affected. It includes the rows that were not kept.
  bool has_row_count = false;
  bool is_write = false;          // INSERT, UPDATE, DELETE or MERGE.
  LayoutPtr first_column_layout;  // Null unless the only column is a record of known fields.

  [[nodiscard]] std::span<const Value> get_row(std::uint64_t index) const {
    return values.get_values().subspan(index * layout->fields.size(), layout->fields.size());
  }
};

// The call that runs a statement.
class StatementOwner {
 public:
  // Adopts the row types of the statement's view, and returns whether they may be new. May suspend.
  virtual bool update_layouts() = 0;
  // Gives `value`, which is a declared variable or a field of it, those row types. May suspend.
  virtual Value convert_for_statement(VariableIndex variable, const Value& value, TypeId type) = 0;
  // Returns whether the routine was created or replaced after the snapshot of its statements.
  [[nodiscard]] virtual bool is_newer_than_snapshot() const = 0;

 protected:
  ~StatementOwner() = default;
};

// The variables that a statement may read.
struct VariableScope {
  StatementOwner& owner;
  const Program* program;  // Null for dynamic SQL, in which $n is values[n - 1].
  std::span<const TypedValue> values;
  std::span<const VariableType> declared_types;  // Empty for dynamic SQL.
};

struct RowLimits {
  std::uint64_t max_kept_count = UINT64_MAX;
  std::uint64_t max_read_count = UINT64_MAX;  // A statement that writes rows ignores it.
};

// The COMMIT and ROLLBACK of a routine are instructions, and have no EmbeddedStatement.
void audit_transaction_end(bool is_commit, ExecutionContext& context);

// A statement of a routine, with its cached plans. Its variables become parameters, so a plan
// serves all calls in which they have the same types. Every function may suspend, and several tasks
// of one thread may be in them at once.
class EmbeddedStatement {
 public:
  struct Plan;
  using PlanPtr = std::shared_ptr<Plan>;

  explicit EmbeddedStatement(const EmbeddedSql& source);

  [[nodiscard]] const sql::ast::Statement& get_syntax() const { return data_.shape->syntax; }
  [[nodiscard]] const std::string& get_text() const { return data_.text; }

  // For a statement that the interpreter runs itself. The functions below audit the others.
  void audit_execution(ExecutionContext& context) const;
  // For a statement without a query. Returns the number of rows that it has processed.
  std::uint64_t run_utility(const VariableScope& scope, ExecutionContext& context) const;

  // Precondition of the following functions: the statement has a query.

  // Returns a plan that is current in the view of `context`, as the values of `scope` then are.
  // Throws 40001 if that view precedes both the routine and a change of what the statement names.
  PlanPtr get_plan(const VariableScope& scope, ExecutionContext& context);
  // Returns the result's columns, or null.
  static const LayoutPtr& get_layout(const Plan& plan);
  // For CALL: the variables that are the arguments of the output parameters.
  static const std::vector<VariableIndex>& get_call_targets(const Plan& plan);
  // Whether `plan` is one expression that reads no table, and needs no other thread.
  static bool is_simple(const Plan& plan);
  static bool calls_routine(const Plan& plan);

  // Describes `value`, which is from the first of the `columns` of a result.
  static TypedValue describe_value(const RowLayout& columns, const LayoutPtr& first_column_layout,
                                   Value value);
  // Precondition: is_simple(plan).
  static TypedValue evaluate_simple_plan(Plan& plan, const VariableScope& scope,
                                         ExecutionContext& context);
  // If `plan` is simple, and appends to the array in `variable`, returns the array of the elements
  // that it appends.
  static std::optional<TypedValue> evaluate_appended_elements(Plan& plan, VariableIndex variable,
                                                              const VariableScope& scope,
                                                              ExecutionContext& context);
  QueryResult run_query(const VariableScope& scope, RowLimits limits, ExecutionContext& context);

 private:
  enum class VariableBinding : std::uint8_t { kParameters, kConstants };

  PlanPtr find_or_make_plan(const VariableScope& scope, ExecutionContext& context);
  PlanPtr make_plan(const VariableScope& scope, ExecutionContext& context,
                    VariableBinding binding = VariableBinding::kParameters) const;

  sql::StatementData data_;
  NameIndex name_scope_;
  std::vector<PlanPtr> plans_;  // The newest is last.
};

}  // namespace holdfast::routines

#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "sql/types/value.h"

namespace holdfast::sql {

struct ExecutionContext;
struct FormatSettings;
class ValueArchive;

using Arguments = std::span<const Value>;

// What a function knows about its call site.
struct CallContext {
  std::span<const TypeId> argument_types;  // ResolvedCall::argument_types.
  TypeId result_type = TypeId::kUnspecified;
  // May be null only for an immutable function, as in constant folding.
  ExecutionContext* execution = nullptr;
  // Replaces `execution` in a background job.
  const std::atomic<bool>* is_abandoned = nullptr;

  // Returns the session's settings, or the defaults without an execution.
  [[nodiscard]] const FormatSettings& get_format_settings() const;
  // May suspend or throw. A function calls it in a loop whose cost is not linear in its input.
  void check_interrupts() const;
};

// The state of one aggregate call for one group.
class Accumulator {
 public:
  virtual ~Accumulator() = default;

  // Precondition for a strict aggregate: no argument is NULL; the caller skips such rows.
  virtual void add_row(Arguments arguments, const CallContext& context) = 0;
  // Undoes the oldest add_row(), unless the result would differ from never having added that row.
  virtual bool try_remove_row(Arguments /*arguments*/) { return false; }
  // Returns whether merge_rows() gives exactly the result of adding the rows one by one.
  [[nodiscard]] virtual bool can_merge() const { return false; }
  // Adds the rows of `later`, which has the same class. Precondition: can_merge().
  virtual void merge_rows(const Accumulator& /*later*/, const CallContext& /*context*/) {}
  // Does not change the state, so a window frame may add more rows afterwards.
  [[nodiscard]] virtual Value get_result(const CallContext& context) const = 0;
  // The approximate heap bytes that grow with the input, for the statement's memory limit.
  [[nodiscard]] virtual std::size_t get_heap_size() const { return 0; }
  // Saves the state when a query pauses, or loads it into a new accumulator.
  virtual void serialize_state(ValueArchive& archive) = 0;
};

// The rows of one call of a set-returning function. It does not reference the arguments or the
// CallContext it was created with. The caller checks for interrupts between rows.
// They may depend only on the arguments and the time zone, because a cursor repeats the call.
class RowGenerator {
 public:
  virtual ~RowGenerator() = default;

  // Assigns the next row and returns true, or returns false at the end. `row` has one element for
  // each of Function::output_columns, or one element if there are none.
  virtual bool read_next(std::span<Value> row) = 0;
};

using ScalarFunction = Value (*)(Arguments arguments, const CallContext& context);

// The values of one expression for the rows of a batch.
struct ValueColumn {
  const Value* values = nullptr;
  std::size_t index_mask = SIZE_MAX;  // 0 if all rows share one value.

  const Value& operator[](std::size_t row_index) const { return values[row_index & index_mask]; }
};
using RowIndexes = std::span<const std::uint16_t>;  // Ascending.

// Calls a strict binary function for each of `rows`, which index the columns and `results`.
using BatchFunction = void (*)(ValueColumn left, ValueColumn right, RowIndexes rows, Value* results,
                               const CallContext& context);
// Adds each of `rows` whose argument is not NULL to its element of `accumulators`. Returns the
// growth of their heap sizes, modulo 2^64.
using BatchAggregate = std::size_t (*)(ValueColumn argument, RowIndexes rows,
                                       Accumulator* const* accumulators,
                                       const CallContext& context);
using AccumulatorFactory = std::unique_ptr<Accumulator> (*)();
using RowGeneratorFactory = std::unique_ptr<RowGenerator> (*)(Arguments arguments,
                                                              const CallContext& context);

// The order is stored.
enum class Volatility : std::uint8_t {
  kImmutable,  // Depends only on the arguments, so a cached plan may hold the result.
  kStable,     // Constant within one execution of a statement.
  kVolatile,
};

enum class ComparisonKind : std::uint8_t {
  kNone,
  kEqual,
  kNotEqual,
  kLess,
  kLessOrEqual,
  kGreater,
  kGreaterOrEqual,
};

// A named result column of a set-returning function.
struct FunctionColumn {
  std::string_view name;
  TypeId type;  // kAnyElement: the element type of the first argument.
};

// Identifies a Function in stored definitions and mirrored plans. The id of a built-in function is
// a hash of its signature, so no release changes it. It is at least 2^30, above every ObjectId.
enum class FunctionId : std::uint32_t {};

// One overload of a function, operator, aggregate or cast. Exactly one of `evaluate`,
// `create_accumulator` and `create_generator` is set.
struct Function {
  std::string_view name;
  std::vector<TypeId> parameter_types;
  TypeId result_type = TypeId::kUnspecified;
  ScalarFunction evaluate = nullptr;
  Volatility volatility = Volatility::kImmutable;
  // If an argument is NULL, the caller skips the call: the result is NULL, or has no rows.
  bool is_strict = true;
  // The last parameter repeats one or more times. The arguments are not packed into an array.
  bool is_variadic = false;
  AccumulatorFactory create_accumulator = nullptr;
  RowGeneratorFactory create_generator = nullptr;
  // Empty for a single column that is named after the function or its alias.
  std::vector<FunctionColumn> output_columns;
  ComparisonKind comparison_kind = ComparisonKind::kNone;
  // Both operands have one TypeFamily, and this comparison equals compare_values with either type.
  // It can therefore drive an index scan or a hash join.
  bool has_shared_key_encoding = false;
  // Replaces this function for arguments with COLLATE "C". Null if the locale does not matter.
  std::shared_ptr<const Function> ascii_variant;
  BatchFunction evaluate_batch = nullptr;     // Optional. Equivalent to `evaluate`.
  BatchAggregate accumulate_batch = nullptr;  // Valid if it is strict and has at most one argument.
  FunctionId id{};  // Assigned by FunctionRegistry or make_internal_function().

  [[nodiscard]] bool is_aggregate() const { return create_accumulator != nullptr; }
  [[nodiscard]] bool is_set_returning() const { return create_generator != nullptr; }
};

inline constexpr std::uint32_t kFirstBuiltinId = 1U << 30;

inline bool is_builtin_function(const Function& function) {
  return function.id >= FunctionId{kFirstBuiltinId};
}

// `signature` is any text that no other built-in function has.
FunctionId make_function_id(std::string_view signature);

// Returns `function` with the id of `unique_name`. SQL cannot call an internal function by name.
Function make_internal_function(std::string_view unique_name, Function function);

// Where a cast applies without being written. Each context includes the preceding ones.
enum class CastContext : std::uint8_t { kImplicit, kAssignment, kExplicit };

struct CastDefinition {
  TypeId source_type;
  TypeId target_type;
  CastContext context;
  ScalarFunction evaluate = nullptr;  // Null if the Value is unchanged.
  Volatility volatility = Volatility::kImmutable;
};

// The definitions that one module contributes to a FunctionRegistry.
struct FunctionTable {
  std::vector<Function> functions;
  std::vector<Function> operators;  // A prefix operator has one parameter.
  std::vector<CastDefinition> casts;
  // Results of make_internal_function() with static storage duration.
  std::vector<const Function*> internal_functions;
};

}  // namespace holdfast::sql

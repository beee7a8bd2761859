#pragma once

// Bound expressions: typed, immutable trees with every name resolved and every cast explicit.
//
// An execution has one flat array of Values, the slots. Each column and each intermediate result
// of a statement has a slot of its own, whatever its query level, so a correlated reference is an
// ordinary kSlot expression.

#include <cstdint>
#include <memory>
#include <vector>

#include "common/ids.h"
#include "sql/functions/function.h"
#include "sql/functions/window_functions.h"
#include "sql/parser/ast_expression.h"
#include "sql/types/value.h"

namespace holdfast::sql {

using Slot = std::uint32_t;

// Logic is three-valued. Arguments are evaluated from left to right.
enum class ExpressionKind : std::uint8_t {
  kConstant,   // `constant`.
  kParameter,  // The parameter at the 0-based `index`.
  kSlot,       // The slot `index`.
  kCall,       // `function` of the arguments. Also operators and casts.
  kAnd,        // Stops at the first false argument.
  kOr,         // Stops at the first true argument.
  kNot,
  kIsNull,  // Whether the argument is NULL.
  kCase,    // Arguments: condition, result, condition, result, ..., default result.
  // Stops at the first argument that is not NULL. With one argument, it only changes the type.
  kCoalesce,
  kGreatest,  // By compare_values with `type_id`, ignoring NULL arguments.
  kLeast,
  kArray,  // An array of the arguments.
  // The OR (kAny) or the AND (kAll) of the strict `function` of the first argument and each element
  // of the second. NULL if the array is NULL. If is_hashable_equality(), kAny is a membership test,
  // which may use a hash set when the array is a kConstant, a kParameter or a kCached.
  kAny,
  kAll,
  // Stores the first argument in the slot `index`, then returns the second.
  kLet,
  // The argument, which is constant within an execution. It is evaluated at the first use and kept
  // in the cache entry `index`, which is below StatementPlan::cache_count.
  kCached,
  // The result of StatementPlan::subqueries[index]. Only SubqueryKind::kAny has arguments.
  kSubquery,
};

struct Expression;
using ExpressionPtr = std::shared_ptr<const Expression>;
using ExpressionList = std::vector<ExpressionPtr>;

// Binder state of a literal that is bound as a parameter. The executor ignores it.
struct LiteralUsage {
  bool must_be_constant = false;
};

struct Expression {
  ExpressionKind kind = ExpressionKind::kConstant;
  TypeId type_id = TypeId::kUnknown;
  TypeModifier type_modifier = kNoTypeModifier;
  std::uint32_t index = 0;
  Value constant;
  ExpressionList arguments;
  const Function* function = nullptr;
  std::vector<TypeId> argument_types;  // For the CallContext of `function`.
  int location = -1;                   // An ast::Location, for errors of the binder.
  std::shared_ptr<LiteralUsage> literal_usage;
  // For kSubquery: the index of the first subquery that is known to compute the same function.
  std::uint32_t subquery_class = 0;

  // Properties of the whole tree, computed by make_expression (expression_builder.h).
  Volatility volatility = Volatility::kImmutable;
  bool has_slot = false;
  bool has_subquery = false;
  std::size_t node_count = 1;
  std::size_t depth = 1;

  [[nodiscard]] bool is_volatile() const { return volatility == Volatility::kVolatile; }
  // Returns whether the evaluation depends on `type_id`. Any other node can be relabeled in place.
  [[nodiscard]] bool is_type_dependent() const {
    return kind == ExpressionKind::kCall || kind == ExpressionKind::kGreatest ||
           kind == ExpressionKind::kLeast || kind == ExpressionKind::kSubquery;
  }
  // Returns whether `function` is an equality that agrees with hash_value and compare_values.
  [[nodiscard]] bool is_hashable_equality() const {
    return function != nullptr && function->comparison_kind == ComparisonKind::kEqual &&
           function->has_shared_key_encoding;
  }
};

// ORDER BY of an aggregate, a window or a query.
struct SortExpression {
  ExpressionPtr expression;
  bool is_descending = false;
  bool is_nulls_first = false;
};

// Stores `value` in `slot`.
struct SlotAssignment {
  Slot slot = 0;
  ExpressionPtr value;
};

struct AggregateCall {
  ExpressionPtr call;    // A kCall whose function is an aggregate. It is never evaluated directly.
  ExpressionPtr filter;  // May be null.
  bool is_distinct = false;
  // With is_distinct and no `order_by`, PostgreSQL adds the rows in argument order. The binder
  // requests that order here for the aggregates whose result depends on it.
  std::vector<SortExpression> order_by;
  Slot result_slot = 0;
};

// A call of a set-returning function.
struct GeneratorCall {
  ExpressionPtr call;  // A kCall. It is never evaluated directly.
  std::vector<Slot>
      result_slots;  // One for each element of the RowGenerator's row, or of `fields`.

  struct Field {
    std::uint32_t index = 0;
    TypeId type_id{};
    // Of a column definition list. They apply to a routine's result.
    TypeModifier type_modifier = kNoTypeModifier;
    TreeId domain_id{};
  };
  // If there are any, each row is a record of `record_size` fields, and the results are these.
  std::vector<Field> fields;
  std::uint32_t record_size = 0;
};

struct WindowFrameBound {
  enum class Kind : std::uint8_t {
    kUnboundedPreceding,
    kPreceding,
    kCurrentRow,
    kFollowing,
    kUnboundedFollowing,
  };
  Kind kind = Kind::kCurrentRow;
  // An int8 for kPreceding and kFollowing. It is evaluated once. NULL
  // is 22004 and a negative value is 22013.
  ExpressionPtr offset;
  // In a RANGE frame, `offset` only reports those errors. The bound is then where `key` reaches the
  // value that `limit` has in the current row.
  SortExpression key;
  ExpressionPtr limit;
};

struct WindowCall {
  using Kind = WindowFunctionKind;
  Kind kind = Kind::kAggregate;
  ExpressionList arguments;    // Empty for kAggregate. kLag and kLead have all three.
  ExpressionPtr aggregate;     // For kAggregate, like AggregateCall::call.
  ExpressionPtr filter;        // For kAggregate. May be null.
  bool is_rows_frame = false;  // Otherwise RANGE, where kCurrentRow includes the row's peers.
  WindowFrameBound frame_start;
  WindowFrameBound frame_end;
  bool is_groups_frame = false;  // Like RANGE, but an offset counts groups of peers.
  ast::FrameExclusion exclusion = ast::FrameExclusion::kNone;
  Slot result_slot = 0;
};

enum class SubqueryKind : std::uint8_t {
  kScalar,  // The output of the only row, or NULL without rows. A second row is 21000.
  kExists,
  kArray,  // An array of the output of each row.
  kAny,    // The OR of a test over the rows. ALL is bound as NOT ANY of the negated test.
};

}  // namespace holdfast::sql

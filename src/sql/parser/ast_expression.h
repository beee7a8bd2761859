#pragma once

// Expression nodes of the syntax tree. See ast.h for the conventions.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

namespace holdfast::sql::ast {

// A 0-based byte offset in the statement's own text. SqlError::position is `location + 1`.
using Location = int;
inline constexpr Location kNoLocation = -1;

struct Expression;
struct Query;
using ExpressionPtr = std::shared_ptr<const Expression>;
using ExpressionList = std::vector<ExpressionPtr>;
using QueryPtr = std::shared_ptr<const Query>;

struct TypeName {
  // As PostgreSQL's grammar spells it, without a schema: "int4" for INTEGER, "bpchar" for CHAR(n).
  std::string name;
  // (8, 2) for numeric(8,2). For interval: PostgreSQL's field mask, then the precision.
  std::vector<std::int32_t> modifiers;
  bool is_array = false;
  Location location = kNoLocation;
  std::string schema;  // Empty if unqualified.
};

struct SortItem {
  ExpressionPtr expression;
  bool is_descending = false;
  bool is_nulls_first = false;  // Resolved: equal to is_descending unless NULLS is given.
};

// A sign is folded into a number, whose location is then that of the sign. The grammar also creates
// literals that match no literal token: the field name of EXTRACT, the count of FETCH FIRST ROW.
struct Literal {
  // kInteger fits in 32 bits. kNumeric is any other number, including a larger integer.
  enum class Kind : std::uint8_t { kNull, kBoolean, kInteger, kNumeric, kString };
  Kind kind;
  std::string text;  // Unescaped. "true" or "false" for kBoolean.
};

struct Parameter {
  int number;  // 1 for $1.
};

// `a`, `t.a`, `s.t.a`; with is_star, `*`, `t.*`, `s.t.*`, where `names` holds only the qualifiers.
struct ColumnReference {
  std::vector<std::string> names;
  bool is_star = false;
};

// Also OPERATOR(pg_catalog.x), LIKE ("~~"), ILIKE ("~~*"), NOT LIKE ("!~~"), NOT ILIKE ("!~~*") and
// SIMILAR TO ("~" with a call of similar_to_escape). "!=" is spelled "<>". Two RowConstructor
// operands make a row comparison.
struct OperatorCall {
  std::string name;
  ExpressionPtr left;  // Null for a prefix operator.
  ExpressionPtr right;
  std::string schema;  // Of OPERATOR(schema.name).
};

// Nested ANDs and nested ORs are flattened.
struct BooleanOperation {
  enum class Kind : std::uint8_t { kAnd, kOr, kNot };
  Kind kind;
  ExpressionList operands;
};

// IS [NOT] NULL, TRUE, FALSE or UNKNOWN.
struct ValueTest {
  enum class Kind : std::uint8_t { kNull, kTrue, kFalse, kUnknown };
  Kind kind;
  bool is_negated = false;
  ExpressionPtr operand;
};

// IS [NOT] DISTINCT FROM.
struct DistinctTest {
  bool is_negated = false;
  ExpressionPtr left;
  ExpressionPtr right;
};

struct BetweenTest {
  bool is_negated = false;
  bool is_symmetric = false;
  ExpressionPtr operand;
  ExpressionPtr lower_bound;
  ExpressionPtr upper_bound;
};

struct InList {
  bool is_negated = false;
  ExpressionPtr operand;
  ExpressionList elements;
};

// `left op ANY (array)` or `left op ALL (array)`.
struct ArrayComparison {
  std::string operator_name;
  bool is_all = false;
  ExpressionPtr left;
  ExpressionPtr array;
};

// IN (query) is kAny with "=", and NOT IN (query) is NOT around that.
struct Subquery {
  // kRow is like kScalar, but yields a record of all columns.
  enum class Kind : std::uint8_t { kScalar, kExists, kAny, kAll, kArray, kRow };
  Kind kind;
  std::string operator_name;  // For kAny and kAll.
  ExpressionPtr left;         // For kAny and kAll. May be a RowConstructor.
  QueryPtr query;
};

struct FrameBound {
  enum class Kind : std::uint8_t {
    kUnboundedPreceding,
    kPreceding,
    kCurrentRow,
    kFollowing,
    kUnboundedFollowing,
  };
  Kind kind;
  ExpressionPtr offset;  // For kPreceding and kFollowing.
};

// The order is stored.
enum class FrameExclusion : std::uint8_t { kNone, kCurrentRow, kGroup, kTies };

struct WindowFrame {
  enum class Unit : std::uint8_t { kRange, kRows, kGroups };
  Unit unit = Unit::kRange;
  FrameBound start{FrameBound::Kind::kUnboundedPreceding};
  FrameBound end{FrameBound::Kind::kCurrentRow};
  FrameExclusion exclusion = FrameExclusion::kNone;
};

// References to the WINDOW clause are already resolved.
struct Window {
  std::string name;  // Empty unless the WINDOW clause has this definition.
  ExpressionList partition_by;
  std::vector<SortItem> order_by;
  WindowFrame frame;
};

// Special syntax arrives as in PostgreSQL: EXTRACT is extract('field', x), AT TIME ZONE is
// timezone(zone, x), TRIM is btrim, ltrim or rtrim, and so on.
struct FunctionCall {
  std::string name;
  ExpressionList arguments;
  bool is_star = false;  // count(*).
  bool is_distinct = false;
  std::vector<SortItem> order_by;
  ExpressionPtr filter;
  std::optional<Window> window;
  bool has_special_syntax = false;
  std::string schema;                       // Empty if unqualified.
  std::vector<std::string> argument_names;  // Those of the last arguments.
  bool is_variadic = false;                 // VARIADIC precedes the last argument.
  bool is_procedure = false;                // It is the call of a CALL statement.
  bool may_be_builtin = true;  // False if its schema or its notation requires a stored routine.
};

// CURRENT_TIMESTAMP, CURRENT_USER and the other functions that have no parentheses.
struct KeywordFunction {
  std::string name;  // The keyword in lowercase, such as "current_date" or "localtimestamp".
  std::optional<std::int32_t> precision;
};

struct ConditionalFunction {
  enum class Kind : std::uint8_t { kCoalesce, kNullIf, kGreatest, kLeast };
  Kind kind;
  ExpressionList arguments;
};

struct CaseBranch {
  ExpressionPtr condition;  // The value to compare with, if the CASE has an operand.
  ExpressionPtr result;
};

struct Case {
  ExpressionPtr operand;  // May be null.
  std::vector<CaseBranch> branches;
  ExpressionPtr default_result;  // May be null.
};

// Also `type 'literal'`.
struct Cast {
  ExpressionPtr operand;
  TypeName type;
};

// Only the collations that order by bytes parse: "default", "C", "POSIX", "ucs_basic" and
// "pg_c_utf8".
struct Collate {
  ExpressionPtr operand;
  std::string collation;
};

struct ArrayConstructor {
  ExpressionList elements;
};

// `ROW(a, b)` or `(a, b)`.
struct RowConstructor {
  ExpressionList fields;
};

// `operand[upper]`, or with is_slice `operand[lower:upper]`, where either bound may be null.
struct Subscript {
  ExpressionPtr operand;
  bool is_slice = false;
  ExpressionPtr lower;
  ExpressionPtr upper;
  bool is_next_dimension = false;  // It follows the subscript `operand` without parentheses.
};

// `(operand).name`, or with an empty name `(operand).*`.
struct FieldSelection {
  ExpressionPtr operand;
  std::string name;
};

// DEFAULT in VALUES or SET.
struct DefaultValue {};

struct Expression {
  std::variant<Literal, Parameter, ColumnReference, OperatorCall, BooleanOperation, ValueTest,
               DistinctTest, BetweenTest, InList, ArrayComparison, Subquery, FunctionCall,
               KeywordFunction, ConditionalFunction, Case, Cast, Collate, ArrayConstructor,
               RowConstructor, Subscript, FieldSelection, DefaultValue>
      node;
  Location location = kNoLocation;
};

template <typename Node>
ExpressionPtr make_expression(Node node, Location location = kNoLocation) {
  return std::make_shared<const Expression>(Expression{std::move(node), location});
}

}  // namespace holdfast::sql::ast

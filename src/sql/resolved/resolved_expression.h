#pragma once

// Resolved expressions: immutable trees that identify each column, function and type by number, and
// have a node for each cast. They depend on no name, setting or slot, so the catalog can store
// them.
//
// tree_encoding.cpp numbers the stored members. A member that it omits is marked "not stored".

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "sql/catalog/definitions.h"
#include "sql/functions/function.h"
#include "sql/functions/window_functions.h"
#include "sql/parser/ast_expression.h"
#include "sql/types/collation.h"
#include "sql/types/value.h"

namespace holdfast::sql {

struct ResolvedExpression;
struct ResolvedQuery;
using ResolvedPtr = std::shared_ptr<const ResolvedExpression>;
using ResolvedList = std::vector<ResolvedPtr>;
using ResolvedQueryPtr = std::shared_ptr<const ResolvedQuery>;

// The collation of an expression. It is the default for a type without collations.
struct DerivedCollation {
  Collation collation = Collation::kDefault;
  bool is_explicit = false;  // It comes from COLLATE, and so overrides an implicit one.
  // Another implicit collation of the operands. It makes the collation indeterminate.
  Collation conflicting_collation = Collation::kDefault;

  [[nodiscard]] bool is_indeterminate() const {
    return conflicting_collation != Collation::kDefault;
  }
};

struct RecordField {
  std::string name;
  // The column's number in the row of a table or a view, else the field's 1-based position.
  ColumnNumber number = 0;
  TypeId type_id = TypeId::kUnspecified;
  TypeModifier type_modifier = kNoTypeModifier;
  Collation collation = Collation::kDefault;
  ObjectId domain_id = kNoObject;
  ObjectId element_domain_id = kNoObject;  // As in ValueType.
};

// The fields of a value of type `record`.
struct RowType {
  ObjectId table_id = kNoObject;  // If set, the fields are the present columns of this relation.
  std::vector<RecordField> fields;
};

struct ValueType {
  TypeId id = TypeId::kUnknown;
  TypeModifier modifier = kNoTypeModifier;
  DerivedCollation collation;
  std::shared_ptr<const RowType> row_type;  // Null unless the value is a record of known fields.
  ObjectId domain_id = kNoObject;  // Not stored. If set, `id` is the base type of this domain.
  // Not stored. If set, `id` is an array of the base type of this domain.
  ObjectId element_domain_id = kNoObject;
};

// Each comment describes ResolvedExpression::arguments, unless the node has none.
namespace resolved {

struct SortKey {
  ResolvedPtr value;
  bool is_descending = false;
  bool is_nulls_first = false;
};

struct FrameBound {
  ast::FrameBound::Kind kind = ast::FrameBound::Kind::kUnboundedPreceding;
  ResolvedPtr offset;  // For kPreceding and kFollowing. An int8, except in a RANGE frame.
};

struct Window {
  std::string name;  // Empty unless the WINDOW clause has this definition.
  ResolvedList partition_by;
  std::vector<SortKey> order_by;
  bool is_rows_frame = false;  // Otherwise RANGE or GROUPS.
  FrameBound frame_start;
  FrameBound frame_end;
  bool is_groups_frame = false;
  ast::FrameExclusion exclusion = ast::FrameExclusion::kNone;
};
using WindowPtr = std::shared_ptr<const Window>;

struct Constant {
  Value value;
  // Not stored. The literal's text if another session may read it as another value, else NULL.
  Value input_text;
  // Not stored. Whether a shared plan may take the literal at the node's location as a parameter.
  bool is_literal = false;
};

// Stored only in the body of a routine.
struct Parameter {
  std::uint32_t index = 0;  // 0 for $1.
};

// An element of ResolvedQuery::relations. Outside a query, the table is relation 0.
struct RelationReference {
  std::uint32_t levels_up = 0;  // 0 for the innermost enclosing query.
  std::uint32_t index = 0;
};

// The numbers of the system columns ctid and tableoid.
inline constexpr ColumnNumber kRowIdColumn = -1;
inline constexpr ColumnNumber kTableOidColumn = -6;

struct Column {
  RelationReference relation;
  // The column's number in a table or a view, else its 1-based position. The columns of a join are
  // its merged columns.
  ColumnNumber number = 0;
};

// `t.*` as one value. Arguments: the columns, unless the relation is a table or a view.
struct WholeRow {
  RelationReference relation;
};

// An output of the query, as a whole key of ORDER BY, GROUP BY or DISTINCT ON.
struct Output {
  std::uint32_t index = 0;
};

// A value that the innermost enclosing SharedOperands, NullIf, Case or Subquery supplies.
struct Operand {
  std::uint32_t index = 0;
};

// BETWEEN or IN whose comparisons must not each evaluate the operands, because those are large or
// volatile. Arguments: the operands, then the AND and OR of the comparisons.
struct SharedOperands {
  enum class Syntax : std::uint8_t { kIn = 0, kBetween = 1, kBetweenSymmetric = 2 };
  // These only describe the text.
  Syntax syntax = Syntax::kIn;
  bool is_negated = false;
  std::uint32_t field_count = 0;  // Of each compared row. 1 if the values are not rows.
};

enum class CallSyntax : std::uint8_t {
  kFunction = 0,
  kOperator = 1,
  kSpecial = 2,   // Such as EXTRACT or AT TIME ZONE.
  kVariadic = 3,  // The last argument is an array of the remaining arguments.
};

// A scalar or set-returning function, or an operator. The arguments have the parameters' types.
struct Call {
  FunctionId function_id{};  // That of Function::ascii_variant if the collation selects it.
  CallSyntax syntax = CallSyntax::kFunction;
};

// CURRENT_DATE and the like. The type's modifier is the precision.
struct KeywordCall {
  FunctionId function_id{};
  std::string keyword;
};

// Arguments: like Call.
struct AggregateCall {
  FunctionId function_id{};
  bool is_distinct = false;
  std::vector<SortKey> order_by;
  ResolvedPtr filter;                      // May be null.
  WindowPtr window;                        // Null without OVER.
  ObjectId routine_id = kNoObject;         // Of CREATE AGGREGATE. It replaces `function_id`.
  std::vector<ObjectId> input_domain_ids;  // As in RoutineCall.
};

// Arguments: those of `kind`. Optional ones may be absent.
struct WindowCall {
  WindowFunctionKind kind = WindowFunctionKind::kAggregate;
  WindowPtr window;
};

// Converts its argument to the node's type and modifier.
struct Cast {
  bool is_explicit = false;        // An explicit cast truncates a string that is too long.
  ObjectId domain_id = kNoObject;  // If set, it only tests the constraints of this domain.
  // For the literal of a row type or of its array: the fields that its text has.
  std::vector<ColumnNumber> field_numbers;
};

// Gives its argument the node's collation.
struct Collate {};

// Arguments: the operands, none of which is an AND of an AND or an OR of an OR.
struct BooleanOperation {
  ast::BooleanOperation::Kind kind = ast::BooleanOperation::Kind::kAnd;
};

// Tests its argument.
struct ValueTest {
  ast::ValueTest::Kind kind = ast::ValueTest::Kind::kNull;
  bool is_negated = false;
};

// IS DISTINCT FROM. Argument: the equality Call of the operands.
struct DistinctTest {};

// Arguments: the value, and the equality Call whose first argument reads it as Operand 0.
struct NullIf {};

// `<`, `<=`, `>` or `>=` of two rows. Arguments: the Call of that operator for each pair of fields.
struct RowComparison {};

// ANY or ALL of an operator. Arguments: the left operand and the array.
struct ArrayComparison {
  FunctionId function_id{};
  bool is_all = false;
};

// Arguments of kAny and kAll: for each column, the Call that compares a value with that column,
// which the Call's second argument reads as an Operand.
struct Subquery {
  ast::Subquery::Kind kind = ast::Subquery::Kind::kScalar;
  ResolvedQueryPtr query;
};

// COALESCE, GREATEST or LEAST of the arguments.
struct ConditionalFunction {
  ast::ConditionalFunction::Kind kind = ast::ConditionalFunction::Kind::kCoalesce;
};

// Arguments: [operand,] condition, result, ..., default result. With an operand, each condition is
// an equality Call whose first argument reads Operand 0.
struct Case {
  bool has_operand = false;
};

// Arguments: the elements.
struct ArrayConstructor {};

// Arguments: the fields.
struct RowConstructor {
  std::vector<ColumnNumber> field_numbers;  // For a row type. See field_changes.h.
};

struct SubscriptDimension {
  bool is_slice = false;
  ResolvedPtr lower;  // Either bound of a slice may be null.
  ResolvedPtr upper;
};

// Subscripts its argument: an array, or in one dimension a jsonb or a name.
struct Subscript {
  std::vector<SubscriptDimension> dimensions;
};

// Selects a field of its argument, whose row type is known.
struct FieldSelection {
  ColumnNumber number = 0;  // RecordField::number.
};

// DEFAULT for a column of the target of INSERT or UPDATE.
struct ColumnDefault {
  ColumnNumber number = 0;
};

// A call of a stored routine. An input parameter without an argument gets its present default.
struct RoutineCall {
  ObjectId routine_id = kNoObject;
  bool returns_set = false;
  std::vector<std::uint32_t>
      parameter_indexes;                      // Of each argument, in RoutineDefinition::parameters.
  CallSyntax syntax = CallSyntax::kFunction;  // kSpecial for a cast.
  // For each input parameter, the domain that its polymorphic type stands for, or that of its
  // elements if that type is an array. Empty if there is none.
  std::vector<ObjectId> input_domain_ids;
};

// The order of the alternatives is stored. Add new ones at the end.
using ExpressionNode =
    std::variant<Constant, Parameter, Column, WholeRow, Output, Operand, SharedOperands, Call,
                 KeywordCall, AggregateCall, WindowCall, Cast, Collate, BooleanOperation, ValueTest,
                 DistinctTest, NullIf, RowComparison, ArrayComparison, Subquery,
                 ConditionalFunction, Case, ArrayConstructor, RowConstructor, Subscript,
                 FieldSelection, ColumnDefault, RoutineCall>;

}  // namespace resolved

struct ResolvedExpression {
  resolved::ExpressionNode node;
  ValueType type;
  ResolvedList arguments;
  ast::Location location = ast::kNoLocation;  // Not stored.

  // Returns nullptr if the node is of another kind.
  template <typename Node>
  [[nodiscard]] const Node* find_node() const {
    return std::get_if<Node>(&node);
  }
  template <typename... Nodes>
  [[nodiscard]] bool has_node() const {
    return (std::holds_alternative<Nodes>(node) || ...);
  }
};

ResolvedPtr make_resolved(resolved::ExpressionNode node, ValueType type,
                          ResolvedList arguments = {}, ast::Location location = ast::kNoLocation);

// Removes the implicit casts at the root of `expression`.
const ResolvedPtr& strip_implicit_casts(const ResolvedPtr& expression);

// Returns the location of the first token of `expression`.
ast::Location get_start_location(const ResolvedExpression& expression);

// Throws 0A000 if a later release stored `function_id`.
const Function& get_function(FunctionId function_id);
// Precondition: the node of `call` is a resolved::Call.
const Function& get_callee(const ResolvedExpression& call);

inline bool is_set_returning_call(const ResolvedExpression& expression) {
  if (const auto* call = expression.find_node<resolved::RoutineCall>()) return call->returns_set;
  return expression.has_node<resolved::Call>() && get_callee(expression).is_set_returning();
}

// Gives COLLATE "C" to the first operand of each call that has a locale, except in subqueries.
ResolvedPtr apply_ascii_locale(const ResolvedPtr& expression);

}  // namespace holdfast::sql

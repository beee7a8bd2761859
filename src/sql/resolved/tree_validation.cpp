#include "sql/resolved/tree_validation.h"

#include <algorithm>
#include <string>

#include "common/encoding.h"
#include "common/overloaded.h"
#include "sql/resolved/tree_walk.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

// Returns whether `enumerators` have the values `first_value`, `first_value + 1` and so on.
template <typename... Enum>
constexpr bool are_numbered_from(int first_value, Enum... enumerators) {
  return ((static_cast<int>(enumerators) == first_value++) && ...);
}

// Trees store these enums of other modules, so their numbers must not change.
constexpr bool have_stored_numbers() {
  using Bound = ast::FrameBound::Kind;
  using Boolean = ast::BooleanOperation::Kind;
  using Test = ast::ValueTest::Kind;
  using Subquery = ast::Subquery::Kind;
  using Conditional = ast::ConditionalFunction::Kind;
  using Join = ast::Join::Kind;
  using Set = ast::SetOperation::Kind;
  using Wait = ast::LockingClause::WaitAction;
  return are_numbered_from(0, Bound::kUnboundedPreceding, Bound::kPreceding, Bound::kCurrentRow,
                           Bound::kFollowing, Bound::kUnboundedFollowing) &&
         are_numbered_from(0, Boolean::kAnd, Boolean::kOr, Boolean::kNot) &&
         are_numbered_from(0, Test::kNull, Test::kTrue, Test::kFalse, Test::kUnknown) &&
         are_numbered_from(0, Subquery::kScalar, Subquery::kExists, Subquery::kAny, Subquery::kAll,
                           Subquery::kArray) &&
         are_numbered_from(0, Conditional::kCoalesce, Conditional::kNullIf, Conditional::kGreatest,
                           Conditional::kLeast) &&
         are_numbered_from(0, Join::kInner, Join::kLeft, Join::kRight, Join::kFull) &&
         are_numbered_from(0, Set::kUnion, Set::kIntersect, Set::kExcept) &&
         are_numbered_from(0, Wait::kWait, Wait::kNoWait, Wait::kSkipLocked) &&
         are_numbered_from(0, LockMode::kForKeyShare, LockMode::kForShare) &&
         are_numbered_from(6, LockMode::kForNoKeyUpdate, LockMode::kForUpdate);
}
static_assert(have_stored_numbers());

bool is_comparison(const ResolvedPtr& expression) {
  return expression->has_node<resolved::Call>() && expression->arguments.size() == 2;
}

bool is_node_valid(const ResolvedExpression& expression) {
  const ResolvedList& arguments = expression.arguments;
  const std::size_t count = arguments.size();
  return std::visit(
      Overloaded{
          [&](const resolved::Parameter&) { return count == 0; },
          [&](const resolved::ColumnDefault&) { return count == 0; },
          [&](const resolved::Constant&) { return count == 0; },
          [&](const resolved::Output&) { return count == 0; },
          [&](const resolved::Operand&) { return count == 0; },
          [&](const resolved::KeywordCall&) { return count == 0; },
          [&](const resolved::Column& node) { return count == 0 && node.number > 0; },
          [&](const resolved::WholeRow&) { return expression.type.row_type != nullptr; },
          [&](const resolved::SharedOperands& node) { return count > 1 && node.field_count > 0; },
          [&](const resolved::Call& node) {
            return count > 0 || node.syntax == resolved::CallSyntax::kFunction;
          },
          [&](const resolved::RoutineCall& node) { return count == node.parameter_indexes.size(); },
          [](const resolved::AggregateCall&) { return true; },
          [](const resolved::WindowCall& node) {
            return node.window != nullptr &&
                   std::ranges::count(kWindowFunctions, node.kind, &WindowFunction::kind) > 0;
          },
          [&](const resolved::Cast&) { return count == 1; },
          [&](const resolved::Collate&) { return count == 1; },
          [&](const resolved::ValueTest&) { return count == 1; },
          [&](const resolved::BooleanOperation&) { return count > 0; },
          [&](const resolved::ConditionalFunction&) { return count > 0; },
          [&](const resolved::DistinctTest&) { return count == 1 && is_comparison(arguments[0]); },
          [&](const resolved::NullIf&) { return count == 2 && is_comparison(arguments[1]); },
          [&](const resolved::RowComparison&) {
            return count > 1 && std::ranges::all_of(arguments, is_comparison);
          },
          [&](const resolved::ArrayComparison&) { return count == 2; },
          [&](const resolved::Subquery& node) {
            return node.query != nullptr && std::ranges::all_of(arguments, is_comparison) &&
                   (count == 0 || count == node.query->outputs.size());
          },
          [&](const resolved::Case& node) {
            return count > 2 && (count % 2 == 0) == node.has_operand;
          },
          [](const resolved::ArrayConstructor&) { return true; },
          [](const resolved::RowConstructor&) { return true; },
          [&](const resolved::Subscript& node) { return count == 1 && !node.dimensions.empty(); },
          [&](const resolved::FieldSelection&) {
            return count == 1 && arguments[0]->type.row_type != nullptr;
          },
      },
      expression.node);
}

bool is_relation_valid(const ResolvedQuery& query, std::size_t index) {
  const bool is_only_relation = query.relations.size() == 1;
  return std::visit(
      Overloaded{
          [](const resolved::Table&) { return true; },
          [](const resolved::CteReference&) { return true; },
          [](const resolved::DerivedTable& source) { return source.query != nullptr; },
          [](const resolved::FunctionTable& source) {
            return !source.calls.empty() &&
                   (source.expansions.empty() ? !source.has_column_definitions
                                              : source.expansions.size() == source.calls.size());
          },
          [&](const resolved::Join& source) {
            return source.left_index < source.right_index && source.right_index < index;
          },
          [&](const resolved::Values& source) {
            return (is_only_relation || std::holds_alternative<resolved::Insert>(query.write)) &&
                   !source.rows.empty();
          },
          [&](const resolved::SetOperation& source) {
            return is_only_relation && source.left != nullptr && source.right != nullptr;
          },
      },
      query.relations[index].source);
}

void validate_query(const ResolvedQuery& query) {
  for (std::size_t index = 0; index < query.relations.size(); ++index) {
    if (is_relation_valid(query, index)) continue;
    throw DecodeError("relation " + std::to_string(index) + " of a query is malformed");
  }
  for (const std::uint32_t index : query.from) {
    if (index >= query.relations.size()) throw DecodeError("a FROM item has no relation");
  }
  for (const resolved::OutputColumn& output : query.outputs) {
    if (output.value == nullptr) throw DecodeError("an output has no value");
  }
}

void validate_reference(const ResolvedExpression& expression, EnclosingQueries queries) {
  if (queries.empty() && expression.has_node<resolved::Subquery, resolved::AggregateCall,
                                             resolved::WindowCall, resolved::Output>()) {
    throw DecodeError("an expression outside a query has a node that needs one");
  }
  const resolved::RelationReference* relation = find_referenced_relation(expression);
  if (relation == nullptr) return;
  const bool is_valid =
      queries.empty() ? relation->levels_up == 0 && relation->index == 0
                      : relation->levels_up < queries.size() &&
                            relation->index <
                                queries[queries.size() - 1 - relation->levels_up]->relations.size();
  if (!is_valid) throw DecodeError("a column reference has no relation");
}

}  // namespace

void validate_node(const ResolvedExpression& expression) {
  if (find_type_info(expression.type.id) != nullptr && is_node_valid(expression)) return;
  throw DecodeError("a node of kind " + std::to_string(expression.node.index() + 1) +
                    " is malformed");
}

void validate_references(const ResolvedExpression& expression) {
  visit_nodes(expression, {validate_reference, validate_query});
}

void validate_references(const ResolvedQuery& query) {
  visit_nodes(query, {validate_reference, validate_query});
}

}  // namespace holdfast::sql

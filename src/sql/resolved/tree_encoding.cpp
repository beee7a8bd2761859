#include "sql/resolved/tree_encoding.h"

#include <fmt/format.h>

#include <optional>
#include <string>
#include <utility>

#include "common/numbered_fields.h"
#include "common/sql_error.h"
#include "sql/resolved/tree_validation.h"
#include "sql/resolved/tree_walk.h"
#include "sql/types/enum_type.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

// Increase this if a stored tree would change its meaning, and convert the older ones when they are
// decoded. A new field or a new last alternative of a variant needs no new version.
constexpr char kTreeFormatVersion = 1;

struct StoredNode {
  resolved::ExpressionNode node;
  ValueType type;
  ResolvedList arguments;
  // The value of a Constant that is not NULL, in the binary wire format of its representation type.
  std::optional<std::string> constant;
};

}  // namespace
}  // namespace holdfast::sql

namespace holdfast {

using namespace sql;  // NOLINT(google-build-using-namespace)

// The StoredNode holds the value, because its format depends on the type.
template <>
struct StoredForm<resolved::Constant> {
  static std::monostate convert_to_stored(const resolved::Constant& /*constant*/) { return {}; }
  static resolved::Constant convert_from_stored(std::monostate /*stored*/) { return {}; }
};

template <>
struct StoredForm<ResolvedExpression> {
  static StoredNode convert_to_stored(const ResolvedExpression& expression) {
    StoredNode stored{expression.node, expression.type, expression.arguments};
    stored.type.domain_id = stored.type.element_domain_id = kNoObject;
    const auto* constant = expression.find_node<resolved::Constant>();
    if (constant != nullptr && !constant->value.is_null()) {
      append_binary_value(stored.constant.emplace(), get_representation_type(expression.type.id),
                          constant->value);
    }
    return stored;
  }

  // Not inlined, so that its locals are not in the frames of the decoder's recursion.
  [[gnu::noinline]] static ResolvedExpression convert_from_stored(StoredNode&& stored) {
    ResolvedExpression expression{std::move(stored.node), std::move(stored.type),
                                  std::move(stored.arguments)};
    validate_node(expression);
    if (stored.constant) {
      auto* constant = std::get_if<resolved::Constant>(&expression.node);
      if (constant == nullptr) throw DecodeError("a node that is not a constant has a value");
      constant->value =
          parse_binary_value(get_representation_type(expression.type.id), *stored.constant);
    }
    return expression;
  }
};

template <>
struct StoredForm<resolved::Merge> {
  static bool convert_to_stored(const resolved::Merge& /*merge*/) {
    throw_unsupported("MERGE in BEGIN ATOMIC");
  }
  static resolved::Merge convert_from_stored(bool /*stored*/) {
    throw DecodeError("a query is a MERGE");
  }
};

template <>
inline constexpr std::tuple kNumberedFields<resolved::ColumnValue>{
    Field{1, &resolved::ColumnValue::number}, Field{2, &resolved::ColumnValue::value}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::Assignment>{
    Field{1, &resolved::Assignment::values}, Field{2, &resolved::Assignment::row}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::OnConflict>{
    Field{1, &resolved::OnConflict::constraint_index_id},
    Field{2, &resolved::OnConflict::index_keys},
    Field{3, &resolved::OnConflict::index_predicate},
    Field{4, &resolved::OnConflict::is_update},
    Field{5, &resolved::OnConflict::excluded_relation_index},
    Field{6, &resolved::OnConflict::assignments},
    Field{7, &resolved::OnConflict::condition}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::Insert>{
    Field{1, &resolved::Insert::values}, Field{2, &resolved::Insert::on_conflict},
    Field{3, &resolved::Insert::overriding}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::Update>{
    Field{1, &resolved::Update::assignments}};

template <>
inline constexpr std::tuple kNumberedFields<StoredNode>{
    Field{1, &StoredNode::node}, Field{2, &StoredNode::type}, Field{3, &StoredNode::arguments},
    Field{4, &StoredNode::constant}};
template <>
inline constexpr std::tuple kNumberedFields<DerivedCollation>{
    Field{1, &DerivedCollation::collation}, Field{2, &DerivedCollation::is_explicit},
    Field{3, &DerivedCollation::conflicting_collation}};
template <>
inline constexpr std::tuple kNumberedFields<RecordField>{Field{1, &RecordField::name},
                                                         Field{2, &RecordField::number},
                                                         Field{3, &RecordField::type_id},
                                                         Field{4, &RecordField::type_modifier},
                                                         Field{5, &RecordField::collation},
                                                         Field{6, &RecordField::domain_id},
                                                         Field{7, &RecordField::element_domain_id}};
template <>
inline constexpr std::tuple kNumberedFields<RowType>{Field{1, &RowType::table_id},
                                                     Field{2, &RowType::fields}};
template <>
inline constexpr std::tuple kNumberedFields<ValueType>{
    Field{1, &ValueType::id},        Field{2, &ValueType::modifier},
    Field{3, &ValueType::collation}, Field{4, &ValueType::row_type},
    Field{5, &ValueType::domain_id}, Field{6, &ValueType::element_domain_id}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::SortKey>{
    Field{1, &resolved::SortKey::value}, Field{2, &resolved::SortKey::is_descending},
    Field{3, &resolved::SortKey::is_nulls_first}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::FrameBound>{
    Field{1, &resolved::FrameBound::kind}, Field{2, &resolved::FrameBound::offset}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::Window>{
    Field{1, &resolved::Window::name},
    Field{2, &resolved::Window::partition_by},
    Field{3, &resolved::Window::order_by},
    Field{4, &resolved::Window::is_rows_frame},
    Field{5, &resolved::Window::frame_start},
    Field{6, &resolved::Window::frame_end},
    Field{7, &resolved::Window::is_groups_frame},
    Field{8, &resolved::Window::exclusion}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::Parameter>{
    Field{1, &resolved::Parameter::index}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::RelationReference>{
    Field{1, &resolved::RelationReference::levels_up},
    Field{2, &resolved::RelationReference::index}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::Column>{Field{1, &resolved::Column::relation},
                                                              Field{2, &resolved::Column::number}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::WholeRow>{
    Field{1, &resolved::WholeRow::relation}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::Output>{Field{1, &resolved::Output::index}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::Operand>{Field{1, &resolved::Operand::index}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::SharedOperands>{
    Field{1, &resolved::SharedOperands::syntax}, Field{2, &resolved::SharedOperands::is_negated},
    Field{3, &resolved::SharedOperands::field_count}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::Call>{Field{1, &resolved::Call::function_id},
                                                            Field{2, &resolved::Call::syntax}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::KeywordCall>{
    Field{1, &resolved::KeywordCall::function_id}, Field{2, &resolved::KeywordCall::keyword}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::AggregateCall>{
    Field{1, &resolved::AggregateCall::function_id},
    Field{2, &resolved::AggregateCall::is_distinct},
    Field{3, &resolved::AggregateCall::order_by},
    Field{4, &resolved::AggregateCall::filter},
    Field{5, &resolved::AggregateCall::window},
    Field{6, &resolved::AggregateCall::routine_id},
    Field{7, &resolved::AggregateCall::input_domain_ids}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::WindowCall>{
    Field{1, &resolved::WindowCall::kind}, Field{2, &resolved::WindowCall::window}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::Cast>{
    Field{1, &resolved::Cast::is_explicit}, Field{2, &resolved::Cast::domain_id},
    Field{3, &resolved::Cast::field_numbers}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::RowConstructor>{
    Field{1, &resolved::RowConstructor::field_numbers}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::BooleanOperation>{
    Field{1, &resolved::BooleanOperation::kind}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::ValueTest>{
    Field{1, &resolved::ValueTest::kind}, Field{2, &resolved::ValueTest::is_negated}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::ArrayComparison>{
    Field{1, &resolved::ArrayComparison::function_id},
    Field{2, &resolved::ArrayComparison::is_all}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::Subquery>{
    Field{1, &resolved::Subquery::kind}, Field{2, &resolved::Subquery::query}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::ConditionalFunction>{
    Field{1, &resolved::ConditionalFunction::kind}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::Case>{Field{1, &resolved::Case::has_operand}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::SubscriptDimension>{
    Field{1, &resolved::SubscriptDimension::is_slice},
    Field{2, &resolved::SubscriptDimension::lower}, Field{3, &resolved::SubscriptDimension::upper}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::Subscript>{
    Field{1, &resolved::Subscript::dimensions}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::FieldSelection>{
    Field{1, &resolved::FieldSelection::number}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::ColumnDefault>{
    Field{1, &resolved::ColumnDefault::number}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::RoutineCall>{
    Field{1, &resolved::RoutineCall::routine_id}, Field{2, &resolved::RoutineCall::returns_set},
    Field{3, &resolved::RoutineCall::parameter_indexes}, Field{4, &resolved::RoutineCall::syntax},
    Field{5, &resolved::RoutineCall::input_domain_ids}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::Table>{Field{1, &resolved::Table::id},
                                                             Field{2, &resolved::Table::is_only}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::DerivedTable>{
    Field{1, &resolved::DerivedTable::query}, Field{2, &resolved::DerivedTable::is_lateral}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::CteReference>{
    Field{1, &resolved::CteReference::levels_up}, Field{2, &resolved::CteReference::index}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::FunctionTable>{
    Field{1, &resolved::FunctionTable::calls},
    Field{2, &resolved::FunctionTable::has_ordinality},
    Field{3, &resolved::FunctionTable::has_column_definitions},
    Field{4, &resolved::FunctionTable::expansions},
    Field{5, &resolved::FunctionTable::is_rows_from},
    Field{6, &resolved::FunctionTable::defined_call_indexes}};
template <>
inline constexpr std::tuple kNumberedFields<ast::GroupingSet>{
    Field{1, &ast::GroupingSet::key_indexes}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::MergedColumn>{
    Field{1, &resolved::MergedColumn::name}, Field{2, &resolved::MergedColumn::left},
    Field{3, &resolved::MergedColumn::right}, Field{4, &resolved::MergedColumn::equality},
    Field{5, &resolved::MergedColumn::value}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::Join>{
    Field{1, &resolved::Join::kind}, Field{2, &resolved::Join::left_index},
    Field{3, &resolved::Join::right_index}, Field{4, &resolved::Join::merged_columns},
    Field{5, &resolved::Join::condition}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::ValuesRow>{
    Field{1, &resolved::ValuesRow::values}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::Values>{Field{1, &resolved::Values::rows}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::SetOperation>{
    Field{1, &resolved::SetOperation::kind}, Field{2, &resolved::SetOperation::is_all},
    Field{3, &resolved::SetOperation::left}, Field{4, &resolved::SetOperation::right}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::Relation>{
    Field{1, &resolved::Relation::source}, Field{2, &resolved::Relation::alias},
    Field{3, &resolved::Relation::column_aliases}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::CommonTableExpression>{
    Field{1, &resolved::CommonTableExpression::name},
    Field{2, &resolved::CommonTableExpression::column_aliases},
    Field{3, &resolved::CommonTableExpression::materialization},
    Field{4, &resolved::CommonTableExpression::query}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::OutputColumn>{
    Field{1, &resolved::OutputColumn::name}, Field{2, &resolved::OutputColumn::value}};
template <>
inline constexpr std::tuple kNumberedFields<resolved::LockingClause>{
    Field{1, &resolved::LockingClause::mode}, Field{2, &resolved::LockingClause::wait_action},
    Field{3, &resolved::LockingClause::relation_indexes}};
template <>
inline constexpr std::tuple kNumberedFields<ResolvedQuery>{
    Field{1, &ResolvedQuery::ctes},
    Field{2, &ResolvedQuery::is_recursive},
    Field{3, &ResolvedQuery::relations},
    Field{4, &ResolvedQuery::from},
    Field{5, &ResolvedQuery::where},
    Field{6, &ResolvedQuery::group_by},
    Field{7, &ResolvedQuery::having},
    Field{8, &ResolvedQuery::windows},
    Field{9, &ResolvedQuery::outputs},
    Field{10, &ResolvedQuery::is_distinct},
    Field{11, &ResolvedQuery::distinct_on},
    Field{12, &ResolvedQuery::order_by},
    Field{13, &ResolvedQuery::limit},
    Field{14, &ResolvedQuery::offset},
    Field{15, &ResolvedQuery::locking_clauses},
    Field{16, &ResolvedQuery::primary_key_table_ids},
    Field{17, &ResolvedQuery::write},
    Field{18, &ResolvedQuery::grouping_sets},
    Field{19, &ResolvedQuery::has_distinct_sets}};

}  // namespace holdfast

namespace holdfast::sql {
namespace {

template <typename Tree>
std::string encode_tree(const std::shared_ptr<const Tree>& tree) {
  // A variant makes a message of its one alternative.
  return kTreeFormatVersion +
         encode_numbered_fields(std::variant<std::shared_ptr<const Tree>>(tree));
}

template <typename Tree>
std::shared_ptr<const Tree> decode_tree(std::string_view bytes) {
  using Root = std::variant<std::shared_ptr<const Tree>>;
  try {
    if (bytes.empty()) throw DecodeError("the input is empty");
    if (bytes.front() != kTreeFormatVersion) {
      throw_unsupported(fmt::format("format version {} of a stored definition",
                                    static_cast<std::uint8_t>(bytes.front())));
    }
    std::shared_ptr<const Tree> tree = std::get<0>(decode_numbered_fields<Root>(bytes.substr(1)));
    validate_references(*tree);
    return tree;
  } catch (const DecodeError& error) {
    throw_sql_error(sqlstate::kDataCorrupted,
                    fmt::format("invalid stored definition: {}", error.what()));
  }
}

}  // namespace

StoredExpression encode_expression(const ResolvedPtr& expression) {
  return {encode_tree(expression)};
}

StoredQuery encode_query(const ResolvedQueryPtr& query) {
  const auto reject_system_column = [](const ResolvedExpression& node, EnclosingQueries) {
    const auto* column = node.find_node<resolved::Column>();
    if (column != nullptr && column->number < 0) throw_unsupported("a system column in a view");
  };
  visit_nodes(*query, {reject_system_column});
  return {encode_tree(query)};
}

void throw_refusal(const Refusal& refusal) {
  throw SqlException({.sqlstate = sqlstate::kObjectNotInPrerequisiteState,
                      .message = refusal.message,
                      .detail = refusal.detail,
                      .hint = refusal.hint});
}

ResolvedPtr decode_expression(const StoredExpression& expression) {
  return decode_tree<ResolvedExpression>(expression.bytes);
}

ResolvedQueryPtr decode_query(const StoredQuery& query) {
  return decode_tree<ResolvedQuery>(query.bytes);
}

bool are_trees_equal(const ResolvedPtr& left, const ResolvedPtr& right) {
  return encode_tree(left) == encode_tree(right);
}

}  // namespace holdfast::sql

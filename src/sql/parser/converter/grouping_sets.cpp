// Converts GROUP BY.

#include "sql/parser/converter/converter.h"

namespace holdfast::sql::converter {
namespace {

using GroupingSets = std::vector<ast::GroupingSet>;

void check_set_count(std::size_t count) {
  constexpr std::size_t kMaxSetCount = 4096;
  if (count <= kMaxSetCount) return;
  throw_sql_error(sqlstate::kStatementTooComplex,
                  "too many grouping sets present (maximum " + std::to_string(kMaxSetCount) + ")");
}

// Returns the union of each of `left` with each of `right`.
GroupingSets combine_sets(GroupingSets left, const GroupingSets& right) {
  check_set_count(left.size() * right.size());
  GroupingSets sets;
  for (ast::GroupingSet& prefix : left) {
    for (const ast::GroupingSet& suffix : right) {
      auto& indexes = sets.emplace_back(&suffix == &right.back() ? std::exchange(prefix, {})
                                                                 : ast::GroupingSet(prefix))
                          .key_indexes;
      indexes.insert(indexes.end(), suffix.key_indexes.begin(), suffix.key_indexes.end());
      constexpr std::size_t kMaxKeyCount = 1664;
      if (sets.size() > 1 && indexes.size() > kMaxKeyCount)
        throw_sql_error(sqlstate::kTooManyColumns, "a grouping set has too many keys");
    }
  }
  return sets;
}

}  // namespace

GroupingSets Converter::convert_group_items(const List* items, ast::ExpressionList& keys) {
  GroupingSets sets(1);
  for (const Node* item : get_elements(items))
    sets = combine_sets(std::move(sets), convert_group_item(*item, keys));
  return sets;
}

GroupingSets Converter::convert_group_item(const Node& item, ast::ExpressionList& keys) {
  const DepthGuard guard(*this);
  // GROUP BY (a, b) means GROUP BY a, b, unlike GROUP BY ROW(a, b).
  if (item.type == T_RowExpr && cast_node<RowExpr>(&item).row_format == COERCE_IMPLICIT_CAST)
    return convert_group_items(cast_node<RowExpr>(&item).args, keys);
  if (item.type != T_GroupingSet) {
    keys.push_back(convert_expression(&item));
    return {{{static_cast<std::uint32_t>(keys.size() - 1)}}};
  }
  const auto& clause = cast_node<::GroupingSet>(&item);
  GroupingSets sets(clause.kind == GROUPING_SET_SETS ? 0 : 1);
  for (const Node* element : get_elements(clause.content)) {
    GroupingSets additions = convert_group_item(*element, keys);
    if (clause.kind == GROUPING_SET_ROLLUP) additions = combine_sets({sets.front()}, additions);
    if (clause.kind == GROUPING_SET_CUBE) additions = combine_sets(sets, additions);
    sets.insert(clause.kind == GROUPING_SET_SETS ? sets.end() : sets.begin(), additions.begin(),
                additions.end());
    check_set_count(sets.size());
  }
  return sets;
}

}  // namespace holdfast::sql::converter

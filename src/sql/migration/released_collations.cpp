#include "sql/migration/released_collations.h"

#include "sql/catalog/standard_functions.h"
#include "sql/resolved/tree_encoding.h"

namespace holdfast::sql {
namespace {

bool has_locale(FunctionId function_id) {
  static const std::set<FunctionId> kIds = [] {
    std::set<FunctionId> ids;
    for (const Function* function : get_function_registry().list_functions()) {
      if (function->ascii_variant) ids.insert({function->id, function->ascii_variant->id});
    }
    return ids;
  }();
  return kIds.contains(function_id);
}

}  // namespace

void CollationChangeDetector::add_expression(const ResolvedExpression& expression) {
  if (const auto* call = expression.find_node<resolved::Call>()) {
    has_locale_call_ |= has_locale(call->function_id);
  } else if (const auto* comparison = expression.find_node<resolved::ArrayComparison>()) {
    has_locale_call_ |= has_locale(comparison->function_id);
  }
  add_collation_source(expression);
}

void CollationChangeDetector::add_collation_source(const ResolvedExpression& expression) {
  const bool is_ascii = is_ascii_collation(expression.type.collation.collation);
  has_ascii_collation_ |= is_ascii;
  has_explicit_unicode_collation_ |= !is_ascii && expression.has_node<resolved::Collate>();
  // A value of type name had the collation "C" wherever it came from.
  has_lost_collation_ |= (is_ascii || expression.type.collation.is_explicit) &&
                         expression.type.id != TypeId::kName &&
                         expression.has_node<resolved::FieldSelection, resolved::NullIf>();
}

void CollationChangeDetector::add_query(const ResolvedQuery& query) {
  ++query_count_;
  for (const resolved::Relation& relation : query.relations) {
    if (const auto* join = std::get_if<resolved::Join>(&relation.source)) {
      for (const resolved::MergedColumn& column : join->merged_columns) {
        has_lost_collation_ |=
            column.value && is_ascii_collation(column.value->type.collation.collation);
      }
    }
    const auto* table = std::get_if<resolved::Table>(&relation.source);
    if (table == nullptr || !visited_relation_ids_.insert(table->id).second) continue;
    const TablePtr view = catalog_.find_table(table->id);
    if (view == nullptr || view->view_query.bytes.empty()) continue;
    visit_nodes(*decode_query(view->view_query),
                {[this](const ResolvedExpression& node, EnclosingQueries) {
                   add_collation_source(node);
                   visit_view_node_(node);
                 },
                 [this](const ResolvedQuery& view_query) { add_query(view_query); }});
  }
}

bool CollationChangeDetector::may_change_locale() const {
  const bool mixes_across_queries =
      query_count_ > 1 && has_ascii_collation_ && has_explicit_unicode_collation_;
  return has_locale_call_ && (has_lost_collation_ || mixes_across_queries);
}

}  // namespace holdfast::sql

#include "sql/binder/copied_domain_values.h"

#include <algorithm>
#include <vector>

#include "sql/binder/expression_builder.h"

namespace holdfast::sql {
namespace {

bool is_table(const TablePtr& relation) {
  return relation && relation->kind == RelationKind::kTable;
}

// Returns whether `expression` reads a table's column that has `domain_id`, directly or through the
// outputs of derived tables and WITH queries.
bool is_stored_domain_value(const ResolvedExpression& expression, ObjectId domain_id,
                            const ResolvedQuery& statement, CatalogReader& catalog) {
  std::vector<const ResolvedQuery*> queries = {&statement};  // The innermost is last.
  for (const ResolvedExpression* value = &expression;;) {
    const auto* column = value->find_node<resolved::Column>();
    if (column == nullptr || column->relation.levels_up > 0 || value->type.domain_id != domain_id)
      return false;
    const auto& source = queries.back()->relations.at(column->relation.index).source;
    if (const auto* table = std::get_if<resolved::Table>(&source))
      return is_table(catalog.find_table(table->id));
    if (const auto* derived_table = std::get_if<resolved::DerivedTable>(&source)) {
      queries.push_back(derived_table->query.get());
    } else if (const auto* cte = std::get_if<resolved::CteReference>(&source);
               cte != nullptr && cte->levels_up < queries.size()) {
      queries.resize(queries.size() - cte->levels_up);
      queries.push_back(queries.back()->ctes.at(cte->index).query.get());
    } else {
      return false;
    }
    value = queries.back()->outputs.at(column->number - 1).value.get();
  }
}

// `copied_columns` belong to the table of `plan`, or to an ancestor of it.
WritePlanPtr omit_domain_checks(const WritePlan& plan,
                                std::span<const ColumnDefinition* const> copied_columns) {
  auto result = std::make_shared<WritePlan>(plan);
  auto next_check = result->domain_checks.begin();
  for (const ColumnDefinition& column : plan.table->columns) {
    if (column.domain_id == kNoObject) continue;
    ExpressionPtr& check = *next_check++;
    if (!column.is_generated() &&
        std::ranges::any_of(copied_columns, [&](const ColumnDefinition* copied) {
          return copied->name == column.name && copied->domain_id == column.domain_id;
        }))
      check = make_constant({}, column.type_id);
  }
  for (auto& [table_id, member] : result->member_plans)
    member = omit_domain_checks(*member, copied_columns);
  return result;
}

}  // namespace

WritePlanPtr omit_checks_of_copied_values(const WritePlanPtr& plan, const ResolvedQuery& statement,
                                          std::span<const resolved::ColumnValue> values,
                                          const WriteTarget& target, CatalogReader& catalog) {
  // A BEFORE trigger can replace the value.
  if (plan->domain_checks.empty() || plan->may_change_rows_early) return plan;
  std::vector<const ColumnDefinition*> copied_columns;
  for (const resolved::ColumnValue& item : values) {
    const ColumnDefinition& column = plan->table->get_column(target.map_column(item.number));
    if (column.domain_id != kNoObject &&
        is_stored_domain_value(*item.value, column.domain_id, statement, catalog))
      copied_columns.push_back(&column);
  }
  return copied_columns.empty() ? plan : omit_domain_checks(*plan, copied_columns);
}

}  // namespace holdfast::sql

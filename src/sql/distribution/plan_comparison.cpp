#include "sql/distribution/plan_comparison.h"

#include <set>

#include "common/digest.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/distribution/pair_fence.h"

namespace holdfast::sql {

std::optional<std::uint64_t> hash_bound_objects(const PreparedPlan& plan,
                                                ExecutionContext& context) {
  if (is_comparison_disabled(context)) return std::nullopt;
  Digest digest;
  std::set<ObjectId> table_ids;
  for (const TableLock& lock : plan.get_plan().table_locks) table_ids.insert(lock.table_id);
  for (const ObjectId id : table_ids) digest.add_values(id);
  for (const auto& [key, value] : plan.get_read_set().get_entries()) {
    if (get_key_kind(key) == CatalogKeyKind::kRoutine) digest.add_values(key, value);
  }
  return digest.get_hash();
}

std::string hash_split_plan(const PreparedPlan& plan, const SplitPlan& split_plan,
                            ExecutionContext& context) {
  Digest digest;
  digest.add_values(hash_bound_objects(plan, context));
  for (const PreparedPlanPtr& fragment_plan : split_plan.fragment_plans) {
    digest.add_values(fragment_plan->get_plan().columns->size());
    for (const ResultColumn& column : *fragment_plan->get_plan().columns)
      digest.add_values(column.type_id);
  }
  return encode_value(digest.get_hash());
}

void throw_different_binding() {
  throw SqlException({.sqlstate = sqlstate::kSerializationFailure,
                      .message = "statement would use other definitions on another pair",
                      .detail = "Concurrent DDL has changed what its names refer to.",
                      .hint = "Retry the transaction."});
}

}  // namespace holdfast::sql

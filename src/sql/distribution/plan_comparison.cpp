#include "sql/distribution/plan_comparison.h"

#include <algorithm>
#include <set>

#include "common/digest.h"
#include "sql/catalog/catalog_encoding.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/dependency_entries.h"
#include "sql/distribution/pair_fence.h"

namespace holdfast::sql {
namespace {

bool is_routine_entry(const CatalogEntries::value_type& entry) {
  return get_key_kind(entry.first) == CatalogKeyKind::kRoutine;
}

// Returns the keys of the routines that only indexes use among `entries`. A concurrent build adds
// those to the plan of one pair while another still runs the statement.
std::set<std::string> list_index_routine_keys(const CatalogEntries& entries, DataAccess& access) {
  const auto is_immutable_routine = [](const CatalogEntries::value_type& entry) {
    return is_routine_entry(entry) && entry.second &&
           decode_catalog_entry<RoutineDefinition>(*entry.second).volatility ==
               Volatility::kImmutable;
  };
  if (std::ranges::none_of(entries, is_immutable_routine)) return {};
  std::set<ObjectId> index_ids;
  std::set<ObjectId> other_ids;
  const auto add_dependencies = [&](const std::set<DependencyEntry>& dependencies) {
    for (const DependencyEntry& entry : dependencies) {
      if (entry.referenced_kind != ReferencedKind::kRoutine) continue;
      (entry.dependent_kind == DependentKind::kIndex ? index_ids : other_ids)
          .insert(entry.referenced_id);
    }
  };
  for (const auto& [key, value] : entries) {
    if (!value) continue;
    access.check_interrupts();
    if (const CatalogKeyKind kind = get_key_kind(key); kind == CatalogKeyKind::kRoutineName) {
      for (const ObjectId id : decode_catalog_entry<std::vector<ObjectId>>(*value))
        other_ids.insert(id);
    } else if (kind == CatalogKeyKind::kRoutine) {
      add_dependencies(list_dependencies(decode_catalog_entry<RoutineDefinition>(*value)));
    } else if (kind == CatalogKeyKind::kDefinition) {
      const auto definition = decode_catalog_entry<StoredDefinition>(*value);
      if (const auto* table = std::get_if<TableDefinition>(&definition))
        add_dependencies(list_dependencies(*table));
    }
  }
  std::set<std::string> keys;
  for (const ObjectId id : index_ids) {
    if (!other_ids.contains(id)) keys.insert(make_routine_key(id));
  }
  return keys;
}

}  // namespace

std::optional<std::uint64_t> hash_bound_objects(const PreparedPlan& plan,
                                                ExecutionContext& context) {
  if (is_comparison_disabled(context)) return std::nullopt;
  Digest digest;
  std::set<ObjectId> table_ids;
  for (const TableLock& lock : plan.get_plan().table_locks) table_ids.insert(lock.table_id);
  for (const ObjectId id : table_ids) digest.add_values(id);
  const CatalogEntries& entries = plan.get_read_set().get_entries();
  const std::set<std::string> index_routine_keys = list_index_routine_keys(entries, context.access);
  for (const auto& entry : entries) {
    if (is_routine_entry(entry) && !index_routine_keys.contains(entry.first))
      digest.add_values(entry.first, entry.second);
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

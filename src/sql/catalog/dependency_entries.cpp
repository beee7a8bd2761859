#include "sql/catalog/dependency_entries.h"

#include "sql/catalog/catalog_encoding.h"
#include "sql/catalog/catalog_keys.h"
#include "sql/resolved/dependencies.h"
#include "sql/types/enum_type.h"
#include "txn/system_trees.h"

namespace holdfast::sql {
namespace {

// `dependent` has the fields that identify the dependent part.
void add_entries(const TreeDependencies& dependencies, DependencyEntry dependent,
                 std::set<DependencyEntry>& entries) {
  const auto add_entry = [&](ReferencedKind kind, ObjectId id, ColumnNumber column_number = 0) {
    const bool records_own_column =
        column_number != 0 && (dependent.dependent_kind == DependentKind::kTrigger ||
                               dependent.dependent_kind == DependentKind::kPolicy ||
                               dependent.dependent_kind == DependentKind::kPublicationMember);
    if (id < kFirstUserTree || (id == dependent.table_id && !records_own_column)) return;
    dependent.referenced_id = id;
    dependent.referenced_kind = kind;
    dependent.referenced_column = column_number;
    entries.insert(dependent);
  };
  using enum ReferencedKind;
  for (const ObjectId id : dependencies.relation_ids) add_entry(kRelation, id);
  for (const auto& [id, number] : dependencies.columns) add_entry(kRelation, id, number);
  for (const ObjectId id : dependencies.primary_key_table_ids) add_entry(kPrimaryKey, id);
  for (const ObjectId id : dependencies.enum_ids) add_entry(kEnum, id);
  for (const ObjectId id : dependencies.schema_ids) add_entry(kSchema, id);
  for (const ObjectId id : dependencies.routine_ids) {
    if (to_integer(id) < kFirstBuiltinId) add_entry(kRoutine, id);
  }
}

}  // namespace

std::set<DependencyEntry> list_dependencies(const TableDefinition& table,
                                            std::string_view extension) {
  using enum DependentKind;
  std::set<DependencyEntry> entries;
  const auto add_part = [&](const TreeDependencies& dependencies, const DependencyEntry& part) {
    if (extension.empty()) return add_entries(dependencies, part, entries);
    if (dependencies.extensions.contains(extension)) entries.insert(part);
  };
  const auto add_expression = [&](const StoredExpression& expression, const DependencyEntry& part) {
    add_part(collect_dependencies(expression, table.id), part);
  };
  add_part(collect_dependencies(table.view_query), {.table_id = table.id});
  for (const IndexKey& key : table.partition_keys)
    add_expression(key.expression, {.table_id = table.id});
  for (const ColumnDefinition& column : table.columns) {
    if (column.is_dropped) continue;
    DependencyEntry part{.table_id = table.id};
    if (table.kind != RelationKind::kView) {
      part.dependent_kind = kColumn;
      part.dependent_column = column.number;
    }
    TreeDependencies type_dependencies;
    type_dependencies.add_type(column.type_id);
    type_dependencies.relation_ids.insert(column.domain_id);
    add_part(type_dependencies, part);
    add_expression(column.generation_expression, part);
    part.dependent_kind = kDefault;
    part.dependent_column = column.number;
    add_expression(column.default_expression, part);
  }
  for (const IndexDefinition& index : table.indexes) {
    const DependencyEntry part{
        .table_id = table.id, .dependent_kind = kIndex, .dependent_id = index.id};
    for (const IndexKey& key : index.keys) add_expression(key.expression, part);
    add_expression(index.predicate, part);
  }
  for (const TriggerDefinition& trigger : table.triggers) {
    TreeDependencies dependencies = collect_dependencies(trigger.condition, kNoObject);
    dependencies.routine_ids.insert(trigger.routine_id);
    for (const ColumnNumber number : trigger.columns)
      dependencies.columns.emplace(table.id, number);
    add_entries(dependencies,
                {.table_id = table.id, .dependent_kind = kTrigger, .dependent_id = trigger.id},
                entries);
  }
  for (const PolicyDefinition& policy : table.policies) {
    for (const StoredQuery* query : {&policy.filter, &policy.check}) {
      add_entries(collect_dependencies(*query),
                  {.table_id = table.id, .dependent_kind = kPolicy, .dependent_id = policy.id},
                  entries);
    }
  }
  for (const PublicationMember& member : table.publications) {
    TreeDependencies dependencies = collect_dependencies(member.filter, table.id);
    for (const ColumnNumber number : member.columns) dependencies.columns.emplace(table.id, number);
    add_part(
        dependencies,
        {.table_id = table.id, .dependent_kind = kPublicationMember, .dependent_id = member.id});
  }
  for (const CheckDefinition& check : table.checks) {
    add_expression(check.expression,
                   {.table_id = table.id, .dependent_kind = kCheck, .dependent_id = check.id});
  }
  return entries;
}

std::set<DependencyEntry> list_dependencies(const RoutineDefinition& routine) {
  const DependencyEntry dependent{.table_id = routine.id,
                                  .dependent_kind = DependentKind::kRoutine};
  std::set<DependencyEntry> entries;
  TreeDependencies types;
  types.add_type(routine.get_declared_result_type());
  for (const RoutineParameter& parameter : routine.parameters) {
    types.add_type(parameter.get_declared_type());
    add_entries(collect_dependencies(parameter.default_expression, kNoObject), dependent, entries);
  }
  types.add_type(routine.state_type);
  types.routine_ids = {routine.function_id, routine.final_function_id};
  for (const StoredQuery& query : routine.stored_body)
    add_entries(collect_dependencies(query), dependent, entries);
  add_entries(types, dependent, entries);
  return entries;
}

std::string make_dependents_prefix(ObjectId referenced_id) {
  return make_catalog_key(CatalogKeyKind::kDependency, encode_value(referenced_id));
}

std::map<std::string, std::string> make_derived_entries(const TableDefinition& table) {
  std::map<std::string, std::string> values_by_key;
  for (const DependencyEntry& entry : list_dependencies(table)) {
    values_by_key[make_catalog_key(CatalogKeyKind::kDependency, encode_value(entry))] =
        encode_catalog_entry(entry);
  }
  for (const TriggerDefinition& trigger : table.triggers)
    values_by_key[make_constraint_key(trigger.id)] = encode_catalog_entry(table.id);
  for (const auto& [name, id] : table.list_constraints()) {
    values_by_key[make_constraint_key(id)] = encode_catalog_entry(table.id);
  }
  return values_by_key;
}

}  // namespace holdfast::sql

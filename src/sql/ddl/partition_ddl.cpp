#include "sql/ddl/partition_ddl.h"

#include "sql/catalog/partitions.h"
#include "sql/ddl/drop.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/inheritance.h"
#include "sql/ddl/table_data.h"
#include "sql/ddl/trigger_ddl.h"
#include "sql/distribution/distribution_context.h"
#include "sql/executor/hierarchy_writer.h"
#include "sql/executor/table_scanner.h"
#include "sql/resolved/dependencies.h"
#include "sql/types/comparison.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"
#include "sql/types/value_hash.h"

namespace holdfast::sql {
namespace {

using enum PartitionStrategy;

constexpr std::size_t kMaxPartitionCount = 2000;  // Of one table.
constexpr std::size_t kMaxPartitionDepth = 8;

Value evaluate_bound_value(CatalogEditor& editor, const TableDefinition& table, const IndexKey& key,
                           const ast::Expression& expression) {
  if (std::holds_alternative<ast::ColumnReference>(expression.node)) {
    throw_sql_error(sqlstate::kFeatureNotSupported,
                    "cannot use column reference in partition bound expression");
  }
  const ExpressionOptions options{
      .construct = "partition bound",
      .target_type = key.type_id,
      .target_modifier = key.column_number != 0 ? table.get_column(key.column_number).type_modifier
                                                : kNoTypeModifier};
  ExecutionContext& context = editor.get_context();
  const Value value = evaluate_standalone_expression(
      bind_standalone_expression(expression, options, editor.open_binding_context()), context);
  return context.distribution != nullptr ? context.distribution->choose_value(value) : value;
}

PartitionLimit make_limit(CatalogEditor& editor, const TableDefinition& table,
                          const std::vector<ast::ExpressionPtr>& expressions) {
  if (expressions.size() != table.partition_keys.size()) {
    throw_sql_error(sqlstate::kInvalidTableDefinition,
                    "FROM and TO must specify exactly one value per partitioning column");
  }
  std::vector<Value> values;
  std::string keyword;
  for (const ast::ExpressionPtr& expression : expressions) {
    const auto* reference = std::get_if<ast::ColumnReference>(&expression->node);
    const std::string name =
        reference != nullptr && reference->names.size() == 1 ? reference->names[0] : "";
    if (!keyword.empty() && name != keyword) {
      throw_formatted_error(sqlstate::kDatatypeMismatch,
                            "every bound following {0} must also be {0}", keyword);
    }
    if (name == "minvalue" || name == "maxvalue") {
      keyword = name;
    } else if (values
                   .emplace_back(evaluate_bound_value(
                       editor, table, table.partition_keys[values.size()], *expression))
                   .is_null()) {
      throw_sql_error(sqlstate::kInvalidObjectDefinition, "cannot specify NULL in range bound");
    }
  }
  return {encode_bound_values(values), keyword == "maxvalue"};
}

PartitionBound make_bound(CatalogEditor& editor, const TableDefinition& table,
                          const ast::PartitionBound& node) {
  const auto reject_bound_if = [](bool is_rejected, std::string message) {
    if (is_rejected) throw_sql_error(sqlstate::kInvalidTableDefinition, std::move(message));
  };
  PartitionBound bound{
      .is_default = node.strategy == kNone, .modulus = node.modulus, .remainder = node.remainder};
  reject_bound_if(bound.is_default ? table.partition_strategy == kHash
                                   : node.strategy != table.partition_strategy,
                  "invalid bound specification for the partitioning strategy");
  reject_bound_if(node.strategy == kHash && node.remainder >= node.modulus,
                  "remainder for hash partition must be less than modulus");
  if (node.strategy == kRange) {
    bound.lower = make_limit(editor, table, node.lower_values);
    bound.upper = make_limit(editor, table, node.upper_values);
  }
  const IndexKey& key = table.partition_keys.front();
  std::set<std::string> distinct_keys;
  for (const ast::ExpressionPtr& expression : node.list_values) {
    const Value value = evaluate_bound_value(editor, table, key, *expression);
    std::string encoded_key;
    append_key_value(encoded_key, key.type_id, value);
    if (distinct_keys.insert(encoded_key).second)
      bound.list_values += encode_bound_values({&value, 1});
  }
  return bound;
}

void check_bound_is_free(CatalogEditor& editor, const TableDefinition& table,
                         const PartitionBound& bound, std::string_view name) {
  const std::vector<KeyRange> ranges = list_bound_ranges(table, bound);
  if (std::ranges::any_of(ranges, &KeyRange::is_empty)) {
    throw_formatted_error(sqlstate::kInvalidObjectDefinition,
                          "empty range bound specified for partition \"{}\"", name);
  }
  for (const auto& [id, other] : table.children) {
    const auto [smaller_modulus, larger_modulus] = std::minmax(bound.modulus, other.modulus);
    if (smaller_modulus > 0 && larger_modulus % smaller_modulus != 0) {
      throw_sql_error(sqlstate::kInvalidObjectDefinition,
                      "every hash partition modulus must be a factor of the next larger modulus");
    }
    const bool has_overlap =
        std::ranges::any_of(list_bound_ranges(table, other), [&](const KeyRange& range) {
          const auto next = std::ranges::upper_bound(
              ranges, range.begin, {},
              [](const KeyRange& item) -> const std::string& { return *item.end; });
          return next != ranges.end() && next->begin < *range.end;
        });
    if (has_overlap || (bound.is_default && other.is_default) ||
        (smaller_modulus > 0 && (bound.remainder - other.remainder) % smaller_modulus == 0)) {
      throw_formatted_error(sqlstate::kInvalidObjectDefinition,
                            R"(partition "{}" would overlap partition "{}")", name,
                            editor.open_reader().find_table(id)->name);
    }
  }
}

// Throws 23514 if a row of the partition `id`, or of one below it, is outside its bounds.
void validate_partition(CatalogEditor& editor, ObjectId id) {
  for (const TablePtr& member : editor.lock_hierarchy(id, LockMode::kAccessExclusive)) {
    // Its bounds change, although its own definition may not.
    editor.reject_if_in_use(make_write_mark(member->id), "change the partition bounds of",
                            member->name);
    const auto table = std::make_shared<const TableDefinition>(editor.edit_table(member->id));
    TableScanner scanner = open_table_scanner(editor, *table);
    if (!scanner.read_next()) continue;
    const WritePlanPtr plan = bind_write_plan(table, editor.open_binding_context());
    StatementRuntime runtime(editor.get_context());
    HierarchyWriter writer(*plan, runtime, nullptr);
    try {
      do {
        writer.check_partition_bounds(scanner.get_row());
      } while (scanner.read_next());
    } catch (SqlException& exception) {
      if (exception.get_error().sqlstate == sqlstate::kCheckViolation) {
        exception.get_error().message = fmt::format(
            "partition constraint of relation \"{}\" would be violated by some row", table->name);
      }
      throw;
    }
  }
}

void check_partitioned(const TableDefinition& table) {
  if (!table.is_partitioned())
    throw_formatted_error(sqlstate::kWrongObjectType, "table \"{}\" is not partitioned",
                          table.name);
}

void attach_partition(CatalogEditor& editor, TableDefinition& parent, TableDefinition& child,
                      const ast::PartitionBound& node, MissingChecks missing_checks) {
  check_partitioned(parent);
  if (!child.parent_ids.empty() || (!child.children.empty() && !child.is_partitioned())) {
    throw_formatted_error(sqlstate::kWrongObjectType,
                          "\"{}\" is already a partition, or part of an inheritance tree",
                          child.name);
  }
  for (const ColumnDefinition& column : child.columns) {
    if (column.is_dropped) continue;
    if (column.identity != IdentityKind::kNone) {
      throw_formatted_error(
          missing_checks == MissingChecks::kAdded ? sqlstate::kFeatureNotSupported
                                                  : sqlstate::kObjectNotInPrerequisiteState,
          R"(partition "{}" cannot have its own identity column "{}")", child.name, column.name);
    }
    if (parent.find_column(column.name) != nullptr) continue;
    throw_formatted_error(sqlstate::kDatatypeMismatch,
                          R"(table "{}" contains column "{}" not found in parent "{}")", child.name,
                          column.name, parent.name);
  }
  if (parent.children.size() >= kMaxPartitionCount ||
      list_partition_ancestors(parent, editor.open_reader()).size() >= kMaxPartitionDepth) {
    throw_formatted_error(sqlstate::kProgramLimitExceeded,
                          "a table can have at most {} partitions, in at most {} levels",
                          kMaxPartitionCount, kMaxPartitionDepth);
  }
  PartitionBound bound = make_bound(editor, parent, node);
  check_bound_is_free(editor, parent, bound, child.name);
  link_child(editor, parent, child, std::move(bound), missing_checks);
  for (const ChildTable& link : parent.children) {
    if (link.id == child.id || link.bound.is_default) validate_partition(editor, link.id);
  }
  copy_row_triggers(editor, parent, child);
}

void add_parent(CatalogEditor& editor, TableDefinition& parent, TableDefinition& child,
                MissingChecks missing_checks) {
  if (parent.is_partitioned() || parent.is_partition || child.is_partitioned() ||
      child.is_partition) {
    throw_sql_error(sqlstate::kWrongObjectType,
                    "a partition or a partitioned table cannot be part of an inheritance tree");
  }
  link_child(editor, parent, child, {}, missing_checks);
}

void attach_index(CatalogEditor& editor, const RelationEntry& parent_entry,
                  const ast::RelationName& name) {
  const RelationEntry entry = *editor.lock_existing_relation(name, LockMode::kAccessExclusive);
  if (entry.kind != RelationKind::kIndex) throw_wrong_kind(entry.name, RelationKind::kIndex);
  const TableDefinition& parent = editor.edit_table(parent_entry.table_id);
  TableDefinition& child = editor.edit_table(entry.table_id);
  IndexDefinition& index = *std::ranges::find(child.indexes, entry.id, &IndexDefinition::id);
  check_partitioned(parent);
  if (index.parent_index_id == parent_entry.id) return;
  const auto reject_index_if = [&](bool is_rejected, SqlState sqlstate, std::string detail) {
    if (!is_rejected) return;
    throw SqlException(
        {.sqlstate = sqlstate,
         .message = fmt::format(R"(cannot attach index "{}" as a partition of index "{}")",
                                entry.name, parent_entry.name),
         .detail = std::move(detail)});
  };
  reject_index_if(std::ranges::count(child.parent_ids, parent.id) == 0,
                  sqlstate::kObjectNotInPrerequisiteState,
                  "Its table is not a partition of that table.");
  reject_index_if(
      index.parent_index_id != kNoObject || find_attached_index(child, parent_entry.id) != nullptr,
      sqlstate::kObjectNotInPrerequisiteState, "One of them is already attached to another index.");
  reject_index_if(
      !are_indexes_alike(editor, parent, *parent.find_index(parent_entry.id), child, index),
      sqlstate::kInvalidObjectDefinition, "The index definitions do not match.");
  index.parent_index_id = parent_entry.id;
}

}  // namespace

void set_partition_keys(CatalogEditor& editor, TableDefinition& table,
                        const ast::CreateTable& statement) {
  if (statement.partition_strategy == kList && statement.partition_keys.size() > 1) {
    throw_sql_error(sqlstate::kInvalidObjectDefinition,
                    "cannot use \"list\" partition strategy with more than one column");
  }
  for (const ast::ExpressionPtr& expression : statement.partition_keys) {
    IndexDefinition index{.keys = {make_index_key(editor, table, {expression})}};
    resolve_index_types(editor, table, index);
    if (index.referenced_columns.empty() ||
        std::ranges::any_of(index.referenced_columns, [&](ColumnNumber number) {
          return table.get_column(number).is_generated();
        })) {
      throw_sql_error(sqlstate::kInvalidObjectDefinition,
                      "cannot use a constant or a generated column as partition key");
    }
    if (statement.partition_strategy == kHash && !has_portable_hash(index.keys[0].type_id)) {
      throw_unsupported("hash partitioning by type " + format_type_name(index.keys[0].type_id));
    }
    table.partition_keys.push_back(index.keys[0]);
  }
  table.partition_strategy = statement.partition_strategy;
}

void link_new_table(CatalogEditor& editor, TableDefinition& parent, TableDefinition& table,
                    const std::optional<ast::PartitionBound>& bound) {
  bound ? attach_partition(editor, parent, table, *bound, MissingChecks::kAdded)
        : add_parent(editor, parent, table, MissingChecks::kAdded);
}

void change_hierarchy(CatalogEditor& editor, const ast::ChangeHierarchy& statement) {
  using enum ast::ChangeHierarchy::Action;
  if (statement.is_concurrent) lock_relation_with_backoff(editor, statement.relation);
  const auto entry = editor.lock_existing_relation(statement.relation, LockMode::kAccessExclusive,
                                                   statement.if_exists);
  if (!entry) return;
  if (entry->kind == RelationKind::kIndex && statement.action == kAttach)
    return attach_index(editor, *entry, statement.other_relation);
  if (statement.action == kAttach && !statement.bound)
    throw_wrong_kind(entry->name, RelationKind::kIndex);
  // An earlier release may have linked a materialized view.
  const auto edit_member = [&](const ast::RelationName& name) -> TableDefinition& {
    return statement.action == kDetach || statement.action == kDisinherit
               ? editor.edit_stored_relation(name, LockMode::kAccessExclusive)
               : editor.edit_table(name, LockMode::kAccessExclusive);
  };
  TableDefinition& table = edit_member(statement.relation);
  TableDefinition& other = edit_member(statement.other_relation);
  editor.reject_if_in_use(table.id, "ALTER TABLE", table.name);
  switch (statement.action) {
    case kAttach:
      return attach_partition(editor, table, other, *statement.bound, MissingChecks::kRejected);
    case kDetach:
      check_partitioned(table);
      unlink_child(editor, table, other);
      copy_row_triggers(editor, {}, other);
      return check_partition_references(editor, table);
    case kInherit:
      return add_parent(editor, other, table, MissingChecks::kRejected);
    case kDisinherit:
      if (table.is_partition)
        throw_sql_error(sqlstate::kWrongObjectType, "cannot change inheritance of a partition");
      return unlink_child(editor, other, table);
  }
}

bool is_in_partition_key(const TableDefinition& table, ColumnNumber number) {
  return std::ranges::any_of(table.partition_keys, [&](const IndexKey& key) {
    return key.column_number == number ||
           collect_dependencies(key.expression, table.id).columns.contains({table.id, number});
  });
}

void reject_partition_key_change(const TableDefinition& table,
                                 const ast::AlterTableAction& action) {
  const ColumnDefinition* column = nullptr;
  if (const auto* drop = std::get_if<ast::DropColumn>(&action))
    column = table.find_column(drop->column_name);
  if (const auto* change = std::get_if<ast::SetColumnType>(&action))
    column = table.find_column(change->column_name);
  if (column == nullptr || !is_in_partition_key(table, column->number)) return;
  throw_formatted_error(
      sqlstate::kInvalidTableDefinition,
      R"(cannot drop or alter column "{}" because it is part of the partition key of relation "{}")",
      column->name, table.name);
}

void check_partitioned_index(const TableDefinition& table, const IndexDefinition& index) {
  if (!index.is_unique && !index.has_exclusion()) return;
  for (const IndexKey& partition_key : table.partition_keys) {
    const bool is_compared = partition_key.column_number != 0 &&
                             std::ranges::any_of(index.keys, [&](const IndexKey& key) {
                               return key.column_number == partition_key.column_number &&
                                      key.exclusion_operator <= ExclusionOperator::kEqual;
                             });
    if (is_compared) continue;
    throw_sql_error(sqlstate::kFeatureNotSupported,
                    "a unique or exclusion constraint on a partitioned table must compare all "
                    "partitioning columns for equality");
  }
}

void check_partition_references(CatalogEditor& editor, const TableDefinition& table) {
  for (const ForeignKeyReference& reference : list_row_references(table, editor.open_reader())) {
    const TableDefinition& owner =
        editor.edit_table(reference.table_id, LockMode::kShareRowExclusive);
    validate_foreign_key(editor, owner, *owner.find_foreign_key(reference.constraint_id));
  }
}

}  // namespace holdfast::sql

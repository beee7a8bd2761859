#include "sql/ddl/table_data.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/digest.h"
#include "sql/binder/definition_binder.h"
#include "sql/binder/domain_lowering.h"
#include "sql/binder/expression_builder.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/index_versions.h"
#include "sql/ddl/index_builder.h"
#include "sql/ddl/index_rebuild.h"
#include "sql/ddl/pending_checks.h"
#include "sql/ddl/row_type_uses.h"
#include "sql/ddl/sorted_feeds.h"
#include "sql/distribution/distributed_tables.h"
#include "sql/executor/constraint_errors.h"
#include "sql/executor/foreign_key_enforcer.h"
#include "sql/executor/index_catch_up.h"
#include "sql/executor/index_locks.h"
#include "sql/executor/run_plan.h"
#include "sql/executor/table_scanner.h"
#include "sql/executor/table_writer.h"
#include "sql/planner/call_effects.h"
#include "sql/planner/planner.h"
#include "sql/statistics/statement_statistics.h"

namespace holdfast::sql {
namespace {

std::uint64_t count_snapshot_rows(DataAccess& access, const TableDefinition& table) {
  std::uint64_t row_count = 0;
  Scanner scanner(access.get_reader(), table.tree_id, {}, ScanDirection::kForward,
                  ReadMode::kSnapshot);
  while (scanner.read_next() != nullptr) ++row_count;
  return row_count;
}

// Makes the statement's writes readable, and checks that a transaction snapshot is not outdated.
void prepare_scan(CatalogEditor& editor, const TableDefinition& table) {
  editor.flush_changes();
  if (editor.get_context().concurrency_mode != ConcurrencyMode::kTransactionSnapshot) return;
  std::uint64_t row_count = 0;
  bool has_newer_row = false;
  Scanner scanner(editor.get_access().get_reader(), table.tree_id, {}, ScanDirection::kForward,
                  ReadMode::kLatest);
  for (; const Entry* entry = scanner.read_next(); ++row_count) {
    has_newer_row |= entry->is_newer_than_snapshot;
  }
  if (has_newer_row || row_count != count_snapshot_rows(editor.get_access(), table)) {
    throw_concurrent_change(fmt::format("table \"{}\"", table.name));
  }
}

void check_not_null(const TableDefinition& table, const ColumnDefinition& column, const Row& row) {
  if (!row[get_column_index(column.number)].is_null()) return;
  throw_table_error(table,
                    {.sqlstate = sqlstate::kNotNullViolation,
                     .message = fmt::format("column \"{}\" of relation \"{}\" contains null values",
                                            column.name, table.name),
                     .column_name = column.name});
}

// Reports a duplicate primary key in the wording of an index build.
void insert_rewritten_row(TableWriter& writer, std::span<Value> row) {
  try {
    writer.insert_row(row);
  } catch (SqlException& exception) {
    SqlError& error = exception.get_error();
    if (error.sqlstate == sqlstate::kUniqueViolation) {
      error.message = fmt::format("could not create unique index \"{}\"", error.constraint_name);
      error.detail = error.detail.substr(0, error.detail.rfind(')')) + ") is duplicated.";
    }
    throw;
  }
}

std::uint64_t hash_rows(DataAccess& access, const TableDefinition& table) {
  Digest digest;
  Scanner scanner(access.get_reader(), table.tree_id, {}, ScanDirection::kForward,
                  ReadMode::kLatest);
  while (const Entry* entry = scanner.read_next()) digest.add_values(entry->key, entry->value);
  return digest.get_hash();
}

// Calls `convert_rows`. The routines of `conversions` read the table as it was before the rewrite.
// The rewrite would lose their writes to it, so those are error 55006.
void run_conversions(CatalogEditor& editor, const TableDefinition& old_table,
                     std::span<const ColumnConversion> conversions,
                     absl::FunctionRef<void()> convert_rows) {
  PlanEffects effects;
  for (const ColumnConversion& conversion : conversions)
    add_call_effects(*conversion.value.expression, effects);
  if (!effects.calls_routine) return convert_rows();
  const std::uint64_t hash = hash_rows(editor.get_access(), old_table);
  editor.run_with_old_definition(old_table, convert_rows);
  if (hash_rows(editor.get_access(), old_table) != hash)
    throw_object_in_use("write table", old_table.name);
}

// As in PostgreSQL, a value that already has the domain of its column is not checked again. It can
// be the NULL of an outer join or of a subscript, or violate a constraint that is NOT VALID.
// Returns a copy of `plan` that checks only the domains of the columns in `conversions`.
WritePlanPtr limit_domain_checks(const WritePlan& plan,
                                 std::span<const ColumnConversion> conversions) {
  auto result = std::make_shared<WritePlan>(plan);
  auto next_check = result->domain_checks.begin();
  for (const ColumnDefinition& column : plan.table->columns) {
    if (column.domain_id == kNoObject) continue;
    ExpressionPtr& check = *next_check++;
    if (std::ranges::count(conversions, column.number, &ColumnConversion::number) == 0)
      check = make_constant({}, column.type_id);
  }
  return result;
}

// `plan` is an INSERT whose values have the types of their columns. See limit_domain_checks().
StatementPlanPtr remove_domain_checks(const StatementPlanPtr& plan) {
  const auto* insert = std::get_if<InsertNode>(&plan->root.plan->operation);
  if (insert == nullptr || insert->write_plan->domain_checks.empty()) return plan;
  auto root = std::make_shared<PlanNode>(*plan->root.plan);
  std::get<InsertNode>(root->operation).write_plan = limit_domain_checks(*insert->write_plan, {});
  auto result = std::make_shared<StatementPlan>(*plan);
  result->root.plan = std::move(root);
  return result;
}

// Locks each table with a column of `domain`, or of a domain over it, and visits that column.
void visit_domain_columns(CatalogEditor& editor, const TableDefinition& domain,
                          absl::FunctionRef<void(const TableDefinition&, ColumnNumber)> visit) {
  reject_domain_in_stored_record(domain, editor.open_reader());
  std::vector<DependencyEntry> entries = editor.open_reader().list_dependents(domain.id);
  // A constraint's routine can observe the order, and the entries' keys do not sort by id.
  std::ranges::sort(entries, {}, [](const DependencyEntry& entry) {
    return std::pair(entry.table_id, entry.dependent_column);
  });
  for (const DependencyEntry& entry : entries) {
    if (entry.dependent_kind != DependentKind::kColumn) continue;
    const CatalogEditor::ReferenceScope references(editor);
    const TableDefinition& table = editor.edit_table(entry.table_id, LockMode::kShare);
    if (table.get_column(entry.dependent_column).domain_id != domain.id) continue;
    if (table.kind == RelationKind::kDomain) visit_domain_columns(editor, table, visit);
    if (table.kind == RelationKind::kTable) visit(table, entry.dependent_column);
  }
}

}  // namespace

TableScanner open_table_scanner(CatalogEditor& editor, const TableDefinition& table) {
  prepare_scan(editor, table);
  return {table, editor.get_access(), ReadMode::kLatest};
}

void build_index(CatalogEditor& editor, const TableDefinition& table, ObjectId index_id) {
  IndexBuilder builder(editor, table, *table.find_index(index_id));
  prepare_scan(editor, table);
  builder.add_all_rows([&](IndexBuilder::RowVisitor visit) {
    Scanner scanner(editor.get_access().get_reader(), table.tree_id, {}, ScanDirection::kForward,
                    ReadMode::kLatest);
    while (const Entry* entry = scanner.read_next()) visit(*entry);
  });
}

void rewrite_table(CatalogEditor& editor, const TableDefinition& old_table, TableDefinition& table,
                   std::span<const ColumnConversion> conversions) {
  if (table.shard_column != 0) check_shard_key(table);
  const auto is_volatile = [](const ColumnConversion& conversion) {
    return conversion.value.expression->is_volatile();
  };
  if (editor.get_context().distribution != nullptr && table.shard_column == 0 &&
      std::ranges::any_of(conversions, is_volatile) &&
      TableScanner(old_table, editor.get_access(), ReadMode::kLatest).read_next()) {
    throw_not_distributable("filling a column of a copied table with volatile values",
                            "Add the column without a default, and fill it with UPDATE.");
  }
  for (const ColumnConversion& conversion : conversions)
    reject_pending_key_removals(table, {&conversion.number, 1}, editor.get_access());
  replace_trees(editor.get_access(), table);
  std::vector<Slot> slots;
  for (ColumnDefinition& column : table.columns) {
    column.missing_value.reset();
    if (!column.is_dropped) slots.push_back(static_cast<Slot>(get_column_index(column.number)));
  }
  StatementRuntime runtime(editor.get_context());
  TableWriter writer(limit_domain_checks(*bind_storage_plan(editor, table, nullptr), conversions),
                     runtime, nullptr);
  std::size_t slot_count = table.columns.size();
  for (const ColumnConversion& conversion : conversions) {
    slot_count = std::max<std::size_t>(slot_count, conversion.value.slot_count);
  }
  Evaluator evaluator(runtime, slot_count);
  Row sorted_row(table.columns.size());
  SortedFeed feed(runtime, [&](std::string_view /*key*/, std::string_view encoded_row) {
    restore_slots(encoded_row, sorted_row.data(), slots);
    insert_rewritten_row(writer, sorted_row);
  });
  Row row;
  std::string sort_key;
  std::string values;
  TableScanner scanner = open_table_scanner(editor, old_table);
  run_conversions(editor, old_table, conversions, [&] {
    while (scanner.read_next()) {
      row = scanner.get_row();
      if (!conversions.empty()) evaluator.load_table_row(row);
      for (const ColumnConversion& conversion : conversions) {
        row[get_column_index(conversion.number)] =
            evaluator.evaluate_expression(*conversion.value.expression);
      }
      for (const ColumnDefinition& column : table.columns) {
        if (column.is_not_null) check_not_null(table, column, row);
      }
      sort_key.clear();
      if (table.find_primary_key() != nullptr) writer.get_row_format().append_key(sort_key, row);
      values.clear();
      append_slots(values, row.data(), slots);
      feed.add_entry(sort_key, values);
    }
  });
  feed.flush_entries();
  for (IndexDefinition& index : table.indexes) {
    if (index.is_primary) continue;
    // The removal of a session's temporary objects must not run a user's routine.
    if (editor.get_context().routines == nullptr &&
        (has_routine_in_keys(index) || has_routine_in_predicate(index))) {
      index.needs_rebuild = true;
      continue;
    }
    build_index(editor, table, index.id);
    record_function_version(index);
  }
}

void replace_trees(DataAccess& access, TableDefinition& table) {
  access.get_writer().drop_id(std::exchange(table.tree_id, access.get_writer().allocate_id()));
  for (IndexDefinition& index : table.indexes) {
    if (index.is_primary) {
      index.tree_id = table.tree_id;
    } else {
      access.get_writer().drop_id(std::exchange(index.tree_id, access.get_writer().allocate_id()));
    }
  }
}

void validate_not_null(CatalogEditor& editor, const TableDefinition& table, ColumnNumber number) {
  if (table.kind != RelationKind::kTable) return;
  for (TableScanner scanner = open_table_scanner(editor, table); scanner.read_next();) {
    check_not_null(table, table.get_column(number), scanner.get_row());
  }
}

void validate_check(CatalogEditor& editor, const TableDefinition& table,
                    const CheckDefinition& check) {
  if (table.kind != RelationKind::kTable) return;
  const StandaloneExpression condition = bind_stored_expression(
      check.expression,
      {.construct = "check constraints", .table = &table, .target_type = TypeId::kBool},
      editor.open_binding_context());
  StatementRuntime runtime(editor.get_context());
  Evaluator evaluator(runtime, std::max<std::size_t>(condition.slot_count, table.columns.size()));
  for (TableScanner scanner = open_table_scanner(editor, table); scanner.read_next();) {
    evaluator.load_table_row(scanner.get_row());
    const Value result = evaluator.evaluate_expression(*condition.expression);
    if (result.is_null() || result.get_bool()) continue;
    throw_table_error(table,
                      {.sqlstate = sqlstate::kCheckViolation,
                       .message = fmt::format(
                           "check constraint \"{}\" of relation \"{}\" is violated by some row",
                           check.name, table.name),
                       .constraint_name = check.name});
  }
}

void validate_column_domain(CatalogEditor& editor, const TableDefinition& table,
                            ColumnNumber number) {
  if (table.kind != RelationKind::kTable) return;
  const WritePlanPtr plan = limit_domain_checks(*bind_storage_plan(editor, table, nullptr),
                                                std::array{ColumnConversion{.number = number}});
  StatementRuntime runtime(editor.get_context());
  Evaluator evaluator(runtime, plan->slot_count);
  for (TableScanner scanner = open_table_scanner(editor, table); scanner.read_next();) {
    evaluator.load_table_row(scanner.get_row());
    for (const ExpressionPtr& check : plan->domain_checks) evaluator.evaluate_expression(*check);
  }
}

void validate_domain_constraint(CatalogEditor& editor, const TableDefinition& domain,
                                const CheckDefinition* check) {
  visit_domain_columns(editor, domain, [&](const TableDefinition& table, ColumnNumber number) {
    const StandaloneExpression condition =
        check == nullptr ? StandaloneExpression{}
                         : bind_stored_expression(check->expression,
                                                  {.construct = "check constraints",
                                                   .table = &domain,
                                                   .target_type = TypeId::kBool},
                                                  editor.open_binding_context());
    StatementRuntime runtime(editor.get_context());
    Evaluator evaluator(runtime, std::max<std::size_t>(condition.slot_count, 1));
    for (TableScanner scanner = open_table_scanner(editor, table); scanner.read_next();) {
      const Value& value = scanner.get_row()[get_column_index(number)];
      if (check == nullptr) {
        if (value.is_null()) throw_domain_violation(domain.name, "");
        continue;
      }
      evaluator.load_table_row({&value, 1});
      const Value result = evaluator.evaluate_expression(*condition.expression);
      if (!result.is_null() && !result.get_bool()) throw_domain_violation(domain.name, check->name);
    }
  });
}

void validate_foreign_key(CatalogEditor& editor, const TableDefinition& table,
                          const ForeignKeyDefinition& key) {
  lock_table(editor.get_access(), key.referenced_table_id, LockMode::kRowShare);
  const TablePtr referenced_table = editor.open_reader().find_table(key.referenced_table_id);
  prepare_scan(editor, table);
  StatementRuntime runtime(editor.get_context());
  ForeignKeyEnforcer(runtime).validate_table(table, key, *referenced_table);
}

std::uint64_t insert_query_rows(CatalogEditor& editor, const TableDefinition& table,
                                const ast::QueryPtr& query) {
  // A data-modifying WITH clause must stay at the top level.
  ast::Query source = *query;
  ast::Query insert{.ctes = std::exchange(source.ctes, {}), .is_recursive = source.is_recursive};
  insert.body = ast::Insert{.table = {table.schema, table.name},
                            .source = std::make_shared<const ast::Query>(std::move(source))};
  StatementPlanPtr plan;
  std::vector<ObjectId> outdated_ids;
  bool is_rebuilt = false;
  const auto bind_and_lock = [&](const BindingContext& context) {
    // The new table must not hide one of the same name in a later schema of the search path.
    context.catalog.exclude_from_search(table.id);
    constexpr std::size_t kSampleCacheSize = std::size_t{16} << 20;
    SampleCache samples(kSampleCacheSize);
    PlanningStatistics statistics(context.execution, samples, {});
    plan = plan_statement(insert, {.statistics = &statistics}, context);
    check_all_privileges(editor.get_context(), plan->required_privileges);
    if (!is_rebuilt) {
      outdated_ids = find_outdated_tables(list_written_tables(*plan), context.catalog);
      // The rebuild needs a stronger lock first.
      if (!outdated_ids.empty()) return;
    }
    for (const TableLock& lock : plan->table_locks) {
      lock_table(editor.get_access(), lock.table_id, lock.mode);
    }
    lock_scanned_indexes(*plan, editor.get_context());
  };
  editor.bind_under_locks(bind_and_lock);
  if (!outdated_ids.empty()) {
    rebuild_outdated_indexes(outdated_ids, editor.get_context());
    is_rebuilt = true;
    editor.bind_under_locks(bind_and_lock);
  }
  catch_up_new_indexes(editor.get_context());
  DiscardingSink sink;
  return run_plan(remove_domain_checks(plan), editor.get_context(), sink);
}

}  // namespace holdfast::sql

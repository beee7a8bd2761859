#include "sql/executor/index_check.h"

#include <fmt/format.h>

#include "sql/catalog/authorizer.h"
#include "sql/catalog/standard_functions.h"
#include "sql/executor/constraint_errors.h"
#include "sql/executor/table_scanner.h"
#include "sql/executor/table_writer.h"
#include "sql/functions/function_builder.h"

namespace holdfast::sql {
namespace {

// Reads the statement's snapshot, so it needs no lock.
class TableChecker {
 public:
  TableChecker(const WritePlanPtr& plan, ExecutionContext& context)
      : table_(*plan->table),
        access_(context.access),
        runtime_(context),
        writer_(plan, runtime_, nullptr) {
    for (std::size_t index = 0; index < plan->indexes.size(); ++index) {
      // No statement reads an outdated index, and the next write rebuilds it.
      if (table_.indexes[index].is_primary || plan->indexes[index].is_outdated) continue;
      expected_entry_counts_[index] = 0;
    }
  }

  // Returns the table's row count.
  std::int64_t check_table() {
    std::int64_t row_count = 0;
    for (TableScanner rows(table_, access_, ReadMode::kSnapshot); rows.read_next(); ++row_count) {
      for (auto& [index, entry_count] : expected_entry_counts_) {
        writer_.visit_index_entries(index, rows.get_key(), rows.get_row(), [&](KeyValue entry) {
          check_row_entry(table_.indexes[index], entry, rows.get_row());
          ++entry_count;
        });
      }
    }
    // Each row has an entry of its own, so with equal counts no other entry exists.
    for (const auto& [index, entry_count] : expected_entry_counts_) {
      check_entry_count(table_.indexes[index], entry_count);
    }
    return row_count;
  }

 private:
  void check_row_entry(const IndexDefinition& definition, KeyValue expected_entry, const Row& row) {
    const std::optional<Entry> entry = access_.get_reader().read_entry(
        definition.tree_id, expected_entry.key, ReadMode::kSnapshot);
    if (entry && entry->value == expected_entry.value) return;
    throw_index_corrupted(
        table_, definition,
        (entry ? "The entry for a row refers to another row. " : "A row has no entry. ") +
            describe_failing_row(table_, row, runtime_.get_context()));
  }

  void check_entry_count(const IndexDefinition& index, std::uint64_t expected_count) {
    Scanner entries(access_.get_reader(), index.tree_id, KeyRange{}, ScanDirection::kForward,
                    ReadMode::kSnapshot);
    std::uint64_t entry_count = 0;
    while (entries.read_next() != nullptr) ++entry_count;
    if (entry_count == expected_count) return;
    throw_index_corrupted(
        table_, index,
        fmt::format("The index has {} entries for {} rows.", entry_count, expected_count));
  }

  const TableDefinition& table_;
  DataAccess& access_;
  StatementRuntime runtime_;
  TableWriter writer_;
  std::map<std::size_t, std::uint64_t> expected_entry_counts_;  // By index in `table_.indexes`.
};

Value check_table(std::int64_t oid, const CallContext& call) {
  ExecutionContext& context = *call.execution;
  context.access.get_reader().keep_snapshot();
  CatalogReader catalog(context.access, ReadMode::kSnapshot);
  const std::optional<RelationEntry> relation = catalog.find_relation(static_cast<ObjectId>(oid));
  if (!relation) {
    throw_sql_error(sqlstate::kUndefinedTable,
                    fmt::format("relation with OID {} does not exist", oid));
  }
  if (relation->kind != RelationKind::kTable)
    throw_wrong_kind(relation->name, RelationKind::kTable);
  check_any_privilege(context, relation->id, kSelectPrivilege);
  const TablePtr table = catalog.find_table(relation->id);
  if (!can_see_all_rows(context, *table) && !is_owner(context)) {
    throw_sql_error(sqlstate::kInsufficientPrivilege,
                    fmt::format(R"(row-level security hides rows of table "{}")", table->name));
  }
  const OwnerRoleScope owner_role(context, *table);
  const WritePlanPtr plan = bind_write_plan(table, {get_function_registry(), catalog, context});
  return Value::from_integer(TableChecker(plan, context).check_table());
}

}  // namespace

FunctionTable make_index_check_functions() {
  FunctionBuilder builder;
  builder.add_function("holdfast_check_table", {TypeId::kRegclass}, TypeId::kInt8,
                       call_adapted<check_table>, Volatility::kVolatile);
  return builder.take_table();
}

void throw_index_corrupted(const TableDefinition& table, const IndexDefinition& index,
                           std::string detail) {
  throw_table_error(table, {.sqlstate = sqlstate::kIndexCorrupted,
                            .message = fmt::format(R"(index "{}" does not match table "{}")",
                                                   index.name, table.name),
                            .detail = std::move(detail),
                            .hint = "Drop the index or its constraint, and create it again.",
                            .constraint_name = index.name});
}

}  // namespace holdfast::sql

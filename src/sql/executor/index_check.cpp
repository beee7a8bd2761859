#include "sql/executor/index_check.h"

#include <fmt/format.h>

#include "common/digest.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/standard_functions.h"
#include "sql/executor/constraint_errors.h"
#include "sql/executor/table_scanner.h"
#include "sql/executor/table_writer.h"
#include "sql/functions/function_builder.h"
#include "sql/index/reverse_entries.h"

namespace holdfast::sql {
namespace {

// Summarizes the entries of an index, in any order.
struct EntrySummary {
  void add_entry(const IndexDefinition& index, KeyValue entry) {
    ++entry_count;
    if (!index.reads_session_abbreviations) return;
    Digest digest;
    digest.add_values(
        is_reverse_key(entry.key) ? entry.key : get_indexed_row_key(index, entry.key, entry.value));
    row_key_checksum += digest.get_hash();
  }

  std::uint64_t entry_count = 0;
  // Only for an index whose keys depend on the zone of their writer, which is not stored. It shows
  // whether the entries refer to the expected rows.
  std::uint64_t row_key_checksum = 0;
};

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
      expected_summaries_[index] = {};
    }
  }

  // Returns the table's row count.
  std::int64_t check_table() {
    std::int64_t row_count = 0;
    for (TableScanner rows(table_, access_, ReadMode::kSnapshot); rows.read_next(); ++row_count) {
      for (auto& [index, summary] : expected_summaries_) {
        const IndexDefinition& definition = table_.indexes[index];
        writer_.visit_index_entries(index, rows.get_key(), rows.get_row(), [&](KeyValue entry) {
          if (!definition.reads_session_abbreviations)
            check_row_entry(definition, entry, rows.get_row());
          summary.add_entry(definition, entry);
        });
      }
    }
    // Each row has an entry of its own, so with equal counts no other entry exists.
    for (const auto& [index, summary] : expected_summaries_) {
      check_entry_summary(table_.indexes[index], summary);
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

  void check_entry_summary(const IndexDefinition& index, const EntrySummary& expected) {
    Scanner entries(access_.get_reader(), index.tree_id, KeyRange{}, ScanDirection::kForward,
                    ReadMode::kSnapshot);
    EntrySummary actual;
    while (const Entry* entry = entries.read_next())
      actual.add_entry(index, {entry->key, entry->value});
    if (actual.entry_count != expected.entry_count) {
      throw_index_corrupted(table_, index,
                            fmt::format("The index has {} entries for {} rows.", actual.entry_count,
                                        expected.entry_count));
    }
    if (actual.row_key_checksum != expected.row_key_checksum)
      throw_index_corrupted(table_, index, "The entry for a row refers to another row.");
  }

  const TableDefinition& table_;
  DataAccess& access_;
  StatementRuntime runtime_;
  TableWriter writer_;
  std::map<std::size_t, EntrySummary> expected_summaries_;  // By index in `table_.indexes`.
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

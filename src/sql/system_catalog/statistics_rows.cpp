// PostgreSQL's statistics views, which tools also use as lists of tables and indexes. Those lack
// the counter columns, because there are no such counters.

#include <fmt/core.h>

#include <array>
#include <cmath>

#include "sql/catalog/authorizer.h"
#include "sql/node_services.h"
#include "sql/system_catalog/virtual_scan.h"
#include "sql/types/datetime.h"

namespace holdfast::sql {
namespace {

void generate_table_rows(VirtualScan& scan) {
  for (const RelationEntry& relation : scan.list_relations()) {
    if (relation.kind != RelationKind::kTable) continue;
    scan.emit_row(
        {{"relid", relation.id}, {"schemaname", relation.schema}, {"relname", relation.name}});
  }
}

void generate_index_rows(VirtualScan& scan) {
  for (const TablePtr& table : scan.list_tables()) {
    for (const IndexDefinition& index : table->indexes) {
      scan.emit_row({{"relid", table->id},
                     {"indexrelid", index.id},
                     {"schemaname", table->schema},
                     {"relname", table->name},
                     {"indexrelname", index.name}});
    }
  }
}

void generate_archiver_row(VirtualScan& scan) {
  using OptionalAttempt = std::optional<ArchiverStatistics::Attempt>;
  const auto make_timestamp = [](WallTime time) {
    return Value::from_integer(convert_wall_time_to_timestamp(time));
  };
  const auto get_name = [](const OptionalAttempt& attempt) {
    return attempt ? Value::from_string(fmt::format("{:016x}", to_integer(attempt->start_lsn)))
                   : Value();
  };
  const auto get_time = [&](const OptionalAttempt& attempt) {
    return attempt ? make_timestamp(attempt->time) : Value();
  };
  const ArchiverStatistics statistics =
      scan.context.session.get_node_services().get_archiver_statistics();
  scan.emit_row(
      {{"archived_count", statistics.archived_count},
       {"last_archived_wal", get_name(statistics.last_archived)},
       {"last_archived_time", get_time(statistics.last_archived)},
       {"failed_count", statistics.failed_count},
       {"last_failed_wal", get_name(statistics.last_failed)},
       {"last_failed_time", get_time(statistics.last_failed)},
       {"stats_reset", statistics.start_time ? make_timestamp(*statistics.start_time) : Value()}});
}

void generate_statement_rows(VirtualScan& scan) {
  const bool shows_all_roles = is_administrator(scan.context);
  const auto entries = scan.context.session.get_node_services().statement_statistics->merge_entries(
      [&] { scan.context.access.get_scheduler().yield_if_due(); });
  using Microseconds = std::chrono::duration<double, std::micro>;
  const auto make_milliseconds = [](std::chrono::duration<double, std::milli> duration) {
    return Value::from_float(duration.count());
  };
  for (const auto& [key, entry] : entries) {
    const auto& [role_id, query_id] = key;
    const StatementCounters& counters = entry.counters;
    const auto call_count = static_cast<double>(counters.call_count);
    const Microseconds mean = counters.total_duration / call_count;
    const double variance = (counters.sum_of_squares / call_count) - (mean.count() * mean.count());
    const bool is_visible = shows_all_roles || role_id == scan.context.role_id;
    scan.emit_row(
        {{"userid", role_id},
         {"dbid", kDatabaseOid},
         {"toplevel", true},
         {"queryid",
          is_visible ? Value::from_integer(static_cast<std::int64_t>(query_id)) : Value()},
         {"query", Value::from_string(is_visible ? entry.text : "<insufficient privilege>")},
         {"calls", counters.call_count},
         {"total_exec_time", make_milliseconds(counters.total_duration)},
         {"min_exec_time", make_milliseconds(counters.min_duration)},
         {"max_exec_time", make_milliseconds(counters.max_duration)},
         {"mean_exec_time", make_milliseconds(mean)},
         {"stddev_exec_time", make_milliseconds(Microseconds(std::sqrt(std::max(variance, 0.0))))},
         {"rows", counters.row_count}});
  }
}

}  // namespace

VirtualTableSources get_statistics_sources() {
  constexpr const char* kTableColumns = "relid:oid schemaname:name relname:name";
  constexpr const char* kIndexColumns =
      "relid:oid indexrelid:oid schemaname:name relname:name indexrelname:name";
  static constexpr auto kSources = std::to_array<VirtualTableSource>({
      {12110, "pg_stat_all_indexes", generate_index_rows, kIndexColumns},
      {12111, "pg_stat_all_tables", generate_table_rows, kTableColumns},
      {12116, "pg_stat_archiver", generate_archiver_row,
       "archived_count:int8 last_archived_wal:text? last_archived_time:timestamptz? "
       "failed_count:int8 last_failed_wal:text? last_failed_time:timestamptz? "
       "stats_reset:timestamptz?"},
      {12190, "pg_stat_statements", generate_statement_rows,
       "userid:oid dbid:oid toplevel:bool queryid:int8? query:text calls:int8 "
       "total_exec_time:float8 min_exec_time:float8 max_exec_time:float8 mean_exec_time:float8 "
       "stddev_exec_time:float8 rows:int8"},
      {12112, "pg_stat_user_indexes", generate_index_rows, kIndexColumns},
      {12113, "pg_stat_user_tables", generate_table_rows, kTableColumns},
      {12114, "pg_statio_all_tables", generate_table_rows, kTableColumns},
      {12115, "pg_statio_user_tables", generate_table_rows, kTableColumns},
  });
  return kSources;
}

}  // namespace holdfast::sql

// PostgreSQL's statistics views, which tools also use as lists of tables and indexes. Those lack
// the counter columns, because there are no such counters.

#include <fmt/core.h>

#include <array>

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
      {12112, "pg_stat_user_indexes", generate_index_rows, kIndexColumns},
      {12113, "pg_stat_user_tables", generate_table_rows, kTableColumns},
      {12114, "pg_statio_all_tables", generate_table_rows, kTableColumns},
      {12115, "pg_statio_user_tables", generate_table_rows, kTableColumns},
  });
  return kSources;
}

}  // namespace holdfast::sql

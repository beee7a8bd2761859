// PostgreSQL's statistics views, which tools use as lists of tables and indexes. They lack the
// counter columns, because there are no such counters.

#include <array>

#include "sql/system_catalog/virtual_scan.h"

namespace holdfast::sql {
namespace {

void generate_table_rows(VirtualScan& scan) {
  for (const RelationEntry& relation : scan.catalog.list_relations()) {
    if (relation.kind != RelationKind::kTable) continue;
    scan.emit_row(
        {{"relid", relation.id}, {"schemaname", relation.schema}, {"relname", relation.name}});
  }
}

void generate_index_rows(VirtualScan& scan) {
  for (const TablePtr& table : scan.catalog.list_tables()) {
    for (const IndexDefinition& index : table->indexes) {
      scan.emit_row({{"relid", table->id},
                     {"indexrelid", index.id},
                     {"schemaname", table->schema},
                     {"relname", table->name},
                     {"indexrelname", index.name}});
    }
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
      {12112, "pg_stat_user_indexes", generate_index_rows, kIndexColumns},
      {12113, "pg_stat_user_tables", generate_table_rows, kTableColumns},
      {12114, "pg_statio_all_tables", generate_table_rows, kTableColumns},
      {12115, "pg_statio_user_tables", generate_table_rows, kTableColumns},
  });
  return kSources;
}

}  // namespace holdfast::sql

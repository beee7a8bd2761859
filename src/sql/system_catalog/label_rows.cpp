// The security labels, through which a dump keeps each table's shard key.

#include <array>

#include "sql/parser/ast_ddl.h"
#include "sql/system_catalog/virtual_scan.h"

namespace holdfast::sql {
namespace {

void generate_pg_seclabels(VirtualScan& scan) {
  for (const TablePtr& table : scan.catalog.list_tables()) {
    if (table->shard_column == 0) continue;
    scan.emit_row({{"objoid", table->id},
                   {"classoid", find_virtual_table(kCatalogSchema, "pg_class")->id},
                   {"objsubid", table->shard_column},
                   {"provider", ast::ShardKeyLabel::kProvider},
                   {"label", ast::ShardKeyLabel::kText}});
  }
}

}  // namespace

VirtualTableSources get_label_sources() {
  static constexpr auto kSources = std::to_array<VirtualTableSource>({
      {12008, "pg_seclabels", generate_pg_seclabels,
       "objoid:oid classoid:oid objsubid:int4 provider:text label:text"},
  });
  return kSources;
}

}  // namespace holdfast::sql

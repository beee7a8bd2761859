// The virtual table of the definitions that the catalog's migration has refused.

#include <array>

#include "sql/migration/refused_definitions.h"
#include "sql/system_catalog/virtual_scan.h"

namespace holdfast::sql {
namespace {

void generate_refused_definitions(VirtualScan& scan) {
  for (const RefusedDefinition& definition : list_refused_definitions(scan.catalog)) {
    scan.emit_row({{"schema_name", definition.schema_name},
                   {"relation_name", definition.relation_name},
                   {"kind", definition.kind},
                   {"name", definition.name},
                   {"reason", definition.refusal.detail}});
  }
}

}  // namespace

VirtualTableSources get_refusal_sources() {
  static constexpr auto kSources = std::to_array<VirtualTableSource>({
      {12900, "holdfast_refused_definitions", generate_refused_definitions,
       "schema_name:name relation_name:name kind:text name:name reason:text"},
  });
  return kSources;
}

}  // namespace holdfast::sql

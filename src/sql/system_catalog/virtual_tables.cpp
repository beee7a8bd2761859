#include "sql/catalog/virtual_tables.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <set>

#include "common/check.h"
#include "sql/catalog/sequences.h"
#include "sql/system_catalog/information_schema.h"
#include "sql/system_catalog/publication_rows.h"
#include "sql/system_catalog/subscription_rows.h"
#include "sql/system_catalog/virtual_scan.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

constexpr std::string_view kTableOidColumn = "tableoid";

TablePtr make_definition(const VirtualTableSource& source) {
  TableDefinition table{.id = ObjectId{source.oid},
                        .schema = std::string(source.schema),
                        .name = std::string(source.name),
                        .kind = RelationKind::kVirtualTable};
  for (const absl::string_view column : absl::StrSplit(source.columns, ' ')) {
    std::pair<std::string, std::string> parts = absl::StrSplit(column, ':');
    const bool is_nullable = parts.second.ends_with('?');
    if (is_nullable) parts.second.pop_back();
    table.columns.push_back({.name = std::move(parts.first),
                             .number = static_cast<ColumnNumber>(table.columns.size() + 1),
                             .type_id = get_type_by_name(parts.second),
                             .is_not_null = !is_nullable});
  }
  if (source.oid < kFirstSystemViewOid) {
    table.columns.push_back({.name = std::string(kTableOidColumn),
                             .number = static_cast<ColumnNumber>(table.columns.size() + 1),
                             .type_id = TypeId::kOid,
                             .is_not_null = true});
  }
  return std::make_shared<const TableDefinition>(std::move(table));
}

struct VirtualCatalog {
  std::vector<TablePtr> tables;  // In name order.
  std::map<std::pair<std::string_view, std::string_view>, TablePtr> tables_by_name;
  std::map<ObjectId, std::pair<TablePtr, const VirtualTableSource*>> entries_by_id;
  std::set<std::string_view> definition_table_names;
};

const VirtualCatalog& get_virtual_catalog() {
  static const VirtualCatalog kCatalog = [] {
    VirtualCatalog catalog;
    const auto add_tables = [&](VirtualTableSources sources) {
      for (const VirtualTableSource& source : sources) {
        const TablePtr table = make_definition(source);
        HOLDFAST_CHECK(!catalog.entries_by_id.contains(table->id));
        catalog.entries_by_id[table->id] = {table, &source};
        catalog.tables_by_name[{source.name, source.schema}] = table;
      }
    };
    for (const VirtualTableSources sources :
         {get_activity_sources(), get_database_sources(), get_publication_sources(),
          get_subscription_sources(), get_refusal_sources(), get_statistics_sources()})
      add_tables(sources);
    for (const VirtualTableSources sources : {
             get_dependency_sources(),
             get_label_sources(),
             get_empty_sources(),
             get_index_sources(),
             get_partition_sources(),
             get_information_schema_constraint_sources(),
             get_information_schema_relation_sources(),
             get_relation_sources(),
             get_role_sources(),
             get_routine_sources(),
             get_trigger_sources(),
             get_type_sources(),
         }) {
      add_tables(sources);
      for (const VirtualTableSource& source : sources)
        catalog.definition_table_names.insert(source.name);
    }
    catalog.definition_table_names.insert({"pg_extension", "pg_namespace", "pg_tablespace"});
    catalog.definition_table_names.erase("pg_sequences");  // It reads counters.
    for (const auto& [name, table] : catalog.tables_by_name) catalog.tables.push_back(table);
    return catalog;
  }();
  return kCatalog;
}

}  // namespace

std::span<const SchemaDefinition> get_builtin_schemas() {
  static const auto kSchemas = std::to_array<SchemaDefinition>({
      {ObjectId{kCatalogSchemaOid}, std::string(kCatalogSchema), "system catalog schema"},
      {ObjectId{kPublicSchemaOid}, std::string(kPublicSchema), "standard public schema"},
      {ObjectId{kInformationSchemaOid}, std::string(kInformationSchema)},
  });
  return kSchemas;
}

const SchemaDefinition* find_builtin_schema(std::string_view name) {
  const auto schema = std::ranges::find(get_builtin_schemas(), name, &SchemaDefinition::name);
  return schema == get_builtin_schemas().end() ? nullptr : &*schema;
}

std::span<const TablePtr> get_virtual_tables() { return get_virtual_catalog().tables; }

TablePtr find_virtual_table(std::string_view schema, std::string_view name) {
  const auto& tables = get_virtual_catalog().tables_by_name;
  const auto entry = tables.find({name, schema});
  return entry == tables.end() ? nullptr : entry->second;
}

TablePtr find_virtual_table(ObjectId id) {
  const auto& entries = get_virtual_catalog().entries_by_id;
  const auto entry = entries.find(id);
  return entry == entries.end() ? nullptr : entry->second.first;
}

TablePtr make_sequence_table(const RelationEntry& sequence) {
  return make_definition({to_integer(sequence.id), sequence.name, nullptr,
                          "last_value:int8 log_cnt:int8 is_called:bool", sequence.schema});
}

bool is_system_column(const TableDefinition& table, const ColumnDefinition& column) {
  return table.kind == RelationKind::kVirtualTable && column.name == kTableOidColumn;
}

bool is_definition_table(const TableDefinition& table) {
  return table.id < kFirstUserTree &&
         get_virtual_catalog().definition_table_names.contains(table.name);
}

void generate_virtual_rows(const TableDefinition& table, std::span<const ColumnNumber> used_columns,
                           ExecutionContext& context,
                           const std::function<void(std::span<const Value>)>& consume_row,
                           const std::optional<VirtualKey>& key) {
  VirtualScan scan(table, used_columns, context, consume_row);
  if (key) scan.restrict_to_key(*key);
  if (table.id >= kFirstUserTree) {
    const SequencePosition position = read_sequence_position(table.id, context);
    scan.emit_row({{"last_value", position.value}, {"is_called", position.is_called}});
  } else if (const auto generate_rows =
                 get_virtual_catalog().entries_by_id.at(table.id).second->generate_rows) {
    generate_rows(scan);
  }
}

}  // namespace holdfast::sql

#include "sql/catalog/virtual_tables.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

#include "common/check.h"
#include "sql/catalog/activity_rows.h"
#include "sql/catalog/virtual_rows.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

struct VirtualTableSource {
  std::uint32_t oid;  // PostgreSQL's, where that is fixed.
  std::string_view name;
  void (*generate_rows)(VirtualScan&);  // Null if the table is always empty.
  // Space-separated "name:type". A "?" after the type makes the column nullable.
  const char* columns;
};

constexpr auto kSources = std::to_array<VirtualTableSource>({
    {2601, "pg_am", generate_pg_am, "oid:oid amname:name amhandler:regproc amtype:char"},
    {2604, "pg_attrdef", generate_pg_attrdef, "oid:oid adrelid:oid adnum:int2 adbin:pg_node_tree"},
    {1249, "pg_attribute", generate_pg_attribute,
     "attrelid:oid attname:name atttypid:oid attstattarget:int4 attlen:int2 attnum:int2 "
     "attndims:int4 atttypmod:int4 attstorage:char attcompression:char attnotnull:bool "
     "atthasdef:bool atthasmissing:bool attidentity:char attgenerated:char attisdropped:bool "
     "attislocal:bool attinhcount:int4 attcollation:oid attacl:_aclitem? attoptions:_text? "
     "attfdwoptions:_text?"},
    {1261, "pg_auth_members", nullptr, "roleid:oid member:oid grantor:oid admin_option:bool"},
    {1259, "pg_class", generate_pg_class,
     "oid:oid relname:name relnamespace:oid reltype:oid reloftype:oid relowner:oid relam:oid "
     "relfilenode:oid reltablespace:oid relpages:int4 reltuples:float4 reltoastrelid:oid "
     "relhasindex:bool relisshared:bool relpersistence:char relkind:char relnatts:int2 "
     "relchecks:int2 relhasrules:bool relhastriggers:bool relhassubclass:bool relrowsecurity:bool "
     "relforcerowsecurity:bool relispopulated:bool relreplident:char relispartition:bool "
     "relacl:_aclitem? reloptions:_text? relpartbound:pg_node_tree?"},
    {3456, "pg_collation", generate_pg_collation,
     "oid:oid collname:name collnamespace:oid collowner:oid collprovider:char "
     "collisdeterministic:bool collencoding:int4"},
    {2606, "pg_constraint", generate_pg_constraint,
     "oid:oid conname:name connamespace:oid contype:char condeferrable:bool condeferred:bool "
     "convalidated:bool conrelid:oid contypid:oid conindid:oid conparentid:oid confrelid:oid "
     "confupdtype:char confdeltype:char confmatchtype:char conislocal:bool coninhcount:int4 "
     "connoinherit:bool conkey:_int2? confkey:_int2? conbin:pg_node_tree?"},
    {1262, "pg_database", generate_pg_database,
     "oid:oid datname:name datdba:oid encoding:int4 datlocprovider:char datistemplate:bool "
     "datallowconn:bool datconnlimit:int4 dattablespace:oid datcollate:text datctype:text "
     "daticulocale:text? datcollversion:text? datacl:_aclitem?"},
    {2608, "pg_depend", generate_pg_depend,
     "classid:oid objid:oid objsubid:int4 refclassid:oid refobjid:oid refobjsubid:int4 "
     "deptype:char"},
    {2609, "pg_description", generate_pg_description,
     "objoid:oid classoid:oid objsubid:int4 description:text"},
    {3501, "pg_enum", nullptr, "oid:oid enumtypid:oid enumsortorder:float4 enumlabel:name"},
    {3079, "pg_extension", nullptr,
     "oid:oid extname:name extowner:oid extnamespace:oid extrelocatable:bool extversion:text"},
    {2610, "pg_index", generate_pg_index,
     "indexrelid:oid indrelid:oid indnatts:int2 indnkeyatts:int2 indisunique:bool "
     "indnullsnotdistinct:bool indisprimary:bool indisexclusion:bool indimmediate:bool "
     "indisclustered:bool indisvalid:bool indcheckxmin:bool indisready:bool indislive:bool "
     "indisreplident:bool indkey:int2vector indoption:int2vector indexprs:pg_node_tree? "
     "indpred:pg_node_tree?"},
    {12001, "pg_indexes", generate_pg_indexes,
     "schemaname:name tablename:name indexname:name tablespace:name? indexdef:text"},
    {2611, "pg_inherits", nullptr,
     "inhrelid:oid inhparent:oid inhseqno:int4 inhdetachpending:bool"},
    {12007, "pg_lock_waits", generate_pg_lock_waits,
     "pid:int4 blocking_pids:_int4 locktype:text relation:regclass? key:text? mode:text "
     "waitstart:timestamptz"},
    {12006, "pg_locks", generate_pg_locks,
     "locktype:text database:oid? relation:oid? page:int4? tuple:int2? virtualxid:text? "
     "transactionid:int8? classid:oid? objid:oid? objsubid:int2? virtualtransaction:text? pid:int4 "
     "mode:text granted:bool fastpath:bool waitstart:timestamptz? key:text?"},
    {2615, "pg_namespace", generate_pg_namespace,
     "oid:oid nspname:name nspowner:oid nspacl:_aclitem?"},
    {3350, "pg_partitioned_table", nullptr,
     "partrelid:oid partstrat:char partnatts:int2 partdefid:oid"},
    {3256, "pg_policy", nullptr,
     "oid:oid polname:name polrelid:oid polcmd:char polpermissive:bool polroles:_oid "
     "polqual:pg_node_tree? polwithcheck:pg_node_tree?"},
    {1255, "pg_proc", nullptr, "oid:oid proname:name pronamespace:oid proowner:oid prokind:char"},
    {6104, "pg_publication", nullptr, "oid:oid pubname:name pubowner:oid puballtables:bool"},
    {6237, "pg_publication_namespace", nullptr, "oid:oid pnpubid:oid pnnspid:oid"},
    {6106, "pg_publication_rel", nullptr,
     "oid:oid prpubid:oid prrelid:oid prqual:pg_node_tree? prattrs:int2vector?"},
    {3541, "pg_range", nullptr, "rngtypid:oid rngsubtype:oid rngmultitypid:oid"},
    {2618, "pg_rewrite", nullptr,
     "oid:oid rulename:name ev_class:oid ev_type:char ev_enabled:char"},
    {12000, "pg_roles", generate_pg_roles,
     "rolname:name rolsuper:bool rolinherit:bool rolcreaterole:bool rolcreatedb:bool "
     "rolcanlogin:bool rolreplication:bool rolconnlimit:int4 rolvaliduntil:timestamptz? "
     "rolbypassrls:bool oid:oid"},
    {2224, "pg_sequence", generate_pg_sequence,
     "seqrelid:oid seqtypid:oid seqstart:int8 seqincrement:int8 seqmax:int8 seqmin:int8 "
     "seqcache:int8 seqcycle:bool"},
    {12004, "pg_settings", generate_pg_settings, "name:text setting:text"},
    {12005, "pg_stat_activity", generate_pg_stat_activity,
     "datid:oid datname:name pid:int4 leader_pid:int4? usesysid:oid usename:name "
     "application_name:text client_addr:text? client_hostname:text? client_port:int4? "
     "backend_start:timestamptz? xact_start:timestamptz? query_start:timestamptz? "
     "state_change:timestamptz? wait_event_type:text? wait_event:text? state:text? query:text "
     "backend_type:text"},
    {3381, "pg_statistic_ext", nullptr,
     "oid:oid stxrelid:oid stxname:name stxnamespace:oid stxowner:oid stxstattarget:int4 "
     "stxkeys:int2vector stxkind:_char"},
    {12002, "pg_tables", generate_pg_tables,
     "schemaname:name tablename:name tableowner:name tablespace:name? hasindexes:bool "
     "hasrules:bool hastriggers:bool rowsecurity:bool"},
    {1213, "pg_tablespace", nullptr, "oid:oid spcname:name spcowner:oid"},
    {2620, "pg_trigger", nullptr,
     "oid:oid tgrelid:oid tgparentid:oid tgname:name tgfoid:oid tgtype:int2 tgenabled:char "
     "tgisinternal:bool tgconstraint:oid"},
    {1247, "pg_type", generate_pg_type,
     "oid:oid typname:name typnamespace:oid typowner:oid typlen:int2 typtype:char typcategory:char "
     "typispreferred:bool typisdefined:bool typdelim:char typrelid:oid typelem:oid typarray:oid "
     "typinput:regproc typnotnull:bool typbasetype:oid typtypmod:int4 typndims:int4 "
     "typcollation:oid typdefaultbin:pg_node_tree? typdefault:text?"},
    {12003, "pg_views", generate_pg_views,
     "schemaname:name viewname:name viewowner:name definition:text"},
});

TablePtr make_definition(const VirtualTableSource& source) {
  TableDefinition table{.id = ObjectId{source.oid},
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
  return std::make_shared<const TableDefinition>(std::move(table));
}

Value make_default_value(const ColumnDefinition& column) {
  if (!column.is_not_null) return {};
  switch (get_type_info(column.type_id).family) {
    case TypeFamily::kInteger:
      return Value::from_integer(0);
    case TypeFamily::kFloat:
      return Value::from_float(0);
    case TypeFamily::kArray:
      return Value::from_array({});
    default:
      return Value::from_string("");
  }
}

template <typename Field, typename Key>
TablePtr find_table_by(Field TableDefinition::* field, const Key& key) {
  for (const TablePtr& table : get_virtual_tables()) {
    if ((*table).*field == key) return table;
  }
  return nullptr;
}

}  // namespace

std::span<const TablePtr> get_virtual_tables() {
  static const auto kTables = [] {
    std::array<TablePtr, kSources.size()> tables;
    std::ranges::transform(kSources, tables.begin(), make_definition);
    return tables;
  }();
  return kTables;
}

TablePtr find_virtual_table(std::string_view name) {
  return name.starts_with("pg_") ? find_table_by(&TableDefinition::name, name) : nullptr;
}

TablePtr find_virtual_table(ObjectId id) {
  return id < kFirstUserTree ? find_table_by(&TableDefinition::id, id) : nullptr;
}

void generate_virtual_rows(const TableDefinition& table, std::span<const ColumnNumber> used_columns,
                           ExecutionContext& context,
                           const std::function<void(std::span<const Value>)>& consume_row) {
  const auto* source = std::ranges::find(kSources, to_integer(table.id), &VirtualTableSource::oid);
  HOLDFAST_CHECK(source != kSources.end());
  if (source->generate_rows == nullptr) return;
  VirtualScan scan(table, used_columns, context, consume_row);
  source->generate_rows(scan);
}

VirtualScan::VirtualScan(const TableDefinition& table, std::span<const ColumnNumber> used_columns,
                         ExecutionContext& execution_context,
                         const std::function<void(std::span<const Value>)>& consume_row)
    : context(execution_context),
      catalog(context),
      table_(table),
      used_columns_(used_columns),
      consume_row_(consume_row) {
  std::ranges::transform(table.columns, std::back_inserter(default_row_), make_default_value);
}

bool VirtualScan::is_column_used(std::string_view name) const {
  return std::ranges::find(used_columns_, table_.get_column(name).number) != used_columns_.end();
}

void VirtualScan::emit_row(std::initializer_list<VirtualField> fields) {
  context.access.check_interrupts();
  std::vector<Value> row = default_row_;
  for (const VirtualField& field : fields) {
    const ColumnDefinition* column = table_.find_column(field.name);
    HOLDFAST_CHECK(column != nullptr);
    row[static_cast<std::size_t>(column->number - 1)] = field.value;
  }
  consume_row_(row);
}

}  // namespace holdfast::sql

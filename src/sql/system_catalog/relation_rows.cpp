// The virtual tables about relations and their columns.

#include <fmt/format.h>
#include <array>
#include "sql/catalog/authorizer.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/publications.h"
#include "sql/catalog/sequences.h"
#include "sql/catalog/user_types.h"
#include "sql/system_catalog/definition_text.h"
#include "sql/system_catalog/partition_rows.h"
#include "sql/system_catalog/virtual_scan.h"

namespace holdfast::sql {
namespace {

std::size_t count_user_columns(const TableDefinition& table) {
  return static_cast<std::size_t>(std::ranges::count_if(
      table.columns,
      [&](const ColumnDefinition& column) { return !is_system_column(table, column); }));
}

// PostgreSQL enforces foreign keys with triggers, and psql lists them only if this flag is set.
bool has_triggers(const TableDefinition& table) {
  return !table.foreign_keys.empty() || !table.triggers.empty() ||
         !table.referencing_foreign_keys.empty();
}

void emit_attribute(VirtualScan& scan, ObjectId relation_id, const ColumnDefinition& column,
                    const TableDefinition* table = nullptr) {
  constexpr std::array kIdentityCodes = {"", "d", "a"};
  const TypeInfo& type = get_type_info(column.type_id);
  scan.emit_row(
      {{"attrelid", relation_id},
       {"attname", column.is_dropped ? fmt::format("........pg.dropped.{}........", column.number)
                                     : column.name},
       {"atttypid", column.is_dropped ? TypeId::kUnspecified : get_declared_type(column)},
       {"attstattarget", -1},
       {"attlen", type.length},
       {"attnum", column.number},
       {"attndims", is_array_type(column.type_id) ? 1 : 0},
       {"atttypmod", column.domain_id != kNoObject ? kNoTypeModifier : column.type_modifier},
       {"attstorage", get_storage_code(type)},
       {"attalign", get_alignment_code(type)},
       {"attnotnull", column.is_not_null},
       {"attacl", scan.is_column_used("attacl") && !column.is_dropped
                      ? scan.make_object_acl("c", relation_id, column.number)
                      : Value()},
       {"atthasdef", has_visible_default(column) || column.is_generated()},
       {"attgenerated", column.is_generated() ? "s" : ""},
       {"atthasmissing", column.missing_value.has_value()},
       {"attidentity", kIdentityCodes[to_integer(column.identity)]},
       {"attisdropped", column.is_dropped},
       {"attislocal", !column.is_only_inherited && (table == nullptr || !table->is_partition)},
       {"attinhcount",
        table != nullptr ? count_column_parents(*table, column.name, scan.catalog) : 0},
       {"attcollation", get_collation_oid(column.type_id, column.get_collation())}});
}

void emit_index_attributes(VirtualScan& scan, const TableDefinition& table,
                           const IndexDefinition& index) {
  ColumnDefinition attribute;
  for (const ColumnNumber number : get_index_columns(index)) {
    const ColumnDefinition source =
        number != 0
            ? table.get_column(number)
            : ColumnDefinition{.name = "expr", .type_id = index.keys[attribute.number].type_id};
    attribute = {source.name, static_cast<ColumnNumber>(attribute.number + 1), source.type_id,
                 source.type_modifier};
    emit_attribute(scan, index.id, attribute);
  }
}

std::string_view get_kind_code(VirtualScan& scan, const RelationEntry& entry,
                               const TableDefinition* table) {
  if (entry.kind == RelationKind::kIndex)
    return scan.catalog.find_table(entry.table_id)->is_partitioned() ? "I" : "i";
  if (table == nullptr) return "S";
  if (is_listed_as_view(*table)) return "v";
  if (table->is_materialized_view()) return "m";
  if (table->kind == RelationKind::kCompositeType) return "c";
  return table->is_partitioned() ? "p" : "r";
}

// `table` is null for an index or a sequence.
void emit_class(VirtualScan& scan, const RelationEntry& entry, const TableDefinition* table,
                TreeId tree_id, std::size_t column_count, const IndexDefinition* index = nullptr) {
  const bool is_virtual = entry.kind == RelationKind::kVirtualTable;
  const bool is_table = is_virtual || entry.kind == RelationKind::kTable;
  const int index_method_oid =
      kIndexMethodOids[to_integer(index != nullptr ? index->method : IndexMethod::kBtree)];
  const double row_count =
      tree_id == kNoObject
          ? -1
          : static_cast<double>(scan.context.access.get_reader().estimate_entry_count(tree_id));
  scan.emit_row(
      {{"oid", entry.id},
       {"relname", entry.name},
       {"relnamespace", scan.get_schema_id(entry.schema)},
       {"reltype", table != nullptr ? make_row_type(entry.id) : TypeId::kUnspecified},
       {"relowner", is_virtual ? kInitialRoleId : scan.get_owner().id},
       {"relam", is_table && (table == nullptr || !table->is_partitioned()) ? kHeapAccessMethodOid
                 : entry.kind == RelationKind::kIndex                       ? index_method_oid
                                                                            : 0},
       {"relfilenode", tree_id},
       {"reltuples", Value::from_float(static_cast<float>(row_count))},
       {"relhasindex", table != nullptr && !table->indexes.empty()},
       {"relpersistence", is_temporary_schema(entry.schema) ? "t" : "p"},
       {"relkind", get_kind_code(scan, entry, table)},
       {"relispartition", table != nullptr
                              ? table->is_partition
                              : index != nullptr && index->parent_index_id != kNoObject},
       {"relhassubclass",
        table != nullptr ? !table->children.empty() : get_kind_code(scan, entry, table) == "I"},
       {"relpartbound", make_nullable_text(table != nullptr && scan.is_column_used("relpartbound")
                                               ? format_partition_bound(*table, scan)
                                               : "")},
       {"relnatts", column_count},
       {"relchecks", table != nullptr ? table->checks.size() : 0},
       {"relhasrules", table != nullptr && !table->view_query.is_empty()},
       {"relrowsecurity", table != nullptr && table->has_row_security},
       {"relforcerowsecurity", table != nullptr && table->forces_row_security},
       {"relhastriggers", table != nullptr && has_triggers(*table)},
       {"relispopulated", table == nullptr || !table->is_unpopulated},
       {"relreplident",
        std::string(1,
                    entry.kind == RelationKind::kTable ? get_replica_identity_code(*table) : 'n')},
       {"relacl",
        scan.is_column_used("relacl")
            ? scan.make_object_acl(entry.kind == RelationKind::kSequence ? "s" : "r", entry.id)
            : Value()},
       {"reloptions", make_option_array(table != nullptr   ? table->storage_parameters
                                        : index != nullptr ? index->storage_parameters
                                                           : StorageParameters{})}});
}

void generate_pg_attrdef(VirtualScan& scan) {
  for (const TablePtr& table : scan.list_tables()) {
    for (const ColumnDefinition& column : table->columns) {
      if (!has_visible_default(column) && !column.is_generated()) continue;
      scan.emit_row(
          {{"oid", column.default_id},
           {"adrelid", table->id},
           {"adnum", column.number},
           {"adbin", format_resolved_expression(column.is_generated() ? column.generation_expression
                                                                      : column.default_expression,
                                                *table, {scan.catalog, scan.context})}});
    }
  }
}

void generate_pg_attribute(VirtualScan& scan) {
  for (const TablePtr& table : scan.list_all_tables()) {
    for (const ColumnDefinition& column : table->columns) {
      if (is_system_column(*table, column)) continue;
      emit_attribute(scan, table->id, column, table.get());
    }
    for (const IndexDefinition& index : table->indexes) emit_index_attributes(scan, *table, index);
  }
}

void generate_pg_class(VirtualScan& scan) {
  for (const TablePtr& table : scan.list_all_tables()) {
    emit_class(scan, make_relation_entry(*table), table.get(), table->tree_id,
               count_user_columns(*table));
    for (const IndexDefinition& index : table->indexes) {
      emit_class(scan, make_relation_entry(*table, index), nullptr, index.tree_id,
                 get_index_columns(index).size(), &index);
    }
  }
  for (const SequencePtr& sequence : scan.list_sequences()) {
    emit_class(scan, make_relation_entry(*sequence), nullptr, kNoObject, 0);
  }
}

void generate_pg_sequence(VirtualScan& scan) {
  for (const SequencePtr& sequence : scan.list_sequences()) {
    scan.emit_row({{"seqrelid", sequence->id},
                   {"seqtypid", sequence->type_id},
                   {"seqstart", sequence->start},
                   {"seqincrement", sequence->increment},
                   {"seqmax", sequence->maximum},
                   {"seqmin", sequence->minimum},
                   {"seqcache", sequence->cache_size},
                   {"seqcycle", sequence->is_cyclic}});
  }
}

void generate_pg_sequences(VirtualScan& scan) {
  const RoleDefinition owner = scan.context.authorizer.get_schema_owner(scan.catalog);
  for (const SequencePtr& sequence : scan.list_sequences()) {
    const SequencePosition position = get_sequence_position(*sequence, scan.context.access);
    const bool has_last_value =
        position.is_called &&
        has_any_privilege(scan.context, sequence->id, kSelectPrivilege | kUsagePrivilege);
    scan.emit_row({{"schemaname", sequence->schema},
                   {"sequencename", sequence->name},
                   {"sequenceowner", owner.name},
                   {"data_type", sequence->type_id},
                   {"start_value", sequence->start},
                   {"min_value", sequence->minimum},
                   {"max_value", sequence->maximum},
                   {"increment_by", sequence->increment},
                   {"cycle", sequence->is_cyclic},
                   {"cache_size", sequence->cache_size},
                   {"last_value", has_last_value ? Value::from_integer(position.value) : Value()}});
  }
}

void generate_pg_tables(VirtualScan& scan) {
  const Authorizer& authorizer = scan.context.authorizer;
  const RoleDefinition owner = authorizer.get_schema_owner(scan.catalog);
  for (const TablePtr& table : scan.list_all_tables()) {
    if (is_listed_as_view(*table) || table->is_materialized_view() ||
        table->kind == RelationKind::kCompositeType)
      continue;
    scan.emit_row(
        {{"schemaname", table->schema},
         {"tablename", table->name},
         {"tableowner",
          (table->kind == RelationKind::kTable ? owner : authorizer.get_initial_role()).name},
         {"hasindexes", !table->indexes.empty()},
         {"rowsecurity", table->has_row_security},
         {"hastriggers", has_triggers(*table)}});
  }
}

void generate_pg_views(VirtualScan& scan) {
  const RoleDefinition owner = scan.context.authorizer.get_schema_owner(scan.catalog);
  for (const TablePtr& view : scan.list_tables()) {
    if (view->kind != RelationKind::kView) continue;
    scan.emit_row({{"schemaname", view->schema},
                   {"viewname", view->name},
                   {"viewowner", owner.name},
                   {"definition", scan.is_column_used("definition")
                                      ? format_view_definition(*view, {scan.catalog, scan.context})
                                      : ""}});
  }
}

void generate_pg_matviews(VirtualScan& scan) {
  for (const TablePtr& view : scan.list_tables()) {
    if (!view->is_materialized_view()) continue;
    scan.emit_row({{"schemaname", view->schema},
                   {"matviewname", view->name},
                   {"matviewowner", scan.get_owner().name},
                   {"hasindexes", !view->indexes.empty()},
                   {"ispopulated", !view->is_unpopulated},
                   {"definition", format_view_definition(*view, {scan.catalog, scan.context})}});
  }
}

void generate_pg_rewrite(VirtualScan& scan) {
  for (const RelationEntry& relation : scan.list_relations()) {
    if (relation.kind != RelationKind::kView &&
        scan.catalog.get_declared_kind(relation) != RelationKind::kMaterializedView)
      continue;
    scan.emit_row({{"oid", get_rule_id(relation.id)},
                   {"rulename", "_RETURN"},
                   {"ev_class", relation.id},
                   {"ev_type", "1"},
                   {"ev_enabled", "O"},
                   {"is_instead", true}});
  }
}

}  // namespace

VirtualTableSources get_relation_sources() {
  static constexpr auto kSources = std::to_array<VirtualTableSource>({
      {2604, "pg_attrdef", generate_pg_attrdef,
       "oid:oid adrelid:oid adnum:int2 adbin:pg_node_tree"},
      {1249, "pg_attribute", generate_pg_attribute,
       "attrelid:oid attname:name atttypid:oid attstattarget:int4 attlen:int2 attnum:int2 "
       "attndims:int4 atttypmod:int4 attstorage:char attcompression:char attnotnull:bool "
       "atthasdef:bool atthasmissing:bool attidentity:char attgenerated:char attisdropped:bool "
       "attislocal:bool attinhcount:int4 attcollation:oid attacl:_aclitem? attoptions:_text? "
       "attfdwoptions:_text? attalign:char attmissingval:_text?"},
      {1259, "pg_class", generate_pg_class,
       "oid:oid relname:name relnamespace:oid reltype:oid reloftype:oid relowner:oid relam:oid "
       "relfilenode:oid reltablespace:oid relpages:int4 reltuples:float4 reltoastrelid:oid "
       "relhasindex:bool relisshared:bool relpersistence:char relkind:char relnatts:int2 "
       "relchecks:int2 relhasrules:bool relhastriggers:bool relhassubclass:bool "
       "relrowsecurity:bool relforcerowsecurity:bool relispopulated:bool relreplident:char "
       "relispartition:bool relacl:_aclitem? reloptions:_text? relpartbound:pg_node_tree? "
       "relallvisible:int4 relfrozenxid:oid relminmxid:oid"},
      {12100, "pg_matviews", generate_pg_matviews,
       "schemaname:name matviewname:name matviewowner:name tablespace:name? hasindexes:bool "
       "ispopulated:bool definition:text"},
      {2618, "pg_rewrite", generate_pg_rewrite,
       "oid:oid rulename:name ev_class:oid ev_type:char ev_enabled:char is_instead:bool"},
      {2224, "pg_sequence", generate_pg_sequence,
       "seqrelid:oid seqtypid:oid seqstart:int8 seqincrement:int8 seqmax:int8 seqmin:int8 "
       "seqcache:int8 seqcycle:bool"},
      {12103, "pg_sequences", generate_pg_sequences,
       "schemaname:name sequencename:name sequenceowner:name data_type:regtype start_value:int8 "
       "min_value:int8 max_value:int8 increment_by:int8 cycle:bool cache_size:int8 "
       "last_value:int8?"},
      {12002, "pg_tables", generate_pg_tables,
       "schemaname:name tablename:name tableowner:name tablespace:name? hasindexes:bool "
       "hasrules:bool hastriggers:bool rowsecurity:bool"},
      {12003, "pg_views", generate_pg_views,
       "schemaname:name viewname:name viewowner:name definition:text"},
  });
  return kSources;
}

}  // namespace holdfast::sql

// The virtual tables about indexes and constraints.

#include <fmt/format.h>
#include <array>
#include "sql/catalog/partitions.h"
#include "sql/system_catalog/definition_text.h"
#include "sql/system_catalog/virtual_scan.h"
#include "sql/types/operator_classes.h"

namespace holdfast::sql {
namespace {

constexpr int kIndexOptionDescending = 1;
constexpr int kIndexOptionNullsFirst = 2;

Value make_integer_array(const std::vector<ColumnNumber>& numbers) {
  std::vector<Value> elements;
  elements.reserve(numbers.size());
  for (const ColumnNumber number : numbers) elements.push_back(Value::from_integer(number));
  return Value::from_array(std::move(elements));
}

struct ConstraintRow {
  ObjectId id;
  std::string_view name;
  std::string_view type_code;
  std::vector<ColumnNumber> columns;
  bool is_validated = true;
  ObjectId index_id = kNoObject;
  const CheckDefinition* check = nullptr;
  const ForeignKeyDefinition* foreign_key = nullptr;
  const IndexDefinition* index = nullptr;  // Null for a foreign key.
  const TriggerDefinition* trigger = nullptr;
};

ObjectId find_parent_constraint(VirtualScan& scan, const TableDefinition& table,
                                const ConstraintRow& row) {
  if (row.foreign_key != nullptr) return row.foreign_key->parent_id;
  const TablePtr parent = row.index != nullptr && table.is_partition
                              ? scan.catalog.find_table(table.parent_ids.front())
                              : nullptr;
  const IndexDefinition* index = parent ? parent->find_index(row.index->parent_index_id) : nullptr;
  return index != nullptr ? index->constraint_id : kNoObject;
}

void emit_constraint(VirtualScan& scan, const TableDefinition& table, const ConstraintRow& row) {
  constexpr std::array kActionCodes = {"a", "r", "c", "n", "d"};
  const ForeignKeyDefinition* key = row.foreign_key;
  const bool is_domain = table.kind == RelationKind::kDomain;
  const ObjectId parent_id = find_parent_constraint(scan, table, row);
  const int parent_count =
      parent_id != kNoObject ? 1 : count_check_parents(table, row.name, scan.catalog);
  scan.emit_row(
      {{"oid", row.id},
       {"conname", row.name},
       {"connamespace", scan.get_schema_id(table.schema)},
       {"contype", row.type_code},
       {"condeferrable", row.trigger ? row.trigger->is_deferrable
                         : key       ? key->is_deferrable
                                     : row.index && row.index->is_deferrable},
       {"condeferred", row.trigger ? row.trigger->is_initially_deferred
                       : key       ? key->is_initially_deferred
                                   : row.index && row.index->is_initially_deferred},
       {"convalidated", row.is_validated},
       {"conrelid", is_domain ? kNoObject : table.id},
       {"contypid", is_domain ? make_row_type(table.id) : TypeId::kUnspecified},
       {"conindid", row.index_id},
       {"confrelid", key ? key->referenced_table_id : kNoObject},
       {"confupdtype", key ? kActionCodes[to_integer(key->on_update)] : " "},
       {"confdeltype", key ? kActionCodes[to_integer(key->on_delete)] : " "},
       {"confmatchtype", key ? (key->is_match_full ? "f" : "s") : " "},
       {"conislocal", parent_count == 0 || (!table.is_partition && row.check != nullptr &&
                                            !row.check->is_only_inherited)},
       {"coninhcount", parent_count},
       {"conparentid", parent_id},
       {"connoinherit", row.check != nullptr ? row.check->is_no_inherit : row.type_code != "n"},
       {"conkey", row.columns.empty() ? Value() : make_integer_array(row.columns)},
       {"confkey", key ? make_integer_array(key->referenced_columns) : Value()},
       {"conbin", row.check != nullptr && scan.is_column_used("conbin")
                      ? Value::from_string(format_resolved_expression(row.check->expression, table,
                                                                      {scan.catalog, scan.context}))
                      : Value()}});
}

void generate_pg_am(VirtualScan& scan) {
  scan.emit_row({{"oid", kHeapAccessMethodOid}, {"amname", "heap"}, {"amtype", "t"}});
  for (std::size_t index = 0; index < kIndexMethodOids.size(); ++index) {
    scan.emit_row(
        {{"oid", kIndexMethodOids[index]}, {"amname", kIndexMethodNames[index]}, {"amtype", "i"}});
  }
}

void generate_pg_constraint(VirtualScan& scan) {
  std::vector<TablePtr> tables = scan.list_tables();
  std::ranges::move(scan.list_type_relations(RelationKind::kDomain), std::back_inserter(tables));
  for (const TablePtr& table : tables) {
    for (const IndexDefinition& index : table->indexes) {
      if (index.constraint_id == kNoObject) continue;
      emit_constraint(scan, *table,
                      {.id = index.constraint_id,
                       .name = index.name,
                       .type_code = index.is_primary             ? "p"
                                    : index.is_declared_unique() ? "u"
                                                                 : "x",
                       .columns = get_key_columns(index),
                       .index_id = index.id,
                       .index = &index});
    }
    for (const TriggerDefinition& trigger : table->triggers) {
      if (trigger.constraint_id != kNoObject)
        emit_constraint(scan, *table,
                        {.id = trigger.constraint_id,
                         .name = trigger.name,
                         .type_code = "t",
                         .trigger = &trigger});
    }
    for (const CheckDefinition& check : table->checks) {
      emit_constraint(scan, *table,
                      {.id = check.id,
                       .name = check.name,
                       .type_code = "c",
                       .columns = check.referenced_columns,
                       .is_validated = check.is_validated,
                       .check = &check});
    }
    for (const ColumnDefinition& column : table->columns) {
      if (column.not_null.id == kNoObject) continue;
      emit_constraint(scan, *table,
                      {.id = column.not_null.id,
                       .name = column.not_null.name,
                       .type_code = "n",
                       .columns = {column.number}});
    }
    for (const ForeignKeyDefinition& key : table->foreign_keys) {
      emit_constraint(scan, *table,
                      {.id = key.id,
                       .name = key.name,
                       .type_code = "f",
                       .columns = key.columns,
                       .is_validated = key.is_validated,
                       .index_id = key.referenced_index_id,
                       .foreign_key = &key});
    }
  }
}

// Each B-tree class is also a hash class. PostgreSQL has no fixed OIDs for most of them.
void generate_pg_opclass(VirtualScan& scan) {
  for (const OperatorClass& entry : get_operator_classes()) {
    for (const bool is_hash : {false, true}) {
      if (is_hash && entry.method != IndexMethod::kBtree) continue;
      scan.emit_row(
          {{"oid", get_operator_class_oid(entry, is_hash)},
           {"opcmethod", kIndexMethodOids[to_integer(is_hash ? IndexMethod::kHash : entry.method)]},
           {"opcname", entry.name},
           {"opcnamespace", kCatalogSchemaOid},
           {"opcowner", kInitialRoleId},
           {"opcintype", entry.input_type},
           {"opcdefault", entry.is_default}});
    }
  }
}

Value list_key_operator_classes(const IndexDefinition& index) {
  std::vector<Value> oids;
  for (const IndexKey& key : index.keys) {
    const auto* entry = find_operator_class(index.method, get_declared_class_name(key.clauses));
    for (const IndexMethod method : {index.method, IndexMethod::kBtree}) {
      if (entry == nullptr) entry = find_default_operator_class(key.type_id, method);
    }
    oids.push_back(Value::from_integer(
        entry == nullptr ? 0 : get_operator_class_oid(*entry, index.method == IndexMethod::kHash)));
  }
  return Value::from_array(std::move(oids));
}

void generate_pg_index(VirtualScan& scan) {
  for (const TablePtr& table : scan.list_tables()) {
    for (const IndexDefinition& index : table->indexes) {
      std::vector<Value> options;
      options.reserve(index.keys.size());
      for (const IndexKey& key : index.keys) {
        options.push_back(Value::from_integer((key.is_descending ? kIndexOptionDescending : 0) |
                                              (key.is_nulls_first ? kIndexOptionNullsFirst : 0)));
      }
      const std::vector<ColumnNumber> columns = get_index_columns(index);
      scan.emit_row({{"indexrelid", index.id},
                     {"indrelid", table->id},
                     {"indnatts", columns.size()},
                     {"indnkeyatts", index.keys.size()},
                     {"indisunique", index.is_declared_unique()},
                     {"indnullsnotdistinct", index.has_equal_nulls},
                     {"indisexclusion", index.has_exclusion() && !index.is_deferrable_key},
                     {"indisprimary", index.is_primary},
                     {"indisreplident", index.id == table->replica_identity_index_id},
                     {"indimmediate", !index.is_deferrable},
                     {"indisvalid", is_index_complete(*table, index, scan.catalog)},
                     {"indisready", true},
                     {"indislive", true},
                     {"indkey", make_integer_array(columns)},
                     {"indclass", list_key_operator_classes(index)},
                     {"indoption", Value::from_array(std::move(options))},
                     {"indexprs", make_nullable_text(format_key_expressions(
                                      *table, index, {scan.catalog, scan.context}))},
                     {"indpred", make_nullable_text(format_resolved_expression(
                                     index.predicate, *table, {scan.catalog, scan.context}))}});
    }
  }
}

void generate_pg_indexes(VirtualScan& scan) {
  for (const TablePtr& table : scan.list_tables()) {
    for (const IndexDefinition& index : table->indexes) {
      scan.emit_row(
          {{"schemaname", table->schema},
           {"tablename", table->name},
           {"indexname", index.name},
           {"indexdef", format_index_definition(*table, index, {scan.catalog, scan.context})}});
    }
  }
}

}  // namespace

VirtualTableSources get_index_sources() {
  static constexpr auto kSources = std::to_array<VirtualTableSource>({
      {2601, "pg_am", generate_pg_am, "oid:oid amname:name amhandler:regproc amtype:char"},
      {2606, "pg_constraint", generate_pg_constraint,
       "oid:oid conname:name connamespace:oid contype:char condeferrable:bool condeferred:bool "
       "convalidated:bool conrelid:oid contypid:oid conindid:oid conparentid:oid confrelid:oid "
       "confupdtype:char confdeltype:char confmatchtype:char conislocal:bool coninhcount:int4 "
       "connoinherit:bool conkey:_int2? confkey:_int2? conbin:pg_node_tree?"},
      {2610, "pg_index", generate_pg_index,
       "indexrelid:oid indrelid:oid indnatts:int2 indnkeyatts:int2 indisunique:bool "
       "indnullsnotdistinct:bool indisprimary:bool indisexclusion:bool indimmediate:bool "
       "indisclustered:bool indisvalid:bool indcheckxmin:bool indisready:bool indislive:bool "
       "indisreplident:bool indkey:int2vector indclass:oidvector indoption:int2vector "
       "indexprs:pg_node_tree? "
       "indpred:pg_node_tree?"},
      {12001, "pg_indexes", generate_pg_indexes,
       "schemaname:name tablename:name indexname:name tablespace:name? indexdef:text"},
      {2616, "pg_opclass", generate_pg_opclass,
       "oid:oid opcmethod:oid opcname:name opcnamespace:oid opcowner:oid opcfamily:oid "
       "opcintype:oid opcdefault:bool opckeytype:oid"},
  });
  return kSources;
}

}  // namespace holdfast::sql

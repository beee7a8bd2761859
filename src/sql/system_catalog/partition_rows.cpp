#include "sql/system_catalog/partition_rows.h"

#include <fmt/format.h>

#include "sql/catalog/partitions.h"
#include "sql/functions/function_builder.h"
#include "sql/parser/sql_text.h"
#include "sql/system_catalog/definition_text.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

// Indexed by PartitionStrategy.
constexpr std::array kStrategyNames = {"", "RANGE", "LIST", "HASH"};
constexpr std::array kStrategyCodes = {"", "r", "l", "h"};

std::string format_bound_value(TypeId type, const Value& value, const FormatSettings& settings) {
  if (value.is_null()) return "NULL";
  if (type == kBool) return value.get_bool() ? "true" : "false";
  const std::string text = format_text_value(type, value, settings);
  const bool is_number = type == kInt4 || (type == kNumeric && text.find('.') != std::string::npos);
  return is_number && !text.starts_with('-') ? text : format_string_literal(text);
}

std::string format_limit(const TableDefinition& table, const PartitionLimit& limit,
                         const FormatSettings& settings) {
  std::vector<std::string> texts;
  for (const Value& value : decode_bound_values(limit.values)) {
    texts.push_back(
        format_bound_value(table.partition_keys[texts.size()].type_id, value, settings));
  }
  texts.resize(table.partition_keys.size(), limit.has_max_values ? "MAXVALUE" : "MINVALUE");
  return fmt::to_string(fmt::join(texts, ", "));
}

void generate_pg_inherits(VirtualScan& scan) {
  for (const TablePtr& table : scan.list_tables()) {
    int number = 0;
    for (const ObjectId id : table->parent_ids)
      scan.emit_row({{"inhrelid", table->id}, {"inhparent", id}, {"inhseqno", ++number}});
    for (const IndexDefinition& index : table->indexes) {
      if (index.parent_index_id == kNoObject) continue;
      scan.emit_row(
          {{"inhrelid", index.id}, {"inhparent", index.parent_index_id}, {"inhseqno", 1}});
    }
  }
}

void generate_pg_partitioned_table(VirtualScan& scan) {
  for (const TablePtr& table : scan.list_tables()) {
    if (!table->is_partitioned()) continue;
    std::vector<Value> columns;
    for (const IndexKey& key : table->partition_keys)
      columns.push_back(Value::from_integer(key.column_number));
    const auto default_child =
        std::ranges::find_if(table->children, &PartitionBound::is_default, &ChildTable::bound);
    scan.emit_row(
        {{"partrelid", table->id},
         {"partstrat", kStrategyCodes[to_integer(table->partition_strategy)]},
         {"partnatts", table->partition_keys.size()},
         {"partdefid", default_child != table->children.end() ? default_child->id : kNoObject},
         {"partattrs", Value::from_array(std::move(columns))}});
  }
}

Value format_partition_keys(std::int64_t oid, const CallContext& context) {
  CatalogReader catalog(*context.execution);
  const TablePtr table = catalog.find_table(static_cast<ObjectId>(oid));
  if (!table || !table->is_partitioned()) return {};
  std::vector<std::string> texts;
  for (const IndexKey& key : table->partition_keys)
    texts.push_back(format_index_key(*table, key, {catalog, *context.execution}));
  return Value::from_string(fmt::format(
      "{} ({})", kStrategyNames[to_integer(table->partition_strategy)], fmt::join(texts, ", ")));
}

Value make_oid(ObjectId id) {
  return Value::from_integer(static_cast<std::int64_t>(to_integer(id)));
}

// Returns null unless the argument is a partition or a partitioned table.
TablePtr find_tree_member(Arguments arguments, CatalogReader& catalog) {
  const auto id = static_cast<ObjectId>(arguments[0].get_integer());
  if (const auto relation = catalog.find_relation(id);
      relation && relation->kind == RelationKind::kIndex)
    throw_unsupported("the partition tree of an index");
  const TablePtr table = catalog.find_table(id);
  return table && (table->is_partition || table->is_partitioned()) ? table : nullptr;
}

std::unique_ptr<RowGenerator> generate_ancestors(Arguments arguments, const CallContext& context) {
  CatalogReader catalog(*context.execution);
  std::vector<Value> oids;
  if (const TablePtr table = find_tree_member(arguments, catalog)) {
    oids.push_back(arguments[0]);
    for (const TablePtr& ancestor : list_partition_ancestors(*table, catalog))
      oids.push_back(make_oid(ancestor->id));
  }
  return make_element_generator(Value::from_array(std::move(oids)));
}

std::unique_ptr<RowGenerator> generate_tree(Arguments arguments, const CallContext& context) {
  CatalogReader catalog(*context.execution);
  const TablePtr root = find_tree_member(arguments, catalog);
  std::vector<std::array<Value, 4>> rows;
  std::map<ObjectId, std::int64_t> levels;
  for (const TablePtr& table : root ? list_hierarchy(root, catalog) : std::vector<TablePtr>()) {
    levels[table->id] = table == root ? 0 : levels[table->parent_ids.front()] + 1;
    rows.push_back(
        {make_oid(table->id), table->is_partition ? make_oid(table->parent_ids.front()) : Value(),
         Value::from_bool(!table->is_partitioned()), Value::from_integer(levels[table->id])});
  }
  return make_row_generator([rows, index = std::size_t{0}](std::span<Value> row) mutable {
    if (index == rows.size()) return false;
    std::ranges::copy(rows[index++], row.begin());
    return true;
  });
}

}  // namespace

std::string format_partition_bound(const TableDefinition& table, VirtualScan& scan) {
  const TablePtr parent =
      table.is_partition ? scan.catalog.find_table(table.parent_ids.front()) : nullptr;
  if (!parent) return "";
  const auto child = std::ranges::find(parent->children, table.id, &ChildTable::id);
  if (child == parent->children.end()) return "";
  const PartitionBound& bound = child->bound;
  const FormatSettings& settings = scan.context.format_settings;
  if (bound.is_default) return "DEFAULT";
  if (bound.modulus > 0)
    return fmt::format("FOR VALUES WITH (modulus {}, remainder {})", bound.modulus,
                       bound.remainder);
  if (parent->partition_strategy == PartitionStrategy::kRange) {
    return fmt::format("FOR VALUES FROM ({}) TO ({})", format_limit(*parent, bound.lower, settings),
                       format_limit(*parent, bound.upper, settings));
  }
  std::vector<std::string> texts;
  for (const Value& value : decode_bound_values(bound.list_values))
    texts.push_back(format_bound_value(parent->partition_keys[0].type_id, value, settings));
  return fmt::format("FOR VALUES IN ({})", fmt::join(texts, ", "));
}

FunctionTable make_partition_functions() {
  FunctionBuilder builder;
  builder.add_function("pg_get_partkeydef", {kOid}, kText, call_adapted<format_partition_keys>,
                       Volatility::kStable);
  Function& ancestors =
      builder.add_generator("pg_partition_ancestors", {kRegclass}, kRegclass, generate_ancestors);
  ancestors.volatility = Volatility::kVolatile;
  ancestors.output_columns = {{"relid", kRegclass}};
  Function& tree = builder.add_generator("pg_partition_tree", {kRegclass}, kRecord, generate_tree);
  tree.volatility = Volatility::kVolatile;
  tree.output_columns = {
      {"relid", kRegclass}, {"parentrelid", kRegclass}, {"isleaf", kBool}, {"level", kInt4}};
  return builder.take_table();
}

VirtualTableSources get_partition_sources() {
  static constexpr auto kSources = std::to_array<VirtualTableSource>({
      {2611, "pg_inherits", generate_pg_inherits,
       "inhrelid:oid inhparent:oid inhseqno:int4 inhdetachpending:bool"},
      {3350, "pg_partitioned_table", generate_pg_partitioned_table,
       "partrelid:oid partstrat:char partnatts:int2 partdefid:oid partclass:oidvector "
       "partattrs:int2vector"},
  });
  return kSources;
}

}  // namespace holdfast::sql

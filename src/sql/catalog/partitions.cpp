#include "sql/catalog/partitions.h"

#include <set>

#include "common/encoding.h"
#include "sql/resolved/row_types.h"
#include "sql/types/key_encoding.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/value_hash.h"

namespace holdfast::sql {
namespace {

std::vector<TypeId> list_key_types(const TableDefinition& table) {
  std::vector<TypeId> types(table.partition_keys.size());
  std::ranges::transform(table.partition_keys, types.begin(), &IndexKey::type_id);
  return types;
}

std::string encode_key(std::span<const TypeId> types, std::span<const Value> values) {
  std::string key;
  for (std::size_t index = 0; index < values.size(); ++index)
    append_key_value(key, types[index], values[index],
                     {.is_sort_key = true, .is_partition_key = true});
  return key;
}

int count_parents(const TableDefinition& table, CatalogReader& catalog,
                  absl::FunctionRef<bool(const TableDefinition&)> is_counted) {
  return static_cast<int>(std::ranges::count_if(table.parent_ids, [&](ObjectId id) {
    const TablePtr parent = catalog.find_table(id);
    return parent && is_counted(*parent);
  }));
}

}  // namespace

ColumnMap map_columns(const TableDefinition& source, const TableDefinition& target) {
  ColumnMap columns;
  for (const ColumnDefinition& column : source.columns) {
    const bool has_same_number = columns.size() < target.columns.size() &&
                                 target.columns[columns.size()].name == column.name;
    const ColumnDefinition* match = has_same_number ? &column : target.find_column(column.name);
    columns.push_back(column.is_dropped || match == nullptr ? ColumnNumber{0} : match->number);
  }
  return columns;
}

void copy_to_target(const ColumnMap& columns, std::span<const Value> source_row,
                    std::span<Value> target_row) {
  for (std::size_t index = 0; index < columns.size(); ++index) {
    if (columns[index] != 0) target_row[columns[index] - 1] = source_row[index];
  }
}

void copy_to_source(const ColumnMap& columns, std::span<Value> source_row,
                    std::span<const Value> target_row) {
  for (std::size_t index = 0; index < columns.size(); ++index) {
    if (columns[index] != 0) source_row[index] = target_row[columns[index] - 1];
  }
}

std::string encode_bound_values(std::span<const Value> values) {
  std::string bytes;
  for (const Value& value : values) append_stored_value(bytes, value);
  return bytes;
}

std::vector<Value> decode_bound_values(std::string_view bytes) {
  std::vector<Value> values;
  while (!bytes.empty()) values.push_back(read_stored_value(bytes));
  return values;
}

std::vector<KeyRange> list_bound_ranges(const TableDefinition& table, const PartitionBound& bound) {
  const std::vector<TypeId> types = list_key_types(table);
  std::vector<KeyRange> ranges;
  if (bound.is_default) return ranges;
  if (table.partition_strategy == PartitionStrategy::kRange) {
    // No encoded value starts with this byte.
    const auto encode_limit = [&](const PartitionLimit& limit) {
      return encode_key(types, decode_bound_values(limit.values)) +
             (limit.has_max_values ? "\xFF" : "");
    };
    ranges.push_back({encode_limit(bound.lower), encode_limit(bound.upper)});
  }
  for (const Value& value : decode_bound_values(bound.list_values)) {
    const std::string key = encode_key(types, {&value, 1});
    ranges.push_back({key, key + '\xFF'});
  }
  std::ranges::sort(ranges, {}, &KeyRange::begin);
  return ranges;
}

std::uint64_t hash_partition_key(std::span<const TypeId> types, std::span<const Value> values) {
  constexpr std::uint64_t kSeed = 0x7A5B22367996DCFD;
  std::uint64_t hash = 0;
  for (std::size_t index = 0; index < values.size(); ++index) {
    if (values[index].is_null()) continue;
    hash ^= compute_portable_hash(types[index], values[index], kSeed) + 0x49A0F4DD15E5A8E3 +
            (hash << 54) + (hash >> 7);
  }
  return hash;
}

PartitionSelector::PartitionSelector(const TableDefinition& table)
    : key_types_(list_key_types(table)) {
  for (std::size_t index = 0; index < table.children.size(); ++index) {
    const PartitionBound& bound = table.children[index].bound;
    if (bound.is_default) default_index_ = index;
    if (bound.modulus > 0)
      children_by_modulus_and_remainder_[bound.modulus][bound.remainder] = index;
    for (const KeyRange& range : list_bound_ranges(table, bound))
      ranges_by_end_[*range.end] = {range.begin, index};
  }
}

std::optional<std::size_t> PartitionSelector::select_partition(
    std::span<const Value> values) const {
  for (const auto& [modulus, children] : children_by_modulus_and_remainder_) {
    const auto child = children.find(hash_partition_key(key_types_, values) % modulus);
    if (child != children.end()) return child->second;
  }
  const std::string key = encode_key(key_types_, values);
  const auto range = ranges_by_end_.upper_bound(key);
  if (range == ranges_by_end_.end()) return default_index_;
  // Only a list can have NULL.
  const auto& [begin, child_index] = range->second;
  return (std::ranges::any_of(values, &Value::is_null) ? begin == key : begin <= key)
             ? child_index
             : default_index_;
}

std::vector<TablePtr> list_hierarchy(const TablePtr& table, CatalogReader& catalog) {
  std::vector<TablePtr> tables = {table};
  std::set<ObjectId> ids;
  for (std::size_t index = 0; index < tables.size(); ++index) {
    for (const ChildTable& child : tables[index]->children) {
      if (ids.insert(child.id).second) tables.push_back(get_relation_definition(child.id, catalog));
    }
  }
  return tables;
}

std::vector<TablePtr> list_partition_ancestors(const TableDefinition& table,
                                               CatalogReader& catalog) {
  std::vector<TablePtr> ancestors;
  for (const TableDefinition* child = &table; child->is_partition; child = ancestors.back().get()) {
    ancestors.push_back(get_relation_definition(child->parent_ids.front(), catalog));
  }
  return ancestors;
}

std::vector<ForeignKeyReference> list_row_references(const TableDefinition& table,
                                                     CatalogReader& catalog) {
  std::vector<ForeignKeyReference> references = table.referencing_foreign_keys;
  for (const TablePtr& ancestor : list_partition_ancestors(table, catalog)) {
    std::ranges::copy(ancestor->referencing_foreign_keys, std::back_inserter(references));
  }
  return references;
}

int count_column_parents(const TableDefinition& table, std::string_view name,
                         CatalogReader& catalog) {
  return count_parents(table, catalog, [&](const TableDefinition& parent) {
    return parent.find_column(name) != nullptr;
  });
}

int count_check_parents(const TableDefinition& table, std::string_view name,
                        CatalogReader& catalog) {
  return count_parents(table, catalog, [&](const TableDefinition& parent) {
    const auto check = std::ranges::find(parent.checks, name, &CheckDefinition::name);
    return check != parent.checks.end() && !check->is_no_inherit;
  });
}

const IndexDefinition* find_attached_index(const TableDefinition& partition,
                                           ObjectId parent_index_id) {
  const auto index =
      std::ranges::find(partition.indexes, parent_index_id, &IndexDefinition::parent_index_id);
  return index == partition.indexes.end() ? nullptr : &*index;
}

bool is_index_complete(const TableDefinition& table, const IndexDefinition& index,
                       CatalogReader& catalog) {
  return !table.is_partitioned() ||
         std::ranges::all_of(table.children, [&](const ChildTable& child) {
           const TablePtr partition = get_relation_definition(child.id, catalog);
           const IndexDefinition* part = find_attached_index(*partition, index.id);
           return part != nullptr && is_index_complete(*partition, *part, catalog);
         });
}

std::string make_member_prefix(ObjectId table_id) { return encode_value(table_id); }

ObjectId consume_member_prefix(std::string_view& key) {
  Decoder decoder(key);
  const auto table_id = decoder.read_value<ObjectId>();
  key = decoder.get_remaining_bytes();
  return table_id;
}

TablePtr find_identity_owner(const TableDefinition& table, const ColumnDefinition& column,
                             CatalogReader& catalog) {
  if (!column.is_not_null) return nullptr;
  for (const TablePtr& ancestor : list_partition_ancestors(table, catalog)) {
    const ColumnDefinition* inherited = ancestor->find_column(column.name);
    if (inherited != nullptr && inherited->identity != IdentityKind::kNone) return ancestor;
  }
  return nullptr;
}

IdentityKind get_identity_kind(const TableDefinition& table, const ColumnDefinition& column,
                               CatalogReader& catalog) {
  const TablePtr owner = find_identity_owner(table, column, catalog);
  return owner ? owner->get_column(column.name).identity : column.identity;
}

}  // namespace holdfast::sql

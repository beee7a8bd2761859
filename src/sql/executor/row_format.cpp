#include "sql/executor/row_format.h"

#include <algorithm>

#include "sql/index/entry_keys.h"
#include "sql/index/tokens.h"
#include "sql/types/enum_type.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

std::span<const IndexKey> get_primary_keys(const TableDefinition& table) {
  const IndexDefinition* primary_key = table.find_primary_key();
  return primary_key == nullptr ? std::span<const IndexKey>() : primary_key->keys;
}

RowDecoder make_full_decoder(const TableDefinition& table) {
  std::vector<RowDecoder::Target> targets;
  for (const ColumnDefinition& column : table.columns) {
    if (column.is_dropped) continue;
    targets.push_back({column.number, static_cast<std::uint32_t>(get_column_index(column.number))});
  }
  return {table, targets};
}

}  // namespace

bool is_restored_from_key(const TableDefinition& table, const ColumnDefinition& column) {
  const std::span<const IndexKey> keys = get_primary_keys(table);
  return std::ranges::find(keys, column.number, &IndexKey::column_number) != keys.end() &&
         is_key_decoding_exact(column.type_id);
}

RowDecoder::RowDecoder(const TableDefinition& table, std::span<const Target> targets) {
  std::vector<std::uint32_t> output_indexes(table.columns.size(), kSkipped);
  for (const Target& target : targets) {
    output_indexes[get_column_index(target.column_number)] = target.output_index;
  }

  for (const IndexKey& key : get_primary_keys(table)) {
    const ColumnDefinition& column = table.get_column(key.column_number);
    key_steps_.push_back({column.type_id, is_key_decoding_exact(column.type_id)
                                              ? output_indexes[get_column_index(column.number)]
                                              : kSkipped});
  }
  while (!key_steps_.empty() && key_steps_.back().output_index == kSkipped) key_steps_.pop_back();
  while (first_target_step_index_ < key_steps_.size() &&
         key_steps_[first_target_step_index_].output_index == kSkipped) {
    ++first_target_step_index_;
  }

  std::uint32_t skip_count = 0;
  for (const ColumnDefinition& column : table.columns) {
    if (is_restored_from_key(table, column)) continue;
    const std::uint32_t output_index = output_indexes[get_column_index(column.number)];
    if (output_index == kSkipped) {
      ++skip_count;
      continue;
    }
    value_steps_.push_back(
        {std::exchange(skip_count, 0), output_index, decode_missing_value(column)});
  }
}

void RowDecoder::append_target_encoding(std::string& output, const Value& value) const {
  if (key_steps_.empty()) {
    append_stored_value(output, value);
  } else {
    append_key_value(output, key_steps_.back().type, value);
  }
}

RowFormat::RowFormat(const TableDefinition& table) : decoder_(make_full_decoder(table)) {
  for (const IndexKey& key : get_primary_keys(table)) {
    key_columns_.push_back(
        {get_column_index(key.column_number), table.get_column(key.column_number).type_id});
  }
  for (const ColumnDefinition& column : table.columns) {
    if (is_restored_from_key(table, column)) continue;
    value_columns_.push_back({get_column_index(column.number), column.is_dropped});
  }
}

void RowFormat::append_key(std::string& output, std::span<const Value> row) const {
  for (const KeyColumn& column : key_columns_) {
    append_key_value(output, column.type, row[column.index]);
  }
}

void RowFormat::append_value(std::string& output, std::span<const Value> row) const {
  const Value null_value;
  for (const ValueColumn& column : value_columns_) {
    append_stored_value(output, column.is_dropped ? null_value : row[column.index]);
  }
}

std::string_view get_indexed_row_key(const IndexDefinition& index, std::string_view entry_key,
                                     std::string_view entry_value) {
  if (!entry_value.empty()) return entry_value;
  if (index.method > IndexMethod::kHash) [[unlikely]] {
    if (index.is_inverted()) return get_token_row_key(entry_key);
    read_index_values(entry_key, index, {});
    return entry_key;
  }
  for (const IndexKey& key : index.keys) skip_key_value(entry_key, key.type_id, get_key_order(key));
  return entry_key;
}

}  // namespace holdfast::sql

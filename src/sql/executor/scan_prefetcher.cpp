#include "sql/executor/scan_prefetcher.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace holdfast::sql {
namespace {

// A smaller tree stays in the CPU's caches if it is used often.
constexpr std::uint64_t kMinPrefetchedEntryCount = 10'000;

}  // namespace

ScanPrefetcher::ScanPrefetcher(const ScanNode& scan, Evaluator& evaluator)
    : scan_(scan), evaluator_(evaluator) {
  const TreeId table_tree_id = scan.target.table->tree_id;
  if (is_secondary_scan(scan) && !scan.is_index_only && is_worth_prefetching(table_tree_id)) {
    lookups_.push_back({table_tree_id});
  }
}

bool ScanPrefetcher::is_worth_prefetching(TreeId tree_id) const {
  return evaluator_.get_runtime().get_access().get_reader().estimate_entry_count(tree_id) >=
         kMinPrefetchedEntryCount;
}

// Returns the column that `expression` reads, if the scanned entry alone has its value.
std::optional<ColumnNumber> ScanPrefetcher::find_entry_column(const Expression& expression) const {
  if (expression.kind != ExpressionKind::kSlot) return std::nullopt;
  const auto column = std::ranges::find(scan_.target.columns, expression.index, &ColumnSlot::slot);
  const TableDefinition& table = *scan_.target.table;
  if (column == scan_.target.columns.end() ||
      (is_secondary_scan(scan_) &&
       !is_restored_from_key(table, table.get_column(column->column_number)))) {
    return std::nullopt;
  }
  return column->column_number;
}

void ScanPrefetcher::add_inner_scan(const ScanNode& inner_scan) {
  Lookup lookup{get_scanned_tree(inner_scan)};
  // The entries that a filter rejects cause no lookup.
  if (scan_.filter || !is_worth_prefetching(lookup.tree_id)) return;
  row_.resize(scan_.target.table->columns.size());
  bool has_entry_column = false;
  for (const KeyEquality& equality : inner_scan.equalities) {
    if (equality.kind != KeyEquality::Kind::kValue) break;
    const Value* value = evaluator_.find_leaf_value(*equality.value);
    if (const std::optional<ColumnNumber> number = find_entry_column(*equality.value)) {
      const auto index = static_cast<std::uint32_t>(get_column_index(*number));
      if (std::ranges::count(decoded_columns_, index, &RowDecoder::Target::output_index) == 0) {
        decoded_columns_.push_back({*number, index});
      }
      value = &row_[index];
      has_entry_column = true;
    } else if (value == nullptr || equality.value->kind == ExpressionKind::kSlot) {
      break;
    }
    lookup.key_parts.push_back({value, &get_scan_key(inner_scan, lookup.key_parts.size())});
  }
  if (!has_entry_column) return;
  decoder_ = RowDecoder(*scan_.target.table, decoded_columns_);
  lookups_.push_back(std::move(lookup));
}

void ScanPrefetcher::prefetch_batch(const Scanner& scanner, const Entry& first_entry) {
  const std::size_t batch_size =
      expected_row_count_ == 0 ? batch_size_ : std::min(expected_row_count_, batch_size_);
  for (Lookup& lookup : lookups_) lookup.keys.resize(batch_size_);
  expected_row_count_ -= std::min(expected_row_count_, batch_size);
  std::size_t entry_count = 0;
  const auto add_entry = [&](std::string_view key, std::string_view value) {
    predict_keys(entry_count++, key, value);
  };
  add_entry(first_entry.key, first_entry.value);
  prefetched_entry_count_ = 1 + scanner.preview_entries(batch_size - 1, add_entry);

  absl::InlinedVector<TreeKey, 2 * kBatchSize> keys;
  for (const Lookup& lookup : lookups_) {
    for (std::size_t index = 0; index < entry_count; ++index) {
      if (index > 0 && are_keys_close(lookup.keys[index - 1], lookup.keys[index])) continue;
      keys.push_back({lookup.tree_id, lookup.keys[index]});
    }
  }
  if (keys.size() <= 1) return;
  const bool reads_disk = evaluator_.get_runtime().get_access().get_reader().prefetch_entries(keys);
  batch_size_ = reads_disk ? kUncachedBatchSize : kBatchSize;
}

void ScanPrefetcher::predict_keys(std::size_t entry_index, std::string_view key,
                                  std::string_view value) {
  if (is_secondary_scan(scan_)) {
    key = get_indexed_row_key(*scan_.index, key, std::exchange(value, {}));
  }
  decoder_.decode_row(key, value, row_.data());
  for (Lookup& lookup : lookups_) {
    std::string& lookup_key = lookup.keys[entry_index];
    lookup_key.clear();
    if (lookup.key_parts.empty()) lookup_key.append(key);
    for (const KeyPart& part : lookup.key_parts) {
      if (part.value->get_heap_size() > kMaxKeySize) break;
      append_key_value(lookup_key, part.key->type_id, *part.value, get_key_order(*part.key));
    }
  }
  for (const RowDecoder::Target& column : decoded_columns_) row_[column.output_index].assign_null();
}

}  // namespace holdfast::sql

#include "sql/system_catalog/size_functions.h"

#include <fmt/format.h>

#include <array>

#include "sql/catalog/catalog_reader.h"
#include "sql/functions/function_builder.h"

namespace holdfast::sql {
namespace {

constexpr std::uint64_t kSampleCount = 256;

std::uint64_t estimate_tree_size(DataAccess& access, TreeId tree_id) {
  if (tree_id == kNoObject) return 0;
  Scanner scanner(access.get_reader(), tree_id, KeyRange{}, ScanDirection::kForward,
                  ReadMode::kLatest);
  std::uint64_t size = 0;
  for (std::uint64_t index = 0; index < kSampleCount; ++index) {
    const Entry* entry = scanner.read_next();
    if (entry == nullptr) return size;
    size += entry->key.size() + entry->value.size();
  }
  return size * access.get_reader().estimate_entry_count(tree_id) / kSampleCount;
}

// The rows are stored in the primary key's tree, so that index has no size of its own.
template <bool kIncludesRelation, bool kIncludesIndexes>
Value estimate_relation_size(std::int64_t oid, const CallContext& context) {
  CatalogReader catalog(*context.execution);
  DataAccess& access = context.execution->access;
  const auto relation = catalog.find_relation(static_cast<ObjectId>(oid));
  if (!relation) return {};
  const TablePtr table = catalog.find_table(relation->table_id);
  if (!table) return Value::from_integer(0);
  const bool is_table = relation->id == table->id;
  std::uint64_t size =
      kIncludesRelation && is_table ? estimate_tree_size(access, table->tree_id) : 0;
  for (const IndexDefinition& index : table->indexes) {
    const bool is_included =
        is_table ? kIncludesIndexes : kIncludesRelation && index.id == relation->id;
    if (is_included && !index.is_primary) size += estimate_tree_size(access, index.tree_id);
  }
  return Value::from_integer(static_cast<std::int64_t>(size));
}

// Like PostgreSQL, uses the largest unit of which there are at least ten, and rounds half away
// from zero.
std::string format_size(std::int64_t byte_count) {
  constexpr std::int64_t kLimit = 10 << 10;
  if (byte_count > -kLimit && byte_count < kLimit) return fmt::format("{} bytes", byte_count);
  constexpr std::array kUnits = {"kB", "MB", "GB", "TB", "PB"};
  std::int64_t half_unit_count = byte_count / 512;
  std::size_t index = 0;
  for (; index + 1 < kUnits.size() && std::abs(half_unit_count) >= 2 * kLimit - 1; ++index) {
    half_unit_count /= 1024;
  }
  return fmt::format("{} {}", (half_unit_count + (byte_count < 0 ? -1 : 1)) / 2, kUnits[index]);
}

}  // namespace

FunctionTable make_size_functions() {
  FunctionBuilder builder;
  const auto add_estimate = [&](std::string_view name, ScalarFunction evaluate) {
    builder.add_function(name, {TypeId::kRegclass}, TypeId::kInt8, evaluate, Volatility::kVolatile);
  };
  add_estimate("pg_relation_size", call_adapted<estimate_relation_size<true, false>>);
  add_estimate("pg_table_size", call_adapted<estimate_relation_size<true, false>>);
  add_estimate("pg_indexes_size", call_adapted<estimate_relation_size<false, true>>);
  add_estimate("pg_total_relation_size", call_adapted<estimate_relation_size<true, true>>);
  builder.add_function("pg_size_pretty", {TypeId::kInt8}, TypeId::kText, call_adapted<format_size>);
  return builder.take_table();
}

}  // namespace holdfast::sql

#include "sql/system_catalog/key_text.h"

#include <fmt/format.h>

#include <vector>

#include "sql/types/wire_format.h"
#include "storage/page_store.h"

namespace holdfast::sql {
namespace {

using Columns = std::span<const NamedKeyColumn>;

// A position in key order: before or after all keys that start with `values`.
struct KeyPosition {
  std::vector<Value> values;
  bool is_after = false;
};

// Removes whole columns from the front of `input` while it has more than `padding_size` bytes.
std::vector<Value> read_columns(std::string_view& input, Columns columns,
                                std::size_t padding_size = 0) {
  std::vector<Value> values;
  for (const NamedKeyColumn& column : columns) {
    if (input.size() <= padding_size) break;
    std::optional<Value> value = try_read_key_value(input, column.type, column.order);
    if (!value) break;
    values.push_back(std::move(*value));
  }
  return values;
}

// Inverts get_prefix_end(), which drops the final 0xFF bytes of a prefix and increments the last.
std::optional<std::vector<Value>> read_preceding_prefix(std::string_view bound, Columns columns) {
  constexpr std::size_t kPaddingSize = 16;
  if (bound.size() > kMaxKeySize || bound.back() == '\0') return std::nullopt;
  std::string prefix(bound);
  --prefix.back();
  prefix.append(kPaddingSize, '\xFF');
  std::string_view input = prefix;
  std::vector<Value> values = read_columns(input, columns, kPaddingSize);
  return input.size() <= kPaddingSize ? std::optional(std::move(values)) : std::nullopt;
}

KeyPosition decode_bound(std::string_view bound, Columns columns, bool is_end) {
  std::string_view rest = bound;
  std::vector<Value> values = read_columns(rest, columns);
  if (rest.empty()) {
    // A range condition excludes NULL by ending before it.
    const bool excludes_null = is_end && !values.empty() && values.back().is_null();
    if (excludes_null) values.pop_back();
    return {std::move(values), excludes_null};
  }
  if (values.size() == columns.size()) {
    // The rest is the suffix of get_next_key(), or the row key of an index entry.
    return {std::move(values), is_end || rest == std::string_view("\0", 1)};
  }
  const bool excludes_null = !is_end && rest.size() == 1 && rest.front() == kKeyNullFirst + 1;
  if (!excludes_null) {
    if (auto prefix = read_preceding_prefix(bound, columns)) return {std::move(*prefix), true};
  }
  return {std::move(values), is_end};
}

std::string format_comparison(Columns columns, std::string_view operator_name,
                              const std::vector<Value>& values, const FormatSettings& settings) {
  std::vector<std::string> names;
  std::vector<std::string> texts;
  for (std::size_t index = 0; index < values.size(); ++index) {
    const NamedKeyColumn& column = columns[index];
    names.push_back(column.order.is_descending ? column.name + " DESC" : column.name);
    texts.push_back(
        values[index].is_null() ? "null" : format_text_value(column.type, values[index], settings));
  }
  return fmt::format("({}) {} ({})", fmt::join(names, ", "), operator_name, fmt::join(texts, ", "));
}

}  // namespace

std::string format_lock_target(const LockTarget& target, Columns columns,
                               const FormatSettings& settings) {
  const bool is_bounded = target.kind == LockTarget::Kind::kBoundedRange;
  std::string_view rest = target.begin;
  const std::vector<Value> values = read_columns(rest, columns);
  if (target.kind == LockTarget::Kind::kKey ||
      (is_bounded && rest.empty() && get_prefix_end(target.begin) == target.end)) {
    return format_comparison(columns, "=", values, settings);
  }

  std::vector<std::string> conditions;
  const KeyPosition begin = decode_bound(target.begin, columns, false);
  if (!begin.values.empty()) {
    conditions.push_back(
        format_comparison(columns, begin.is_after ? ">" : ">=", begin.values, settings));
  }
  const KeyPosition end = is_bounded ? decode_bound(target.end, columns, true) : KeyPosition{};
  if (!end.values.empty()) {
    conditions.push_back(
        format_comparison(columns, end.is_after ? "<=" : "<", end.values, settings));
  }
  return conditions.empty() ? "all" : fmt::format("{}", fmt::join(conditions, " AND "));
}

}  // namespace holdfast::sql

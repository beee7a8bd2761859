#include "sql/executor/exclusion_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/executor/constraint_errors.h"
#include "sql/index/entry_keys.h"
#include "sql/index/reverse_entries.h"
#include "sql/types/comparison.h"
#include "sql/types/range.h"
#include "txn/stored_key_cursor.h"

namespace holdfast::sql {
namespace {

bool test_exclusion_operator(const IndexKey& key, const Value& left, const Value& right) {
  if (right.is_null()) return false;
  switch (key.exclusion_operator) {
    case ExclusionOperator::kOverlaps:
      return have_overlap(decode_ranges(left), decode_ranges(right));
    case ExclusionOperator::kAdjacent:
      return are_adjacent(decode_ranges(left), decode_ranges(right));
    case ExclusionOperator::kNotEqual:
      return compare_values(key.type_id, left, right) != 0;
    default:
      return compare_values(key.type_id, left, right) == 0;
  }
}

[[noreturn]] void throw_violation(const TableDefinition& table, const IndexDefinition& index,
                                  std::string_view entry_key, std::string_view other_key,
                                  ExecutionContext& context, EntryState state) {
  const auto describe_entry = [&](std::string_view key) {
    std::vector<Value> values(index.keys.size());
    read_index_values(key, index, values);
    return describe_index_values(table, index, values, context);
  };
  const bool is_build = state == EntryState::kBuilt;
  SqlError error{.detail = describe_entry(entry_key), .constraint_name = index.name};
  if (index.is_deferrable_key) {
    error.sqlstate = sqlstate::kUniqueViolation;
    error.message = is_build ? "could not create unique index"
                             : "duplicate key value violates unique constraint";
    error.detail += is_build ? " is duplicated." : " already exists.";
  } else {
    error.sqlstate = sqlstate::kExclusionViolation;
    error.message = is_build ? "could not create exclusion constraint"
                             : "conflicting key value violates exclusion constraint";
    error.detail += fmt::format(" conflicts with {}k{}.", is_build ? "" : "existing ",
                                describe_entry(other_key).substr(1));
  }
  error.message += fmt::format(" \"{}\"", index.name);
  throw_table_error(table, std::move(error));
}

}  // namespace

ExclusionSearch::ExclusionSearch(const IndexDefinition& index, std::string_view entry_key,
                                 DataAccess& access, EntryState state)
    : index_(index),
      skipped_key_(state == EntryState::kStored ? entry_key : ""),
      access_(access),
      values_(index.keys.size()),
      other_values_(index.keys.size()) {
  read_index_values(entry_key, index, values_);
}

std::optional<std::string> ExclusionSearch::find_conflict(ConflictUse use) {
  // No other transaction can have come between the first search and the insertion.
  if (!skipped_key_.empty() && !index_.is_deferrable && access_.is_atomic()) return std::nullopt;
  while (true) {
    const std::uint64_t wait_count = access_.get_locks().get_lock_wait_count();
    std::optional<std::string> conflict = find_conflicting_key([&](const std::string& key) {
      return access_.get_reader().read_conflict(index_.tree_id, key, use).has_value();
    });
    // During a wait, a key may have been inserted behind the cursor.
    if (conflict || access_.get_locks().get_lock_wait_count() == wait_count) return conflict;
  }
}

bool ExclusionSearch::has_possible_conflict() {
  return find_conflicting_key([](const std::string&) { return true; }).has_value();
}

bool ExclusionSearch::has_visible_conflict() {
  const auto is_visible = [&](const std::string& key) {
    SnapshotReader& reader = access_.get_reader();
    const bool is_own_write = reader.has_written_key(index_.tree_id, key, WriteId{});
    return reader
        .read_entry(index_.tree_id, key, is_own_write ? ReadMode::kCurrent : ReadMode::kLatest)
        .has_value();
  };
  return find_conflicting_key(is_visible).has_value();
}

std::optional<std::string> ExclusionSearch::find_conflicting_key(KeyTest is_accepted) {
  if (std::ranges::any_of(values_, &Value::is_null)) return std::nullopt;
  std::optional<PositionInterval> positions;
  if (const auto key_index = index_.find_interval_key()) {
    if (values_[*key_index].get_string().empty()) return std::nullopt;
    positions = get_range_positions(values_[*key_index]);
  }
  std::string prefix;
  append_ordered_values(prefix, index_, values_);
  int length_class = kFirstLengthClass;
  KeyRange range =
      positions ? make_overlap_range(prefix, length_class, *positions) : KeyRange{prefix};
  StoredKeyCursor cursor(access_, index_.tree_id, prefix);
  for (auto key = cursor.seek_key(range.begin);
       key && key->starts_with(prefix) && !is_reverse_key(*key);) {
    if (range.end && *key >= *range.end) {
      // The classes between this one and that of `key` have no entry.
      length_class = std::max(length_class + 1, get_length_class(*key, prefix.size()));
      if (length_class > kLastLengthClass) break;
      range = make_overlap_range(prefix, length_class, *positions);
      if (*key < range.begin) key = cursor.seek_key(range.begin);
      continue;
    }
    if (is_conflicting_key(*key)) {
      if (std::string copy(*key); is_accepted(copy)) return copy;
    }
    key = cursor.read_next_key();
  }
  return std::nullopt;
}

bool ExclusionSearch::is_conflicting_key(std::string_view key) {
  if (key == skipped_key_) return false;
  read_index_values(key, index_, other_values_);
  for (std::size_t key_index = 0; key_index < index_.keys.size(); ++key_index) {
    if (!test_exclusion_operator(index_.keys[key_index], values_[key_index],
                                 other_values_[key_index]))
      return false;
  }
  return true;
}

void check_exclusion(const TableDefinition& table, const IndexDefinition& index,
                     std::string_view entry_key, ExecutionContext& context, EntryState state) {
  // The error tells the transaction that the entry exists, and a savepoint lets it act on that.
  const bool locks_conflict = context.concurrency_mode == ConcurrencyMode::kTwoPhaseLocking;
  ExclusionSearch search(index, entry_key, context.access, state);
  while (const auto key =
             search.find_conflict(locks_conflict ? ConflictUse::kLock : ConflictUse::kTest)) {
    if (locks_conflict && !context.access.get_reader().lock_key_if_present(index.tree_id, *key))
      continue;
    throw_violation(table, index, entry_key, *key, context, state);
  }
}

}  // namespace holdfast::sql

#include "sql/executor/index_searcher.h"

#include <algorithm>

#include "sql/executor/row_format.h"
#include "sql/executor/snapshot_reads.h"
#include "sql/index/entry_keys.h"
#include "sql/index/reverse_entries.h"

namespace holdfast::sql {
namespace {

using RowKeys = std::vector<std::string>;

constexpr std::size_t kFirstEntryBudget = 64;
constexpr std::size_t kMaxRowKeysSize = std::size_t{16} << 20;
// Reading a row by its key costs as much as scanning this many entries or rows.
constexpr std::size_t kLookupCost = 8;

bool reads_latest_entries(const ScanNode& scan, const StatementRuntime& runtime) {
  const SnapshotReadSet* reads = runtime.get_context().snapshot_reads;
  return runtime.get_concurrency_mode() == ConcurrencyMode::kTwoPhaseLocking &&
         (reads == nullptr || !reads->is_active() || scan.lock || scan.later_lock);
}

// Returns whether two-phase locking lets `scan` wait for the writers of any row.
bool can_wait_for_writers(const ScanNode& scan) {
  const std::optional<RowLock>& lock = scan.lock ? scan.lock : scan.later_lock;
  return scan.hidden_rows == HiddenRows::kNone &&
         (!lock || lock->wait_action == ast::LockingClause::WaitAction::kWait);
}

}  // namespace

std::optional<RowKeys> IndexSearcher::find_row_keys(std::span<const Value> values) {
  if (std::ranges::any_of(values, &Value::is_null)) return RowKeys();
  const bool is_locking = reads_latest_entries(scan_, runtime_);
  if (SnapshotReadSet* reads = runtime_.get_context().snapshot_reads;
      reads != nullptr && !is_locking)
    reads->add_range(index_.tree_id, {});
  if (is_locking && (runtime_.is_repetition() || !can_wait_for_writers(scan_))) return std::nullopt;
  const std::vector<SearchTerm> terms = make_terms(values);
  if (is_locking && terms.size() == 1) return lock_row_keys(terms.front());
  const std::size_t max_count =
      is_locking ? kMaxRowKeysSize / sizeof(std::string)
                 : kFirstEntryBudget + runtime_.get_access().get_reader().estimate_entry_count(
                                           scan_.target.table->tree_id) /
                                           kLookupCost;
  const ReadMode mode = is_locking ? ReadMode::kLatest : ReadMode::kSnapshot;

  // The budget grows until it covers the smallest term.
  std::optional<RowKeys> keys;
  auto smallest_term = terms.end();
  for (std::size_t budget = 0; !keys;) {
    if (budget == max_count) return std::nullopt;
    budget = terms.size() == 1 ? max_count : std::clamp(4 * budget, kFirstEntryBudget, max_count);
    smallest_term = std::ranges::find_if(terms, [&](const SearchTerm& term) {
      keys = read_row_keys(term, budget, mode);
      return keys.has_value();
    });
  }
  if (is_locking) return lock_row_keys(*smallest_term);
  for (auto term = terms.begin(); term != terms.end() && keys->size() > kLookupCost; ++term) {
    if (term == smallest_term) continue;
    if (const auto other_keys = read_row_keys(*term, kLookupCost * keys->size(), mode)) {
      RowKeys common_keys;
      std::ranges::set_intersection(*keys, *other_keys, std::back_inserter(common_keys));
      keys = std::move(common_keys);
    }
  }
  return keys;
}

std::vector<SearchTerm> IndexSearcher::make_terms(std::span<const Value> values) const {
  if (!index_.is_inverted()) return {make_interval_term(values)};
  std::vector<SearchTerm> terms;
  for (std::size_t index = 0; index < values.size(); ++index) {
    const SearchCondition& condition = scan_.search.conditions[index];
    append_token_terms(terms, index_, condition.key_index, condition.search_operator,
                       values[index]);
  }
  return terms;
}

SearchTerm IndexSearcher::make_interval_term(std::span<const Value> values) const {
  using enum SearchOperator;
  const std::vector<SearchCondition>& conditions = scan_.search.conditions;
  std::string prefix;
  for (std::size_t index = 0; index < values.size(); ++index) {
    const IndexKey& key = index_.keys[conditions[index].key_index];
    if (key.is_ordered()) append_key_value(prefix, key.type_id, values[index]);
  }
  const IndexKey& last_key = index_.keys[conditions.back().key_index];
  KeyRange prefix_range = make_prefix_range(prefix);
  if (prefix.empty()) prefix_range.end = kReverseEntryPrefix;
  if (last_key.is_ordered()) return {prefix_range};
  const SearchOperator search_operator = conditions.back().search_operator;
  const bool is_empty = search_operator != kContainsElement && values.back().get_string().empty();
  if (is_empty && search_operator == kContains) return {prefix_range};
  SearchTerm term;
  if (search_operator == kContainedBy || (is_empty && search_operator == kEquals)) {
    term.push_back(make_overlap_range(prefix, kFirstLengthClass - 1, {}));
  }
  if (is_empty) return term;
  const PositionInterval positions = search_operator == kContainsElement
                                         ? get_element_positions(values.back())
                                         : get_range_positions(values.back());
  // A snapshot needs only the classes from its first to its last entry, whereas a lock needs all.
  const auto find_class = [&](ScanDirection direction, int limit) {
    if (reads_latest_entries(scan_, runtime_)) return limit;
    Scanner scanner(runtime_.get_access().get_reader(), index_.tree_id, prefix_range, direction,
                    ReadMode::kSnapshot);
    const Entry* entry = scanner.read_next();
    return std::max(entry != nullptr ? get_length_class(entry->key, prefix.size()) : 0,
                    kFirstLengthClass);
  };
  const int last_class = find_class(ScanDirection::kBackward, kLastLengthClass);
  for (int length_class = find_class(ScanDirection::kForward, kFirstLengthClass);
       length_class <= last_class; ++length_class) {
    if (!is_possible_length_class(last_key.type_id, length_class)) continue;
    term.push_back(make_overlap_range(prefix, length_class, positions));
  }
  return term;
}

std::optional<RowKeys> IndexSearcher::read_row_keys(const SearchTerm& term, std::size_t max_count,
                                                    ReadMode mode) {
  RowKeys keys;
  std::size_t total_size = 0;
  for (const KeyRange& range : term) {
    Scanner scanner(runtime_.get_access().get_reader(), index_.tree_id, range,
                    ScanDirection::kForward, mode);
    while (const Entry* entry = scanner.read_next()) {
      total_size += sizeof(std::string) +
                    keys.emplace_back(get_indexed_row_key(index_, entry->key, entry->value)).size();
      if (keys.size() > max_count || total_size > kMaxRowKeysSize) return std::nullopt;
    }
  }
  if (!std::ranges::is_sorted(keys)) std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  return keys;
}

std::optional<RowKeys> IndexSearcher::lock_row_keys(const SearchTerm& term) {
  for (const KeyRange& range : term) {
    runtime_.get_access().get_locks().lock_range(index_.tree_id, range, LockMode::kForShare);
  }
  return read_row_keys(term, SIZE_MAX, ReadMode::kLocking);
}

}  // namespace holdfast::sql

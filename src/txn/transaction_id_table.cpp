#include "txn/transaction_id_table.h"

#include <algorithm>
#include <chrono>
#include <utility>

#include "txn/session_map.h"

namespace holdfast {
namespace {

// Flow control lets a WAL fall 16 MiB behind, which is about a million TransactionIdRecords.
constexpr std::uint64_t kMaxLostIdCount = std::uint64_t{1} << 28;
constexpr std::size_t kMaxLostRangeCount = 1024;
// Recoveries in quick succession move the ids ahead of the clock. A larger lead means a wrong
// clock.
constexpr std::uint64_t kMaxClockLead = std::chrono::nanoseconds(std::chrono::seconds(5)).count();
// With a wrong clock, a recovery skips between one and two times this many ids.
constexpr std::uint64_t kMinRandomGap = std::uint64_t{1} << 40;

// Returns the nanoseconds since 2025, limited to 100 years so that ids fit a bigint.
std::uint64_t convert_time_to_id(WallTime time) {
  constexpr std::chrono::sys_days kOrigin = std::chrono::year(2025) / 1 / 1;
  const Duration age =
      std::clamp<WallTime>(time, kOrigin, kOrigin + std::chrono::years(100)) - kOrigin;
  return std::chrono::nanoseconds(age).count();
}

struct StatusAddress {
  std::uint64_t page_number;
  std::size_t byte_index;
  std::size_t bit_index;
};

StatusAddress get_status_address(TransactionId transaction_id) {
  const std::uint64_t index = to_integer(transaction_id) % TransactionIdTable::kIdCountPerPage;
  return {to_integer(transaction_id) / TransactionIdTable::kIdCountPerPage, index / 4,
          index % 4 * 2};
}

}  // namespace

TransactionIdTable::TransactionIdTable(State state) : state_(std::move(state)) {
  for (const auto& [session_id, transaction_id] : state_.open_ids) open_ids_.insert(transaction_id);
}

TransactionStatus TransactionIdTable::get_status(TransactionId transaction_id) const {
  if (open_ids_.contains(transaction_id)) return TransactionStatus::kInProgress;
  const auto later_range = std::ranges::upper_bound(state_.first_lost_ids, transaction_id);
  if (later_range != state_.first_lost_ids.begin() &&
      to_integer(transaction_id) - to_integer(*std::prev(later_range)) < kMaxLostIdCount) {
    return TransactionStatus::kAborted;
  }
  const StatusAddress address = get_status_address(transaction_id);
  const auto page = state_.pages.find(address.page_number);
  if (page == state_.pages.end()) return TransactionStatus::kUnknown;
  return static_cast<TransactionStatus>(
      (page->second->status_bits[address.byte_index] >> address.bit_index) & 0b11U);
}

TransactionId TransactionIdTable::choose_id_after_recovery(WallTime now, Random& random) const {
  const std::uint64_t next_id = to_integer(state_.next_id);
  const std::uint64_t clock_id = convert_time_to_id(now);
  // The random part separates two recoveries of the same state on a clock that repeats itself.
  const auto random_number = random.generate_value<std::uint64_t>();
  const std::uint64_t min_id = std::max(clock_id, next_id + kMaxLostIdCount);
  if (min_id + kMaxLostIdCount <= clock_id + kMaxClockLead)
    return TransactionId{min_id + random_number % kMaxLostIdCount};
  return TransactionId{next_id + kMinRandomGap + random_number % kMinRandomGap};
}

Duration TransactionIdTable::compute_disclosure_delay(TransactionId transaction_id, WallTime now) {
  const std::uint64_t clock_id = convert_time_to_id(now);
  const std::uint64_t lead = std::max(to_integer(transaction_id) + 1, clock_id) - clock_id;
  return std::chrono::ceil<Duration>(std::chrono::nanoseconds(lead < 2 * kMaxClockLead ? lead : 0));
}

void TransactionIdTable::assign_id(const TransactionIdRecord& record) {
  state_.open_ids[record.session_id] = record.transaction_id;
  open_ids_.insert(record.transaction_id);
  state_.next_id = get_successor(record.transaction_id);
}

void TransactionIdTable::transfer_id(SessionId session_id, SessionId holder_id) {
  state_.open_ids[holder_id] = state_.open_ids.at(session_id);
  state_.open_ids.erase(session_id);
}

void TransactionIdTable::finish_transaction(SessionId session_id, TransactionStatus status) {
  const auto entry = state_.open_ids.extract(session_id);
  if (!entry) return;
  open_ids_.erase(entry.mapped());
  const StatusAddress address = get_status_address(entry.mapped());
  StatusPage& page = edit_page(address.page_number);
  page.change_number = ++state_.finished_count;
  page.status_bits[address.byte_index] |= to_integer(status) << address.bit_index;
}

TransactionIdTable::StatusPage& TransactionIdTable::edit_page(std::uint64_t page_number) {
  if (state_.pages.size() >= kMaxPageCount && !state_.pages.contains(page_number)) {
    state_.pages.erase(std::ranges::min_element(
        state_.pages, {}, [](const auto& entry) { return entry.second->change_number; }));
  }
  std::shared_ptr<StatusPage>& page = state_.pages[page_number];
  if (page.use_count() != 1) page = std::make_shared<StatusPage>(page ? *page : StatusPage{});
  return *page;
}

void TransactionIdTable::apply_recovery(const RecoveryRecord& record) {
  // Otherwise any of these transactions may have committed in the part of the log that is missing.
  const bool has_every_commit = record.history_id == state_.history_id;
  for (const auto& [session_id, transaction_id] : std::map(state_.open_ids)) {
    if (is_prepared_holder(session_id)) continue;
    finish_transaction(
        session_id, has_every_commit ? TransactionStatus::kAborted : TransactionStatus::kUnknown);
  }
  if (has_every_commit) {
    std::vector<TransactionId>& first_ids = state_.first_lost_ids;
    if (first_ids.size() >= kMaxLostRangeCount) first_ids.erase(first_ids.begin());
    first_ids.push_back(state_.next_id);
  }
  state_.history_id = record.history_id;
  state_.next_id = record.next_transaction_id;
}

}  // namespace holdfast

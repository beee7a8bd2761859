#include "sql/distribution/sequence_shares.h"

#include <fmt/core.h>

#include <algorithm>

#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/sequences.h"
#include "txn/distribution_counters.h"
#include "txn/worker_link.h"

namespace holdfast::sql {
namespace {

constexpr std::uint32_t kMaxPeriod = 1 << 30;
constexpr int kTurnBitCount = 32;

VersionStore& get_versions(DataAccess& access) {
  access.assert_write_thread();
  return access.get_manager().versions;
}

std::int64_t encode_share(const PairSlot& share) {
  return (std::int64_t{share.sequence_period} << kTurnBitCount) | share.sequence_turn;
}

PairSlot decode_share(std::int64_t value) {
  return {.sequence_period = static_cast<std::uint32_t>(value >> kTurnBitCount),
          .sequence_turn = static_cast<std::uint32_t>(value)};
}

// Its entry has the value of kOfferedShareCounter in the last donation that has committed.
std::string make_donation_key() {
  return make_catalog_key(CatalogKeyKind::kMembership, "donated share");
}

// Keeps one half of `share`, and returns the other.
PairSlot split_share(PairSlot share, DataAccess& access) {
  if (share.sequence_period > kMaxPeriod / 2) {
    throw_sql_error(
        sqlstate::kProgramLimitExceeded,
        fmt::format("cannot split a share of one in {} sequence values", share.sequence_period));
  }
  const std::uint32_t other_turn = share.sequence_turn + share.sequence_period;
  share.sequence_period *= 2;
  get_versions(access).set_counter(kSequenceShareCounter, encode_share(share));
  share.sequence_turn = other_turn;
  return share;
}

// Returns a share that no pair uses. A split outlasts a rollback, so the share of a donation that
// has not committed is offered again. Precondition: the transaction has locked the donation key.
PairSlot offer_share(const PairSlot& map_slot, DataAccess& access) {
  const std::optional<Entry> entry =
      access.get_reader().read_entry(kCatalogTree, make_donation_key(), ReadMode::kLatest);
  VersionStore& versions = get_versions(access);
  const std::optional<std::int64_t> offer = versions.get_counter(kOfferedShareCounter);
  const bool is_unused = offer && (!entry || decode_value<std::int64_t>(entry->value) != *offer);
  versions.append_timestamp();
  if (is_unused) return decode_share(*offer);
  const PairSlot share = split_share(get_sequence_share(map_slot, access), access);
  versions.set_counter(kOfferedShareCounter, encode_share(share));
  return share;
}

}  // namespace

PairSlot get_sequence_share(const PairSlot& map_slot, DataAccess& access) {
  WorkerLink* link = access.find_worker_link();
  const std::optional<std::int64_t> value =
      (link != nullptr ? link->get_manager().versions : get_versions(access))
          .get_counter(kSequenceShareCounter);
  return value ? decode_share(*value) : map_slot;
}

std::optional<std::int64_t> split_replaced_share(DataAccess& access) {
  if (!get_versions(access).get_counter(kSequenceShareCounter)) return std::nullopt;
  return encode_share(split_share(get_sequence_share({}, access), access));
}

SequenceDonation donate_sequence_share(const PairSlot& map_slot, DataAccess& access) {
  access.get_locks().lock_key(kCatalogTree, make_donation_key(), LockMode::kAccessExclusive);
  const auto sequences = CatalogReader(access, ReadMode::kLatest).list_sequences();
  if (sequences.empty()) return {};
  access.get_writer().open_write_set();
  SequenceDonation donation{.share = offer_share(map_slot, access),
                            .timestamp = get_versions(access).get_last_timestamp()};
  for (const SequencePtr& sequence : sequences)
    donation.positions.push_back({sequence->counter_id, get_sequence_position(*sequence, access)});
  access.get_writer().put_entry(kCatalogTree, make_donation_key(),
                                encode_value(encode_share(*donation.share)));
  return donation;
}

void adopt_sequence_share(const SequenceDonation& donation, DataAccess& access) {
  if (!donation.share) return;
  const auto sequences = CatalogReader(access, ReadMode::kLatest).list_sequences();
  std::map<TreeId, SequencePosition> positions;
  for (const auto& [counter_id, position] : donation.positions) positions[counter_id] = position;
  VersionStore& versions = get_versions(access);
  versions.keep_timestamps_after(donation.timestamp);
  versions.append_timestamp();
  for (const SequencePtr& sequence : sequences) {
    const auto entry = positions.find(sequence->counter_id);
    if (entry == positions.end() ||
        !is_position_ahead(*sequence, entry->second, get_sequence_position(*sequence, access)))
      continue;
    const auto [value, is_called] = entry->second;
    if (!is_called) versions.set_counter(sequence->pending_counter_id, value);
    versions.set_counter(sequence->counter_id, is_called ? std::optional(value) : std::nullopt);
  }
  versions.set_counter(kSequenceShareCounter, encode_share(*donation.share));
}

void exclude_other_shares(const PairSlot& own_share, std::vector<PairSlot> other_shares,
                          DataAccess& access) {
  // Each donation was half of what the previous one had left.
  std::ranges::sort(other_shares, {}, &PairSlot::sequence_period);
  PairSlot share = own_share;
  for (const PairSlot& other : other_shares) {
    const std::uint32_t period = share.sequence_period;
    if (other.sequence_period <= period || other.sequence_turn % period != share.sequence_turn)
      continue;
    share.sequence_period *= 2;
    if (other.sequence_turn % share.sequence_period == share.sequence_turn)
      share.sequence_turn += period;
    get_versions(access).set_counter(kSequenceShareCounter, encode_share(share));
  }
}

}  // namespace holdfast::sql

#include "sql/catalog/sequence_bounds.h"

#include <algorithm>

#include "sql/catalog/sequences.h"
#include "txn/worker_link.h"

namespace holdfast::sql {
namespace {

// A bound exceeds the value that has required it by this many increments, or by a fraction of the
// values so far if that is more. But a promotion skips at most that fraction of the remaining ones.
constexpr __int128_t kMinStepCount = 4096;
constexpr __int128_t kFractionDivisor = 8;

VersionStore& get_versions(DataAccess& access) {
  access.assert_write_thread();
  return access.get_manager().versions;
}

// Returns the number of whole increments from `first_value` to `last_value`, which may be negative.
__int128_t count_steps(const SequenceDefinition& sequence, std::int64_t first_value,
                       std::int64_t last_value) {
  return (__int128_t{last_value} - first_value) / sequence.increment;
}

std::int64_t compute_bound(const SequenceDefinition& sequence, std::int64_t value) {
  const std::int64_t last_value = sequence.increment > 0 ? sequence.maximum : sequence.minimum;
  const __int128_t step_count = std::min(
      std::max(kMinStepCount, count_steps(sequence, sequence.start, value) / kFractionDivisor),
      count_steps(sequence, value, last_value) / kFractionDivisor);
  return static_cast<std::int64_t>(value + step_count * sequence.increment);
}

bool is_within_bound(const SequenceDefinition& sequence, std::int64_t value,
                     std::optional<std::int64_t> bound) {
  return bound && (sequence.increment > 0 ? value <= *bound : value >= *bound);
}

// Returns whether the counter has changed.
bool store_further_bound(const SequenceDefinition& sequence, std::int64_t bound,
                         DataAccess& access) {
  VersionStore& versions = get_versions(access);
  if (is_within_bound(sequence, bound, versions.get_counter(sequence.id))) return false;
  versions.set_counter(sequence.id, bound);
  return true;
}

// The new position keeps the distance between the sequence's values a multiple of its increment.
void skip_to_bound(const SequenceDefinition& sequence, std::int64_t bound, DataAccess& access) {
  // ALTER SEQUENCE has narrowed the range since, and the pair would find it exhausted.
  if (bound < sequence.minimum || bound > sequence.maximum) return;
  const SequencePosition position = get_sequence_position(sequence, access);
  if (!is_position_ahead(sequence, {bound, true}, position)) return;
  const __int128_t distance = count_steps(sequence, position.value, bound) * sequence.increment;
  get_versions(access).set_counter(sequence.counter_id,
                                   static_cast<std::int64_t>(position.value + distance));
}

}  // namespace

void extend_sequence_bound(const SequenceDefinition& sequence, std::int64_t value,
                           DataAccess& access) {
  WorkerLink* link = access.find_worker_link();
  const VersionStore& versions =
      link != nullptr ? link->get_manager().versions : get_versions(access);
  if (is_within_bound(sequence, value, compute_bound(sequence, sequence.start))) return;
  while (!is_within_bound(sequence, value, versions.get_counter(sequence.id))) {
    access.abandon_write_list();
    access.assert_write_thread();
    std::int64_t bound = compute_bound(sequence, value);
    if (const auto announce_bound = access.get_manager().announce_sequence_bound)
      bound = announce_bound(sequence.id, bound, access.get_interrupts());
    store_further_bound(sequence, bound, access);
  }
}

void reset_sequence_bound(const SequenceDefinition& sequence, std::int64_t value,
                          DataAccess& access) {
  access.get_writer().set_counter(sequence.id, compute_bound(sequence, value));
}

SequenceBounds list_sequence_bounds(DataAccess& access) {
  SequenceBounds bounds;
  for (const SequencePtr& sequence : CatalogReader(access, ReadMode::kLatest).list_sequences()) {
    if (const std::optional<std::int64_t> bound = get_versions(access).get_counter(sequence->id))
      bounds[sequence->id] = *bound;
  }
  return bounds;
}

bool store_sequence_bounds(const SequenceBounds& bounds, DataAccess& access) {
  CatalogReader catalog(access, ReadMode::kLatest);
  bool has_all_sequences = true;
  for (const auto& [id, bound] : bounds) {
    const SequencePtr sequence = catalog.find_sequence(id);
    has_all_sequences &= sequence != nullptr;
    // The commit makes the counter durable.
    if (sequence && store_further_bound(*sequence, bound, access))
      access.get_writer().open_write_set();
  }
  return has_all_sequences;
}

void skip_to_sequence_bounds(const SequenceBounds& bounds, DataAccess& access) {
  for (const SequencePtr& sequence : CatalogReader(access, ReadMode::kLatest).list_sequences()) {
    if (sequence->is_cyclic) continue;  // No pair has drawn a value.
    if (const auto entry = bounds.find(sequence->id); entry != bounds.end())
      store_further_bound(*sequence, entry->second, access);
    skip_to_bound(*sequence, compute_bound(*sequence, sequence->start), access);
    if (const std::optional<std::int64_t> bound = get_versions(access).get_counter(sequence->id))
      skip_to_bound(*sequence, *bound, access);
    access.check_interrupts();
  }
}

}  // namespace holdfast::sql

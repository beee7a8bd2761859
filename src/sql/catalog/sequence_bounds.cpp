#include "sql/catalog/sequence_bounds.h"

#include <algorithm>

#include "sql/catalog/catalog_keys.h"
#include "sql/catalog/sequences.h"
#include "txn/system_trees.h"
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

TreeId get_bound_counter_id(const SequenceDefinition& sequence) {
  return sequence.bound_counter_id != kNoObject ? sequence.bound_counter_id : sequence.id;
}

std::optional<std::int64_t> find_bound(const SequenceDefinition& sequence, DataAccess& access) {
  return get_versions(access).get_counter(get_bound_counter_id(sequence));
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
  if (is_within_bound(sequence, bound, versions.get_counter(get_bound_counter_id(sequence))))
    return false;
  versions.set_counter(get_bound_counter_id(sequence), bound);
  return true;
}

// Returns the definition that an unpublished transaction has written. May suspend. The result is
// valid until the next suspension, during which a rollback could discard its counters.
std::optional<SequenceDefinition> find_uncommitted_sequence(ObjectId id, DataAccess& access) {
  VersionStore& versions = get_versions(access);
  TreeLookup lookup;
  const auto entry = lookup.find_value(versions.get_pages(), kCatalogTree, make_definition_key(id));
  if (!entry) return std::nullopt;
  const Version version = decode_version(*entry);
  const WriteSet* write_set = versions.get_table().find_write_set(version.write_id);
  if (version.is_tombstone || write_set == nullptr ||
      (write_set->state != WriteState::kOpen && write_set->state != WriteState::kCommitting))
    return std::nullopt;
  return std::get<SequenceDefinition>(decode_catalog_entry<StoredDefinition>(version.payload));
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
  while (!is_within_bound(sequence, value, versions.get_counter(get_bound_counter_id(sequence)))) {
    access.abandon_write_list();
    access.assert_write_thread();
    std::int64_t bound = compute_bound(sequence, value);
    if (const auto announce_bound = access.get_manager().announce_sequence_bound)
      bound = announce_bound(get_bound_counter_id(sequence), bound, access.get_interrupts());
    store_further_bound(sequence, bound, access);
  }
}

void replace_bound_counter(SequenceDefinition& sequence, DataAccess& access) {
  const TreeId counter_id = access.get_writer().allocate_id();
  access.get_writer().set_counter(counter_id, find_bound(sequence, access));
  // The sequence's own id is dropped with the sequence.
  if (sequence.bound_counter_id != kNoObject)
    access.get_writer().drop_id(sequence.bound_counter_id);
  sequence.bound_counter_id = counter_id;
}

void announce_copied_bound(const SequenceDefinition& sequence, DataAccess& access) {
  access.assert_write_thread();
  const std::optional<std::int64_t> bound = find_bound(sequence, access);
  if (const auto announce_bound = access.get_manager().announce_sequence_bound;
      announce_bound && bound)
    announce_bound(get_bound_counter_id(sequence), *bound, access.get_interrupts());
}

void reset_sequence_bound(const SequenceDefinition& sequence, std::int64_t value,
                          DataAccess& access) {
  access.get_writer().set_counter(get_bound_counter_id(sequence), compute_bound(sequence, value));
}

SequenceBounds list_sequence_bounds(DataAccess& access) {
  SequenceBounds bounds;
  for (const SequencePtr& sequence : CatalogReader(access, ReadMode::kLatest).list_sequences()) {
    if (const std::optional<std::int64_t> bound = find_bound(*sequence, access))
      bounds[sequence->id] = *bound;
  }
  return bounds;
}

std::vector<TreeId> list_bound_counter_ids(DataAccess& access) {
  std::vector<TreeId> counter_ids;
  for (const SequencePtr& sequence : CatalogReader(access, ReadMode::kLatest).list_sequences()) {
    if (find_bound(*sequence, access)) counter_ids.push_back(get_bound_counter_id(*sequence));
  }
  return counter_ids;
}

bool store_sequence_bounds(const SequenceBounds& bounds, DataAccess& access) {
  CatalogReader catalog(access, ReadMode::kLatest);
  const auto store_bound = [&](const SequenceDefinition& sequence) {
    const auto entry = bounds.find(get_bound_counter_id(sequence));
    // The commit makes the counter durable.
    if (entry != bounds.end() && store_further_bound(sequence, entry->second, access))
      access.get_writer().open_write_set();
  };
  std::size_t found_count = 0;
  for (const auto& [id, bound] : bounds) {
    if (const SequencePtr sequence = catalog.find_sequence(id)) {
      store_bound(*sequence);
      ++found_count;
    }
  }
  if (found_count == bounds.size()) return true;
  for (const SequencePtr& sequence : catalog.list_sequences()) {
    if (bounds.contains(sequence->bound_counter_id)) {
      store_bound(*sequence);
      ++found_count;
    }
    // The sender may be lost right after the commit. Until then, it repeats the announcement.
    if (const auto uncommitted_sequence = find_uncommitted_sequence(sequence->id, access))
      store_bound(*uncommitted_sequence);
  }
  return found_count == bounds.size();
}

void skip_to_sequence_bounds(const SequenceBounds& bounds, DataAccess& access) {
  for (const SequencePtr& sequence : CatalogReader(access, ReadMode::kLatest).list_sequences()) {
    if (sequence->is_cyclic) continue;  // No pair has drawn a value.
    if (const auto entry = bounds.find(sequence->id); entry != bounds.end())
      store_further_bound(*sequence, entry->second, access);
    skip_to_bound(*sequence, compute_bound(*sequence, sequence->start), access);
    if (const std::optional<std::int64_t> bound = find_bound(*sequence, access))
      skip_to_bound(*sequence, *bound, access);
    access.check_interrupts();
  }
}

}  // namespace holdfast::sql

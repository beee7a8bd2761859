#include "sql/catalog/sequences.h"

#include <fmt/format.h>

#include "sql/catalog/authorizer.h"
#include "sql/catalog/catalog_keys.h"

namespace holdfast::sql {
namespace {

void check_writable(const ExecutionContext& context, std::string_view function_name) {
  if (!context.is_read_only) return;
  throw_sql_error(sqlstate::kReadOnlySqlTransaction,
                  fmt::format("cannot execute {}() in a read-only transaction", function_name));
}

std::int64_t compute_successor(const SequenceDefinition& sequence, std::int64_t last_value) {
  const bool is_ascending = sequence.increment > 0;
  std::int64_t value = 0;
  if (!__builtin_add_overflow(last_value, sequence.increment, &value) &&
      (is_ascending ? value <= sequence.maximum : value >= sequence.minimum)) {
    return value;
  }
  if (sequence.is_cyclic) return is_ascending ? sequence.minimum : sequence.maximum;
  throw_sql_error(sqlstate::kSequenceGeneratorLimitExceeded,
                  fmt::format("nextval: reached {} value of sequence \"{}\" ({})",
                              is_ascending ? "maximum" : "minimum", sequence.name,
                              is_ascending ? sequence.maximum : sequence.minimum));
}

template <typename Counters>
SequencePosition read_position(const SequenceDefinition& sequence, Counters& counters) {
  if (const auto value = counters.get_counter(sequence.counter_id)) return {*value, true};
  return {counters.get_counter(sequence.pending_counter_id).value_or(sequence.first_value), false};
}

// A restarted statement must not take the sequence back over values that were returned since its
// earlier attempt. It may compute another position, because it may have a newer snapshot.
bool should_set_again(const SequenceDefinition& sequence, SequencePosition position,
                      SequencePosition earlier_position, SequencePosition current_position) {
  if (position == earlier_position) return false;
  if (current_position == earlier_position) return true;
  if (position.value == current_position.value) return position.is_called;
  return (position.value > current_position.value) == (sequence.increment > 0);
}

}  // namespace

SequenceDefinition read_sequence(ObjectId id, DataAccess& access) {
  // Waits for an uncommitted ALTER SEQUENCE. While the catalog is stable there is none.
  if (!access.get_stable_catalog_version()) lock_table(access, id, LockMode::kRowExclusive);
  if (const auto entry =
          access.read_entry(kCatalogTree, make_definition_key(id), ReadMode::kLatest)) {
    auto stored = decode_value<StoredDefinition>(entry->value);
    if (auto* sequence = std::get_if<SequenceDefinition>(&stored)) return std::move(*sequence);
  }
  if (const auto relation = CatalogReader(access, ReadMode::kLatest).find_relation(id)) {
    throw_wrong_kind(relation->name, RelationKind::kSequence);
  }
  throw_sql_error(sqlstate::kUndefinedTable,
                  fmt::format("relation with OID {} does not exist", to_integer(id)));
}

SequencePosition get_sequence_position(const SequenceDefinition& sequence, DataAccess& access) {
  return read_position(sequence, access);
}

std::int64_t advance_sequence(const SequenceDefinition& sequence, ExecutionContext& context) {
  if (!context.access.is_on_write_thread()) {
    return context.access.run_on_write_thread([&] { return advance_sequence(sequence, context); });
  }
  check_writable(context, "nextval");
  // A role that may insert into a table needs no grant for the table's serial columns.
  if (!has_any_privilege(context, sequence.owner_table_id, kInsertPrivilege)) {
    check_any_privilege(context, sequence.id, kUsagePrivilege | kUpdatePrivilege);
  }
  const SequencePosition position = get_sequence_position(sequence, context.access);
  const std::int64_t value =
      position.is_called ? compute_successor(sequence, position.value) : position.value;
  context.access.set_counter(sequence.counter_id, value);
  context.session.set_sequence_value(sequence.id, value);
  return value;
}

void set_sequence_position(const SequenceDefinition& sequence, std::int64_t value, bool is_called,
                           ExecutionContext& context) {
  if (!context.access.is_on_write_thread()) {
    return context.access.run_on_write_thread(
        [&] { set_sequence_position(sequence, value, is_called, context); });
  }
  check_writable(context, "setval");
  check_any_privilege(context, sequence.id, kUpdatePrivilege);
  if (value < sequence.minimum || value > sequence.maximum) {
    throw_sql_error(sqlstate::kNumericValueOutOfRange,
                    fmt::format("setval: value {} is out of bounds for sequence \"{}\" ({}..{})",
                                value, sequence.name, sequence.minimum, sequence.maximum));
  }
  const SequencePosition position{value, is_called};
  context.session.record_setval(
      sequence.counter_id, position,
      [sequence, position, counters = context.access.open_counters()](
          std::optional<SequencePosition> earlier_position) {
        if (earlier_position && !should_set_again(sequence, position, *earlier_position,
                                                  read_position(sequence, counters))) {
          return;
        }
        if (!position.is_called) counters.set_counter(sequence.pending_counter_id, position.value);
        counters.set_counter(sequence.counter_id,
                             position.is_called ? std::optional(position.value) : std::nullopt);
      });
  if (is_called) context.session.set_sequence_value(sequence.id, value);
}

}  // namespace holdfast::sql

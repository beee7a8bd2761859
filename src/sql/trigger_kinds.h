#pragma once

#include <cstdint>
#include <string_view>

namespace holdfast::sql {

// These are stored. The values of the first two are bits of pg_trigger.tgtype.

enum class TriggerEvent : std::uint8_t { kInsert = 4, kDelete = 8, kUpdate = 16, kTruncate = 32 };
enum class TriggerTiming : std::uint8_t { kAfter = 0, kBefore = 2, kInsteadOf = 64 };
enum class TriggerState : std::uint8_t {
  kEnabled = 'O',
  kDisabled = 'D',
  kReplica = 'R',
  kAlways = 'A'
};
enum class PolicyCommand : std::uint8_t {
  kAll = '*',
  kSelect = 'r',
  kInsert = 'a',
  kUpdate = 'w',
  kDelete = 'd'
};

// Selects the triggers that fire. Only kOrigin enforces foreign keys. The worker of a subscription
// is a replica whose row changes fire no statement triggers.
enum class ReplicationRole : std::uint8_t { kOrigin, kReplica, kSubscription };

constexpr bool is_trigger_enabled(TriggerState state, ReplicationRole role) {
  return state == TriggerState::kAlways ||
         state ==
             (role == ReplicationRole::kOrigin ? TriggerState::kEnabled : TriggerState::kReplica);
}

constexpr std::string_view get_event_name(TriggerEvent event) {
  switch (event) {
    case TriggerEvent::kInsert:
      return "INSERT";
    case TriggerEvent::kDelete:
      return "DELETE";
    case TriggerEvent::kUpdate:
      return "UPDATE";
    case TriggerEvent::kTruncate:
      break;
  }
  return "TRUNCATE";
}

constexpr std::string_view get_timing_name(TriggerTiming timing) {
  if (timing == TriggerTiming::kInsteadOf) return "INSTEAD OF";
  return timing == TriggerTiming::kBefore ? "BEFORE" : "AFTER";
}

}  // namespace holdfast::sql

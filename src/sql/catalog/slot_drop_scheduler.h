#pragma once

#include <cstdint>
#include <optional>

namespace holdfast::sql {

struct SubscriptionDefinition;

enum class SlotDropCondition : std::uint8_t { kCommit, kRollback };

// A further interface of the SessionServices of a statement that is its whole transaction.
class SlotDropScheduler {
 public:
  virtual ~SlotDropScheduler() = default;

  // The session drops the publisher's slot of `subscription` if the transaction ends by
  // `condition`, also after a takeover. Without a `condition`, it cancels an earlier call.
  virtual void schedule_slot_drop(const SubscriptionDefinition& subscription,
                                  std::optional<SlotDropCondition> condition) = 0;
  // An earlier attempt of the statement may have made that call.
  [[nodiscard]] virtual bool is_slot_drop_scheduled() const = 0;
};

}  // namespace holdfast::sql

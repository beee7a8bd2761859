#pragma once

#include "common/scheduler.h"
#include "failover/configuration_store.h"

namespace holdfast {

// A store that never answers. A replica with it learns no record, and so takes no role and changes
// no data. It only exchanges statuses with its peers.
class UnreachableStore final : public ConfigurationStore {
 public:
  explicit UnreachableStore(Scheduler& scheduler) : scheduler_(scheduler) {}

  std::optional<StoredValue> read_value(Duration timeout) override {
    scheduler_.sleep_for(timeout);
    return std::nullopt;
  }
  std::optional<StoredValue> compare_and_swap(const StoredValue& /*expected*/,
                                              const std::string& /*value*/,
                                              Duration timeout) override {
    return read_value(timeout);
  }

 private:
  Scheduler& scheduler_;
};

}  // namespace holdfast

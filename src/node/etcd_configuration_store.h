#pragma once

#include <string>
#include <utility>
#include <vector>

#include "failover/configuration_store.h"
#include "node/etcd_client.h"

namespace holdfast {

// Returns the etcd key of a pair's configuration record.
inline std::string make_record_key(const std::string& pair_name) {
  return "/holdfast/pairs/" + pair_name;
}

// One key in etcd.
class EtcdConfigurationStore final : public ConfigurationStore {
 public:
  EtcdConfigurationStore(SystemEventLoop& loop, Scheduler& scheduler, EtcdOptions options,
                         std::string key)
      : client_(loop, scheduler, std::move(options)), key_(std::move(key)) {}

  std::optional<StoredValue> read_value(Duration timeout) override {
    return client_.read_value(key_, timeout);
  }
  std::optional<StoredValue> compare_and_swap(const StoredValue& expected, const std::string& value,
                                              Duration timeout) override {
    return client_.compare_and_swap(key_, expected, value, timeout);
  }

 private:
  EtcdClient client_;
  std::string key_;
};

}  // namespace holdfast

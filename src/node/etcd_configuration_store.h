#pragma once

#include <list>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "failover/configuration_store.h"
#include "io/host_names.h"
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
      : client_(loop, scheduler, options), key_(std::move(key)) {
    // Fewer addresses may be those of a load balancer, or of a minority.
    const std::set endpoints(options.endpoints.begin(), options.endpoints.end());
    if (endpoints.size() < 3) return;
    member_count_ = endpoints.size();
    for (const std::string& endpoint : endpoints) {
      // A name that did not resolve at the start may be that of another endpoint.
      if (has_host_name(endpoint)) continue;
      member_clients_.emplace_back(loop, scheduler, EtcdOptions{{endpoint}, options.tls_directory});
    }
  }

  std::optional<StoredValue> read_value(Duration timeout) override {
    return client_.read_value(key_, timeout);
  }
  std::vector<StoredValue> read_majority(Duration timeout) override {
    std::vector<StoredValue> values;
    for (EtcdClient& client : member_clients_) {
      if (auto value = client.read_local_value(key_, timeout)) values.push_back(std::move(*value));
      if (values.size() > member_count_ / 2) return values;
    }
    return {};
  }
  std::optional<StoredValue> compare_and_swap(const StoredValue& expected, const std::string& value,
                                              Duration timeout) override {
    return client_.compare_and_swap(key_, expected, value, timeout);
  }

 private:
  EtcdClient client_;
  std::list<EtcdClient> member_clients_;
  std::size_t member_count_ = 0;
  std::string key_;
};

}  // namespace holdfast

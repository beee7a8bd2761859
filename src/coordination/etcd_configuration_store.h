#pragma once

#include <algorithm>
#include <functional>
#include <list>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "coordination/configuration_store.h"
#include "coordination/etcd_client.h"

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
    for (const std::string& endpoint : endpoints) {
      member_clients_.emplace_back(loop, scheduler, EtcdOptions{{endpoint}, options.tls_directory});
    }
  }

  std::optional<StoredValue> read_value(Duration timeout) override {
    return client_.read_value(key_, timeout);
  }
  std::vector<StoredValue> read_majority(Duration timeout) override {
    return read_matching_majority(timeout, [](const StoredValue&) { return true; });
  }
  // Like read_majority(), but counts only the members whose value satisfies `is_expected`.
  std::vector<StoredValue> read_matching_majority(
      Duration timeout, const std::function<bool(const StoredValue&)>& is_expected) {
    std::vector<StoredValue> values;
    for (EtcdClient& client : member_clients_) {
      std::optional<StoredValue> value = client.read_local_value(key_, timeout);
      // Several endpoints may lead to one member.
      if (!value || value->revision == 0 || !is_expected(*value) ||
          std::ranges::count(values, value->member_id, &StoredValue::member_id) > 0) {
        continue;
      }
      values.push_back(std::move(*value));
      if (values.size() > member_clients_.size() / 2) return values;
    }
    return {};
  }
  std::optional<StoredValue> compare_and_swap(const StoredValue& expected, const std::string& value,
                                              Duration timeout) override {
    return client_.compare_and_swap(key_, expected, value, timeout);
  }

  EtcdClient& get_client() { return client_; }

 private:
  EtcdClient client_;
  std::list<EtcdClient> member_clients_;
  std::string key_;
};

}  // namespace holdfast

#pragma once

#include <algorithm>

#include "coordination/configuration.h"
#include "coordination/etcd_configuration_store.h"
#include "coordination/fleet_client.h"
#include "fleet/directory.h"

namespace holdfast {

// The record of the pair that has a name when the store first reads it. After a rename or a
// deletion, another pair may get the name before this node has read the directory. The record of
// that pair then counts as no answer.
class PairRecordStore final : public ConfigurationStore {
 public:
  PairRecordStore(SystemEventLoop& loop, Scheduler& scheduler, EtcdOptions options,
                  const std::string& pair_name, std::string node_name)
      : loop_(loop),
        pair_name_(pair_name),
        node_name_(std::move(node_name)),
        store_(loop, scheduler, std::move(options), make_record_key(pair_name)) {}

  std::optional<StoredValue> read_value(Duration timeout) override {
    return check_answer(store_.read_value(timeout));
  }
  std::vector<StoredValue> read_majority(Duration timeout) override {
    return store_.read_matching_majority(timeout, [&](const StoredValue& stored) {
      return parse_configuration(stored.value).data_id == data_id_;
    });
  }
  std::optional<StoredValue> compare_and_swap(const StoredValue& expected, const std::string& value,
                                              Duration timeout) override {
    return check_answer(expected.revision == 0 ? create_record(value, timeout)
                                               : store_.compare_and_swap(expected, value, timeout));
  }

  // Returns whether the last answer lacked the record that an earlier one had.
  [[nodiscard]] bool has_lost_record() const { return has_lost_record_; }

 private:
  // The key is also absent after a deletion or a rename, which this node may not have seen yet.
  std::optional<StoredValue> create_record(const std::string& value, Duration timeout) {
    const TimePoint deadline = loop_.get_time() + timeout;
    const std::optional<StoredValue> stored =
        store_.get_client().read_value(kDirectoryKey, timeout);
    if (!stored || stored->revision == 0 ||
        std::ranges::count(parse_directory(stored->value).list_pair_nodes(pair_name_), node_name_,
                           &DirectoryNode::name) == 0) {
      return std::nullopt;
    }
    return store_.get_client().compare_and_swap(make_record_key(pair_name_), {}, value,
                                                deadline - loop_.get_time(),
                                                KeyGuard{kDirectoryKey, stored->revision});
  }

  std::optional<StoredValue> check_answer(std::optional<StoredValue> answer) {
    if (!answer) return answer;
    if (answer->revision == 0) {
      has_lost_record_ = data_id_.has_value();
      return answer;
    }
    const DataId data_id = parse_configuration(answer->value).data_id;
    if (!data_id_) data_id_ = data_id;
    has_lost_record_ = data_id != data_id_;
    return has_lost_record_ ? std::nullopt : answer;
  }

  SystemEventLoop& loop_;
  std::string pair_name_;
  std::string node_name_;
  EtcdConfigurationStore store_;
  std::optional<DataId> data_id_;
  bool has_lost_record_ = false;
};

}  // namespace holdfast

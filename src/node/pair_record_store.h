#pragma once

#include <algorithm>

#include "failover/configuration.h"
#include "node/etcd_configuration_store.h"

namespace holdfast {

// The record of the pair that has a name when the store first reads it. After a rename or a
// deletion, another pair may get the name before this node has read the directory. The record of
// that pair then counts as no answer.
class PairRecordStore final : public ConfigurationStore {
 public:
  PairRecordStore(SystemEventLoop& loop, Scheduler& scheduler, EtcdOptions options,
                  const std::string& pair_name)
      : store_(loop, scheduler, std::move(options), make_record_key(pair_name)) {}

  std::optional<StoredValue> read_value(Duration timeout) override {
    return check_answer(store_.read_value(timeout));
  }
  std::vector<StoredValue> read_majority(Duration timeout) override {
    std::vector<StoredValue> values = store_.read_majority(timeout);
    const auto is_of_another_pair = [&](const StoredValue& stored) {
      return stored.revision != 0 && parse_configuration(stored.value).data_id != data_id_;
    };
    if (std::ranges::any_of(values, is_of_another_pair)) values.clear();
    return values;
  }
  std::optional<StoredValue> compare_and_swap(const StoredValue& expected, const std::string& value,
                                              Duration timeout) override {
    return check_answer(store_.compare_and_swap(expected, value, timeout));
  }

  // Returns whether the last answer lacked the record that an earlier one had.
  [[nodiscard]] bool has_lost_record() const { return has_lost_record_; }

 private:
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

  EtcdConfigurationStore store_;
  std::optional<DataId> data_id_;
  bool has_lost_record_ = false;
};

}  // namespace holdfast

#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/event_loop.h"

namespace holdfast {

struct StoredValue {
  std::string value;
  std::int64_t revision = 0;  // 0 if the key is absent.
  // When the answered request was sent, if the store may answer a call with an earlier request.
  TimePoint request_time = TimePoint::max();
  std::string member_id;  // Of the store's member that answered, if it is known.
};

// One key of a linearizable store: a pair's configuration record in etcd. The functions must be
// called from a task, suspend it for at most `timeout`, and return nothing if no answer arrived.
class ConfigurationStore {
 public:
  virtual ~ConfigurationStore() = default;

  // The result may be stale, so it never authorizes a role change by itself.
  virtual std::optional<StoredValue> read_value(Duration timeout) = 0;
  // Returns the key as a majority of the store's members have it locally, which needs no leader, or
  // nothing if the members are not known or too few answer with a value. `timeout` applies to each.
  virtual std::vector<StoredValue> read_majority(Duration /*timeout*/) { return {}; }
  // Writes `value` if the key has the revision of `expected` and, unless that is empty, its value:
  // a store that has lost its data reuses revisions. Returns the key's state after the attempt,
  // whether or not the comparison held. An attempt without an answer may still take effect later.
  virtual std::optional<StoredValue> compare_and_swap(const StoredValue& expected,
                                                      const std::string& value,
                                                      Duration timeout) = 0;
};

}  // namespace holdfast

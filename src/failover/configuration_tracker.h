#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "coordination/configuration.h"
#include "coordination/configuration_store.h"
#include "replication/node_context.h"

namespace holdfast {

// The newest configuration that this node has seen, in the store or in a peer's status. It may be
// stale, which is harmless: a node gains a role only by a successful compare-and-swap.
class ConfigurationTracker {
 public:
  ConfigurationTracker(NodeContext& context, ConfigurationStore& store);

  // While polling, the record is read several times per failure_timeout. Initially on.
  void set_polling(bool is_polling);
  // Ignored unless the store itself has shown a record of the same data.
  void learn_from_peer(const VersionedConfiguration& versioned);
  // Likewise. A promotion may be known before its record, or without it.
  void learn_promotion(DataId data_id, Epoch forced_epoch);

  // Notes that a status of `sender` echoes one that this node sent at `echo_time`.
  void learn_echo(const Member& sender, TimePoint echo_time);

  // Reads the record. Suspends, and returns nothing unless the store answered within `timeout`.
  // The answer is at least as recent as the returned time.
  std::optional<TimePoint> read_record(Duration timeout);
  // Likewise, with ConfigurationStore::read_majority().
  std::optional<TimePoint> read_majority(Duration timeout);
  // Returns whether the record can be written, which a node checks before it gives up anything for
  // a change. Suspends, unless that has been shown within `max_age`.
  bool check_availability(Duration max_age);
  // Writes `next` over the record of `replaced_epoch`, and returns whether it took effect.
  // Suspends until that is certain, however long it takes: an unanswered write may land later.
  // Fails if the record is of other data, or a pair's start position has passed that of `next`.
  // Once the store may have returned to a snapshot, the attempts have `unused_epoch`, if given.
  bool write_configuration(Configuration next, Epoch replaced_epoch,
                           std::optional<Epoch> unused_epoch = std::nullopt);
  // Makes one attempt to replace the latest record with `next`, of the same epoch. Suspends, and
  // returns whether the store answered within `timeout`.
  bool amend_configuration(Configuration next, Duration timeout);

  // Adds this node and its peers to the node_names of `configuration`, as every write does.
  void add_node_names(Configuration& configuration) const;

  // Returns why the record cannot be written, according to the last periodic probe.
  [[nodiscard]] const std::optional<std::string>& get_write_failure() const {
    return write_failure_;
  }
  [[nodiscard]] bool was_writable_within(Duration max_age) const {
    return writable_time_ && context_.loop.get_time() - *writable_time_ < max_age;
  }
  // Returns the shorter duration of the last two periodic probes that succeeded.
  [[nodiscard]] Duration get_latency() const { return std::ranges::min(probe_durations_); }
  [[nodiscard]] Duration get_last_latency() const { return probe_durations_.back(); }
  // Returns whether the store has ever answered. Only then does an absent record mean anything.
  [[nodiscard]] bool has_answer() const { return answer_time_.has_value(); }
  // Returns whether the store answered the last read_record() without a record that is known.
  [[nodiscard]] bool is_record_absent() const { return is_record_absent_; }
  [[nodiscard]] const std::optional<VersionedConfiguration>& get_latest() const { return latest_; }
  // Returns 0 if no record is known.
  [[nodiscard]] Epoch get_epoch() const { return latest_ ? latest_->configuration.epoch : Epoch{}; }
  // Returns that of the last forced promotion that this node has heard of, or 0.
  [[nodiscard]] Epoch get_forced_epoch() const { return forced_epoch_; }
  // Returns 0 if no record is known.
  [[nodiscard]] DataId get_data_id() const {
    return latest_ ? latest_->configuration.data_id : DataId{};
  }

 private:
  void poll_store();
  void probe_periodically();
  // Returns whether a probe succeeded within twice get_latency(). Suspends.
  bool probe_slow_store();
  // Returns why a write would fail. Suspends.
  std::optional<std::string> probe_write(Duration timeout);
  void complete_record(Configuration& configuration) const;
  [[nodiscard]] bool may_have_missed_epoch() const;
  bool handle_answer(const std::optional<StoredValue>& answer);
  void learn_configuration(VersionedConfiguration versioned);

  NodeContext& context_;
  ConfigurationStore& store_;
  std::optional<VersionedConfiguration> latest_;
  StoredValue stored_;  // The stored form of latest_.
  Epoch forced_epoch_{};
  std::optional<TimePoint> answer_time_;
  // As of this time, the other member had started no epoch that this node has not heard of.
  std::optional<TimePoint> up_to_date_time_;
  std::optional<TimePoint> writable_time_;  // Of the last successful probe or change.
  std::optional<std::string> write_failure_;
  std::array<Duration, 2> probe_durations_{};
  bool is_record_absent_ = false;
  bool is_polling_ = true;
  Signal polling_started_;
  Task poll_task_;
  Task probe_task_;
};

}  // namespace holdfast

#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "common/scheduler.h"
#include "coordination/configuration.h"
#include "coordination/configuration_store.h"
#include "support/seeded_random.h"

namespace holdfast::testing {

// May be changed at any time.
struct EtcdFaults {
  // A request from one of these hosts gets no answer. A write may still land, seconds later.
  std::multiset<std::string> unreachable_hosts;
  double late_request_probability = 0;  // As for an unreachable host.
  double lost_answer_probability = 0;
  double stale_read_probability = 0;   // The read returns any earlier value, or none.
  std::optional<Epoch> lagging_epoch;  // Every read returns the first record of this epoch.
  bool is_dropping_writes = false;     // They get no answer, and never land.
  Duration max_write_latency{};        // In addition to the usual latency.
  Duration answer_delay{};             // Likewise, for every request.
};

// One key of etcd, on the simulation's loop.
class SimulatedEtcd {
 public:
  SimulatedEtcd(EventLoop& clock, std::uint64_t seed) : clock_(clock), random_(seed) {}

  // Returns the client of a process on `host`.
  std::unique_ptr<ConfigurationStore> attach_process(std::string host, Scheduler& scheduler);

  [[nodiscard]] std::optional<Configuration> get_configuration() const;
  // Returns the number of epochs after `epoch` that have had a record.
  [[nodiscard]] std::size_t count_epochs_after(Epoch epoch) const;
  // Returns whether a write is on its way that would succeed if it landed now.
  [[nodiscard]] bool has_pending_write() const {
    return pending_revisions_.contains(history_.back().revision);
  }
  // Returns the number of writes that took effect although their sender got no answer.
  [[nodiscard]] std::uint64_t get_unanswered_write_count() const { return unanswered_write_count_; }

  using Snapshot = std::vector<StoredValue>;
  [[nodiscard]] Snapshot take_snapshot() const { return history_; }
  void restore_snapshot(Snapshot snapshot) { history_ = std::move(snapshot); }
  // Writes the record as an operator's command does.
  void write_configuration(const Configuration& configuration) {
    history_.push_back({format_configuration(configuration), history_.back().revision + 1});
  }

  [[nodiscard]] std::uint64_t get_read_count() const { return read_count_; }

  EtcdFaults faults;

 private:
  class Client;
  struct Call;

  void start_call(const std::string& host, const std::shared_ptr<Call>& call);
  StoredValue execute_call(const Call& call, bool is_answered);
  Duration generate_latency() { return Duration(random_.generate_between(200, 2000)); }

  EventLoop& clock_;
  SeededRandom random_;
  std::vector<StoredValue> history_{StoredValue{}};
  std::multiset<std::int64_t> pending_revisions_;
  std::uint64_t unanswered_write_count_ = 0;
  std::uint64_t read_count_ = 0;
};

}  // namespace holdfast::testing

#include "simulation/simulated_etcd.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace holdfast::testing {

struct SimulatedEtcd::Call {
  std::optional<StoredValue> write;  // The new value and the expected revision.
  std::optional<StoredValue> answer;
  Signal* answered = nullptr;  // Null once the caller has stopped waiting.
};

class SimulatedEtcd::Client final : public ConfigurationStore {
 public:
  Client(SimulatedEtcd& etcd, std::string host, Scheduler& scheduler)
      : etcd_(etcd), host_(std::move(host)), scheduler_(scheduler) {}

  std::optional<StoredValue> read_value(Duration timeout) override {
    return run_call(std::nullopt, timeout);
  }

  std::optional<StoredValue> compare_and_swap(const StoredValue& expected, const std::string& value,
                                              Duration timeout) override {
    return run_call(StoredValue{value, expected.revision}, timeout);
  }

 private:
  std::optional<StoredValue> run_call(std::optional<StoredValue> write, Duration timeout) {
    Signal answered(scheduler_);
    const auto call = std::make_shared<Call>(Call{std::move(write), std::nullopt, &answered});
    const auto stop_waiting = absl::MakeCleanup([&] { call->answered = nullptr; });
    etcd_.start_call(host_, call);
    answered.wait_until_deadline(scheduler_.get_loop().get_time() + timeout);
    return call->answer;
  }

  SimulatedEtcd& etcd_;
  std::string host_;
  Scheduler& scheduler_;
};

std::unique_ptr<ConfigurationStore> SimulatedEtcd::attach_process(std::string host,
                                                                  Scheduler& scheduler) {
  return std::make_unique<Client>(*this, std::move(host), scheduler);
}

std::size_t SimulatedEtcd::count_epochs_after(Epoch epoch) const {
  std::set<Epoch> epochs;
  for (const StoredValue& stored : history_) {
    if (stored.revision != 0) epochs.insert(parse_configuration(stored.value).epoch);
  }
  return std::distance(epochs.upper_bound(epoch), epochs.end());
}

std::optional<Configuration> SimulatedEtcd::get_configuration() const {
  if (history_.back().revision == 0) return std::nullopt;
  return parse_configuration(history_.back().value);
}

void SimulatedEtcd::start_call(const std::string& host, const std::shared_ptr<Call>& call) {
  if (call->write && faults.is_dropping_writes) return;
  const bool is_late = faults.unreachable_hosts.contains(host) ||
                       random_.generate_bool(faults.late_request_probability);
  if (is_late && (!call->write || random_.generate_bool(0.5))) return;
  const bool is_answered = !is_late && !random_.generate_bool(faults.lost_answer_probability);
  Duration delay = is_late ? Duration(random_.generate_below(3'000'000)) : generate_latency();
  if (call->write) {
    pending_revisions_.insert(call->write->revision);
    delay += Duration(random_.generate_between(0, faults.max_write_latency.count()));
  }
  clock_.start_timer(clock_.get_time() + delay, [this, call, is_answered] {
    const StoredValue answer = execute_call(*call, is_answered);
    if (!is_answered) return;
    clock_.start_timer(clock_.get_time() + generate_latency() + faults.answer_delay,
                       [call, answer] {
                         call->answer = answer;
                         if (call->answered != nullptr) call->answered->notify_all();
                       });
  });
}

StoredValue SimulatedEtcd::execute_call(const Call& call, bool is_answered) {
  if (!call.write) {
    ++read_count_;
    if (faults.lagging_epoch) {
      return *std::ranges::find_if(history_, [&](const StoredValue& stored) {
        return stored.revision != 0 &&
               parse_configuration(stored.value).epoch == faults.lagging_epoch;
      });
    }
    const bool is_stale = random_.generate_bool(faults.stale_read_probability);
    return is_stale ? history_[random_.generate_below(history_.size())] : history_.back();
  }
  pending_revisions_.erase(pending_revisions_.find(call.write->revision));
  if (call.write->revision == history_.back().revision) {
    // Other keys also consume revisions.
    history_.push_back({call.write->value, call.write->revision + random_.generate_between(1, 3)});
    if (!is_answered) ++unanswered_write_count_;
  }
  return history_.back();
}

}  // namespace holdfast::testing

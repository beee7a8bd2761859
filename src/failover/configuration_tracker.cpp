#include "failover/configuration_tracker.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>

namespace holdfast {
namespace {

constexpr Duration kProbeInterval = std::chrono::seconds(2);
// A store cannot take a write, return to a snapshot from before it and answer again in less time.
constexpr Duration kMinRestoreDuration = std::chrono::milliseconds(500);
constexpr std::int64_t kUnusedRevision = std::numeric_limits<std::int64_t>::max();

}  // namespace

ConfigurationTracker::ConfigurationTracker(NodeContext& context, ConfigurationStore& store)
    : context_(context),
      store_(store),
      polling_started_(context.scheduler),
      poll_task_(context.scheduler.start_task([this] { poll_store(); })),
      probe_task_(context.scheduler.start_task([this] { probe_periodically(); })) {}

void ConfigurationTracker::set_polling(bool is_polling) {
  is_polling_ = is_polling;
  if (is_polling) polling_started_.notify_all();
}

void ConfigurationTracker::poll_store() {
  while (true) {
    polling_started_.wait_until([&] { return is_polling_; });
    read_record(context_.options.store_timeout);
    context_.scheduler.sleep_for(2 * get_tick_interval(context_.options));
  }
}

void ConfigurationTracker::learn_from_peer(const VersionedConfiguration& versioned) {
  if (latest_ && latest_->configuration.data_id == versioned.configuration.data_id) {
    learn_configuration(versioned);
  }
}

void ConfigurationTracker::learn_promotion(DataId data_id, Epoch forced_epoch) {
  if (!latest_ || data_id != get_data_id() || forced_epoch <= forced_epoch_) return;
  forced_epoch_ = forced_epoch;
  context_.role_event.notify_all();
}

// Only the named incarnation is sure to know every record that it has written.
void ConfigurationTracker::learn_echo(const Member& sender, TimePoint echo_time) {
  if (latest_ &&
      (latest_->configuration.primary == sender || latest_->configuration.get_mirror() == sender)) {
    up_to_date_time_ = std::max(up_to_date_time_.value_or(echo_time), echo_time);
  }
}

bool ConfigurationTracker::may_have_missed_epoch() const {
  return !up_to_date_time_ || context_.loop.get_time() - *up_to_date_time_ >= kMinRestoreDuration;
}

std::optional<TimePoint> ConfigurationTracker::read_majority(Duration timeout) {
  TimePoint request_time = context_.loop.get_time();
  const std::vector<StoredValue> values = store_.read_majority(timeout);
  for (const StoredValue& value : values) {
    learn_from_peer({parse_configuration(value.value), value.revision});
    request_time = std::min(request_time, value.request_time);
  }
  return values.empty() ? std::nullopt : std::optional(request_time);
}

std::optional<TimePoint> ConfigurationTracker::read_record(Duration timeout) {
  const TimePoint start_time = context_.loop.get_time();
  const std::optional<StoredValue> answer = store_.read_value(timeout);
  is_record_absent_ = answer && latest_ && answer->revision == 0;
  // A rename moves the record, so its absence does not show that there was no promotion.
  if (!handle_answer(answer) || is_record_absent_) return std::nullopt;
  return std::min(start_time, answer->request_time);
}

bool ConfigurationTracker::check_availability(Duration max_age) {
  if (was_writable_within(max_age)) return true;
  if (2 * get_latency() > context_.options.store_timeout) return probe_slow_store();
  return !probe_write(context_.options.store_timeout);
}

// One probe waits for long. A late answer would not do, because the probe changes with each
// progress write. But that request may be lost, as in an election, so short probes run beside it.
bool ConfigurationTracker::probe_slow_store() {
  std::optional<bool> is_writable;
  Signal probe_finished(context_.scheduler);
  const auto finish_probe = [&](bool has_succeeded) {
    if (!is_writable) is_writable = has_succeeded;
    probe_finished.notify_all();
  };
  const Task long_probe_task = context_.scheduler.start_task(
      [&, timeout = 2 * get_latency()] { finish_probe(!probe_write(timeout)); },
      TaskPriority::kHigh);
  const Task short_probe_task = context_.scheduler.start_task(
      [&] {
        while (probe_write(context_.options.store_timeout)) {
          context_.scheduler.sleep_for(get_tick_interval(context_.options));
        }
        finish_probe(true);
      },
      TaskPriority::kHigh);
  probe_finished.wait_until([&] { return is_writable.has_value(); });
  return *is_writable;
}

void ConfigurationTracker::probe_periodically() {
  while (true) {
    context_.scheduler.sleep_for(write_failure_ ? kProbeInterval / 4 : kProbeInterval);
    const TimePoint start_time = context_.loop.get_time();
    std::optional<std::string> failure = probe_write(kProbeInterval);
    if (!failure)
      probe_durations_ = {probe_durations_[1], context_.clock.get_time_since(start_time)};
    if (failure && !write_failure_) {
      // An election must not raise an alert.
      context_.scheduler.sleep_for(kProbeInterval);
      failure = probe_write(kProbeInterval);
    }
    if (std::exchange(write_failure_, failure) == failure) continue;
    if (failure) {
      context_.logger.error("no failover is possible, because {}", *failure);
    } else {
      context_.logger.info("the configuration store accepts writes again");
    }
  }
}

// The comparison never holds, so nothing changes. etcd still applies its quota, alarms and
// permissions to the write, and needs a majority to answer.
std::optional<std::string> ConfigurationTracker::probe_write(Duration timeout) {
  const std::optional<VersionedConfiguration> known = latest_;
  // A late answer may serve an equal request, so the value keeps those from before `known` apart.
  const std::string value = "probe " + std::to_string(known ? known->revision : 0);
  const std::optional<StoredValue> answer =
      store_.compare_and_swap({.revision = kUnusedRevision}, value, timeout);
  if (!handle_answer(answer)) return "the configuration store does not accept writes";
  if (known && (answer->revision == 0 ||
                std::pair(parse_configuration(answer->value).epoch, answer->revision) <
                    std::pair(known->configuration.epoch, known->revision))) {
    return "the configuration store has lost the pair's current record";
  }
  writable_time_ = context_.loop.get_time();
  return std::nullopt;
}

bool ConfigurationTracker::write_configuration(Configuration next, Epoch replaced_epoch,
                                               std::optional<Epoch> unused_epoch) {
  complete_record(next);
  const Configuration first_version = next;
  bool has_warned = false;
  while (get_epoch() <= replaced_epoch) {
    // No earlier attempt can still land, because it expected an earlier revision.
    if (latest_ && latest_->configuration.data_id != next.data_id) return false;
    if (latest_ && latest_->configuration.standby &&
        next.start_position < latest_->configuration.start_position) {
      return false;
    }
    if (unused_epoch && may_have_missed_epoch()) next.epoch = *unused_epoch;
    const StoredValue expected = stored_;
    handle_answer(store_.compare_and_swap(expected, format_configuration(next),
                                          context_.options.store_timeout));
    if (stored_.revision != expected.revision) continue;
    if (!std::exchange(has_warned, true)) {
      context_.record_mark(CoverageMark::kCompareAndSwapRepeated);
      context_.logger.warn(
          "the configuration store has not confirmed epoch {}; repeating the write",
          to_integer(next.epoch));
    }
    context_.scheduler.sleep_for(get_tick_interval(context_.options));
  }
  if (latest_->configuration != next && latest_->configuration != first_version) return false;
  writable_time_ = context_.loop.get_time();
  return true;
}

bool ConfigurationTracker::amend_configuration(Configuration next, Duration timeout) {
  const WallTime previous_time = next.write_time;
  complete_record(next);
  // A forced promotion takes the time as proof that no later epoch existed then.
  if (may_have_missed_epoch()) next.write_time = previous_time;
  return handle_answer(
      store_.compare_and_swap(StoredValue(stored_), format_configuration(next), timeout));
}

void ConfigurationTracker::add_node_names(Configuration& configuration) const {
  configuration.add_node_name(context_.self.node_name);
  for (const PeerAddress& peer : context_.options.peers)
    configuration.add_node_name(peer.node_name);
}

void ConfigurationTracker::complete_record(Configuration& configuration) const {
  add_node_names(configuration);
  if (configuration.notice_key.empty()) {
    const auto words = context_.random.generate_value<std::array<std::uint64_t, 2>>();
    configuration.notice_key = fmt::format("{:016x}{:016x}", words[0], words[1]);
  }
  configuration.write_time =
      std::chrono::floor<std::chrono::seconds>(context_.loop.get_wall_time());
}

bool ConfigurationTracker::handle_answer(const std::optional<StoredValue>& answer) {
  if (!answer) return false;
  if (!answer_time_) context_.role_event.notify_all();
  answer_time_ = context_.loop.get_time();
  if (answer->revision != 0) {
    const Configuration configuration = parse_configuration(answer->value);
    learn_configuration({configuration, answer->revision});
    // Another release may have formatted the record differently.
    if (answer->revision == latest_->revision && configuration == latest_->configuration) {
      stored_ = *answer;
    }
  }
  // Whoever replaces an only member skips epochs.
  const bool is_only_member = latest_ && latest_->configuration.primary == context_.self &&
                              !latest_->configuration.get_mirror();
  if (is_only_member || !may_have_missed_epoch()) up_to_date_time_ = answer_time_;
  return true;
}

void ConfigurationTracker::learn_configuration(VersionedConfiguration versioned) {
  // After a restore of the store, a promotion may have a lower epoch than the primary that it
  // replaces.
  learn_promotion(versioned.configuration.data_id, versioned.configuration.forced_epoch);
  if (latest_ && std::pair(versioned.configuration.epoch, versioned.revision) <=
                     std::pair(get_epoch(), latest_->revision)) {
    return;
  }
  if (versioned.configuration.data_id != get_data_id()) {
    forced_epoch_ = versioned.configuration.forced_epoch;
  }
  stored_ = {format_configuration(versioned.configuration), versioned.revision};
  context_.notice_key = versioned.configuration.notice_key;
  context_.forced_epoch = versioned.configuration.forced_epoch;
  latest_ = std::move(versioned);
  context_.role_event.notify_all();
}

}  // namespace holdfast

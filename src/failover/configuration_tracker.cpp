#include "failover/configuration_tracker.h"

namespace holdfast {

ConfigurationTracker::ConfigurationTracker(NodeContext& context, ConfigurationStore& store)
    : context_(context),
      store_(store),
      polling_started_(context.scheduler),
      poll_task_(context.scheduler.start_task([this] { poll_store(); })) {}

void ConfigurationTracker::set_polling(bool is_polling) {
  is_polling_ = is_polling;
  if (is_polling) polling_started_.notify_all();
}

void ConfigurationTracker::poll_store() {
  while (true) {
    polling_started_.wait_until([&] { return is_polling_; });
    handle_answer(store_.read_value(context_.options.store_timeout));
    context_.scheduler.sleep_for(2 * get_tick_interval(context_.options));
  }
}

void ConfigurationTracker::learn_from_peer(const VersionedConfiguration& versioned) {
  if (latest_ && latest_->configuration.data_id == versioned.configuration.data_id) {
    learn_configuration(versioned);
  }
}

bool ConfigurationTracker::check_availability() {
  const bool has_recent_answer = answer_time_ && context_.loop.get_time() - *answer_time_ <
                                                     get_tick_interval(context_.options);
  return has_recent_answer || handle_answer(store_.read_value(context_.options.store_timeout));
}

bool ConfigurationTracker::write_configuration(const Configuration& next) {
  const std::string value = format_configuration(next);
  for (int attempt_count = 0; get_epoch() < next.epoch; ++attempt_count) {
    if (attempt_count == 1) {
      context_.logger.warn(
          "the configuration store has not confirmed epoch {}; repeating the write",
          to_integer(next.epoch));
    }
    handle_answer(store_.compare_and_swap(latest_ ? latest_->revision : 0, value,
                                          context_.options.store_timeout));
    if (get_epoch() < next.epoch) context_.scheduler.sleep_for(get_tick_interval(context_.options));
  }
  return latest_->configuration == next;
}

bool ConfigurationTracker::handle_answer(const std::optional<StoredValue>& answer) {
  if (!answer) return false;
  if (!answer_time_) context_.role_event.notify_all();
  answer_time_ = context_.loop.get_time();
  if (answer->revision != 0) {
    learn_configuration({parse_configuration(answer->value), answer->revision});
  }
  return true;
}

void ConfigurationTracker::learn_configuration(VersionedConfiguration versioned) {
  if (latest_ && std::pair(versioned.configuration.epoch, versioned.revision) <=
                     std::pair(get_epoch(), latest_->revision)) {
    return;
  }
  latest_ = std::move(versioned);
  context_.role_event.notify_all();
}

}  // namespace holdfast

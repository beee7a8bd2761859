#pragma once

#include <boost/thread/synchronized_value.hpp>

#include "sql/subscription_host.h"
#include "subscriber/local_session.h"

namespace holdfast::subscriber {

using SharedStatus = boost::synchronized_value<sql::SubscriptionStatus>;

// What the threads of one subscription's worker share.
struct WorkerContext {
  // Returns a statement that stores the progress `id`, or fails if this worker is outdated.
  [[nodiscard]] std::string format_advance(sql::ObjectId id, std::string_view old_position,
                                           std::string_view new_position) const;
  // Returns the value of sql::kSubscriptionLabelParameter.
  [[nodiscard]] std::string format_label() const;
  // Logs `error`, unless it repeats the last one, and adds it to `count`.
  void report_error(const SqlError& error, std::uint64_t sql::SubscriptionStatus::* count) const;

  sql::SubscriptionDefinition subscription;
  std::string connection_string;
  LocalLogin login;
  std::shared_ptr<SharedStatus> status;
  const std::atomic<bool>& is_cancelled;
  std::atomic<std::uint64_t>& total_error_count;
};

}  // namespace holdfast::subscriber

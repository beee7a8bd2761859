#include "subscriber/worker_context.h"

#include <spdlog/spdlog.h>

namespace holdfast::subscriber {

std::string WorkerContext::format_advance(sql::ObjectId id, std::string_view old_position,
                                          std::string_view new_position) const {
  return fmt::format("SELECT pg_catalog.holdfast_advance_subscription({}, {}, {}, {}, {})",
                     to_integer(subscription.id), subscription.version, to_integer(id),
                     old_position, new_position);
}

std::string WorkerContext::format_label() const {
  return fmt::format("{:08x}{:08x}", to_integer(subscription.id), subscription.version);
}

void WorkerContext::report_error(const SqlError& error,
                                 std::uint64_t sql::SubscriptionStatus::* count) const {
  if (is_cancelled) return;
  const std::string summary =
      fmt::format("{}{}{} (SQLSTATE {})", error.context, error.context.empty() ? "" : ": ",
                  error.message, error.sqlstate.code);
  // The detail has the values of a row, which the log never gets.
  const std::string text = error.detail.empty() ? summary : summary + ". " + error.detail;
  auto locked_status = status->synchronize();
  ++(*locked_status.*count);
  ++total_error_count;
  if (std::exchange(locked_status->last_error, text) != text)
    spdlog::warn("subscription \"{}\": {}", subscription.name, summary);
}

}  // namespace holdfast::subscriber

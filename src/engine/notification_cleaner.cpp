#include "engine/notification_cleaner.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "sql/notifications.h"

namespace holdfast {
namespace {

constexpr Duration kMinInterval = std::chrono::seconds(1);
// A visit takes a few microseconds.
constexpr Duration kIntervalPerSession = std::chrono::microseconds(250);

// A LISTEN that has not committed needs no batch. An UNLISTEN may still be rolled back.
void lower_to_delivered_number(const Session& session, std::int64_t& number) {
  const auto include_channels = [&](const AssignedSettings& settings) {
    for (const std::int64_t start_number : std::views::values(settings.channels))
      number = std::min(number, std::max(start_number, *session.notification_position));
  };
  include_channels(session.settings->assigned);
  if (session.transaction->initial_settings)
    include_channels(*session.transaction->initial_settings);
}

}  // namespace

NotificationCleaner::NotificationCleaner(TransactionManager& transactions,
                                         const SessionTable& sessions, WorkerPool& workers)
    : transactions_(transactions),
      sessions_(sessions),
      workers_(workers),
      task_(transactions.scheduler.start_task([this] { erase_batches_periodically(); })) {}

void NotificationCleaner::erase_batches_periodically() {
  while (true) {
    const auto session_count = static_cast<Duration::rep>(sessions_.get_session_count());
    transactions_.scheduler.sleep_for(std::max(kMinInterval, session_count * kIntervalPerSession));
    if (const auto last_number = sql::find_last_stored_batch(transactions_.versions))
      sql::erase_notifications(transactions_, fetch_delivered_number(*last_number));
  }
}

// The positions are in the stream once the workers have answered, so a new primary has them if it
// lacks the batches.
std::int64_t NotificationCleaner::fetch_delivered_number(std::int64_t last_number) {
  // Each worker lowers one element.
  std::vector numbers(workers_.get_workers().size(), last_number);
  workers_.visit_in_slices(
      [&](Session& session) {
        std::int64_t& number = numbers[get_worker_index(session.id, numbers.size())];
        workers_.post_to_owner(session.id, [&session, &number](SessionWorker&) {
          lower_to_delivered_number(session, number);
        });
      },
      [](SessionId) {});
  return std::ranges::min(numbers);
}

}  // namespace holdfast

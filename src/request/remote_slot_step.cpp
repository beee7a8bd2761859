#include "request/remote_slot_step.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "common/background_job.h"
#include "request/reply_writer.h"
#include "request/statement_scope.h"
#include "sql/subscription_host.h"

namespace holdfast {
namespace {

constexpr Duration kDropTimeout = std::chrono::seconds(10);

void drop_slot_if_present(SessionEnvironment& environment, const RemoteSlot& slot) {
  EventLoop& loop = environment.scheduler.get_loop();
  const TimePoint deadline = loop.get_time() + kDropTimeout;
  const sql::SubscriptionDefinition subscription{.name = slot.subscription_name,
                                                 .encrypted_connection = slot.encrypted_connection,
                                                 .slot_name = slot.name};
  compute_in_background(
      environment.scheduler,
      [host = environment.node_services.subscription_host,
       subscription](const std::atomic<bool>& is_abandoned) {
        host->connect_to_publisher(subscription, is_abandoned)->drop_slot_if_present();
        return true;
      },
      [&] {
        if (loop.get_time() >= deadline)
          throw_sql_error(sqlstate::kConnectionFailure, "the publisher does not answer");
      });
}

}  // namespace

void drop_remote_slot(SessionEnvironment& environment, Session& session) {
  const RemoteSlot slot = *session.replication->remote_slot;
  try {
    drop_slot_if_present(environment, slot);
    if (slot.drop_condition == sql::SlotDropCondition::kCommit) {
      append_notice(session, postgres::Severity::kNotice,
                    {sqlstate::kSuccessfulCompletion,
                     fmt::format("dropped replication slot \"{}\" on publisher", slot.name)});
    }
  } catch (SqlException& exception) {
    const std::string message =
        fmt::format("could not drop replication slot \"{}\" on publisher: {}", slot.name,
                    exception.get_error().message);
    spdlog::warn("{}", message);
    append_notice(session, postgres::Severity::kWarning,
                  {.sqlstate = sqlstate::kWarning,
                   .message = message,
                   .hint = "If the slot exists, drop it there, because it retains WAL."});
  }
  session.replication.edit().remote_slot.reset();
}

void StatementScope::schedule_slot_drop(const sql::SubscriptionDefinition& subscription,
                                        std::optional<sql::SlotDropCondition> condition) {
  std::optional<RemoteSlot> slot;
  if (condition) {
    slot = {subscription.slot_name, subscription.name, subscription.encrypted_connection,
            *condition};
  }
  access_.run_on_write_thread([&] {
    environment_.directory.run_on_owner(session_.id, [&] {
      session_.replication.edit().remote_slot = std::move(slot);
      environment_.mark_changed(session_);
    });
  });
}

}  // namespace holdfast

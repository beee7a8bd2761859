// The steps that only procedures and listeners have.

#include <ranges>
#include "request/request_runner.h"
#include "request/statement_scope.h"
#include "sql/notifications.h"
#include "sql/types/wire_format.h"

namespace holdfast {
namespace {

void append_notification(std::string& output, const sql::Notification& notification) {
  std::string body;
  sql::append_binary_value(body, sql::TypeId::kInt4,
                           sql::Value::from_integer(to_integer(notification.sender_id)));
  body.append(notification.channel).append(1, '\0').append(notification.payload).append(1, '\0');
  postgres::append_message(output, postgres::BackendType::kNotificationResponse, body);
}

bool has_reply_memory(const MemoryBudget& budget, std::size_t reply_size) try {
  budget.check_reply_growth(reply_size);
  return true;
} catch (const SqlException&) {
  return false;
}

}  // namespace

// The suspended statement enters the stream with the end of this step, and so before the commit
// record. A new primary thus never repeats a transaction that has committed.
void RequestRunner::end_inner_transaction(const sql::TransactionEnd& end,
                                          const Execution& execution) {
  RequestProgress& progress = session_.progress.edit();
  progress.execution = execution;
  if (end.is_commit) return start_commit({.is_chained = end.is_chained});
  progress.phase = Phase::kContinueCall;
  block_.roll_back(end.is_chained);
}

void RequestRunner::continue_call() {
  const SuspendedStatement statement = **session_.suspended_statement;
  if (session_.progress->query) get_script();
  block_.start_if_idle();
  TransactionState& transaction = session_.transaction.edit();
  transaction.block_state = BlockState::kImplicit;  // AND CHAIN has started a block.
  transaction.start_time = loop_.get_wall_time();
  session_.progress.edit().timeout_start_offset = statement.timeout_start_offset;
  admit_work();
  execute_new_portal({.source = statement.source, .result_formats = statement.result_formats},
                     session_.progress->execution);
}

void RequestRunner::forget_suspended_statement() {
  if (!*session_.suspended_statement) return;
  session_.suspended_statement.reset();
  session_.suspended_call.reset();
  session_.loop_rows.erase_from(0);
  session_.progress.edit().execution = {};
}

void RequestRunner::start_new_channels() {
  const auto is_new = [&](const auto& channel) {
    return !session_.transaction->initial_settings->channels.contains(channel.first);
  };
  // Otherwise they keep the position of their LISTEN, which is earlier.
  if (std::ranges::none_of(session_.settings->assigned.channels, is_new) ||
      (session_.distribution && session_.distribution->get_own_pair() != kFirstPair) ||
      is_commit_inherited())
    return;
  DataAccess access(*session_.handle, {});
  const std::int64_t position = sql::find_listening_position(access);
  for (auto& channel : session_.settings.edit().assigned.channels) {
    if (is_new(channel)) channel.second = position;
  }
}

void RequestRunner::deliver_notifications() {
  const auto& channels = session_.settings->assigned.channels;
  constexpr int kSliceCount = 4;
  const std::int64_t first_position =
      std::max(*session_.notification_position, std::ranges::min(std::views::values(channels)));
  std::int64_t position = first_position;
  std::string messages;
  auto outcome = sql::ReadOutcome::kBlocked;
  // An announcement during the read sets it again.
  session_.may_have_notifications = !session_.is_known_listener;
  try {
    StatementScope scope(environment_, session_, StatementScope::Purpose::kDescription);
    DataAccess& access = scope.get_context().access;
    access.run_on_write_thread([&] {
      const auto append_own_notification = [&](const sql::Notification& notification) {
        const auto channel = channels.find(notification.channel);
        if (channel != channels.end() && position > channel->second)
          append_notification(messages, notification);
      };
      // Every listener reads every batch, so one that lags yields like a long statement.
      for (int slice_count = 1;; ++slice_count) {
        outcome = sql::read_notifications(access, position, kChunkSize / 2 / kSliceCount,
                                          append_own_notification);
        if (outcome != sql::ReadOutcome::kHasMore || slice_count == kSliceCount) break;
        access.get_scheduler().yield_now();
      }
      if (outcome != sql::ReadOutcome::kOverrun) return;
      // Only the end of its session tells a client that it has missed notifications.
      environment_.directory.deliver_signal(
          {session_.id, session_.reply.get_sequence_number(), sql::SessionSignal::kTerminate});
    });
    if (messages.size() > MemoryBudget::kSmallReplySize) {
      if (has_reply_memory(access.get_memory_budget(), messages.size())) {
        session_.may_have_notifications = true;  // An idle session keeps its last reply.
      } else {
        outcome = sql::ReadOutcome::kBlocked;  // The next hint repeats the delivery.
        position = first_position;
        messages.clear();
      }
    }
  } catch (const SqlException&) {
    outcome = sql::ReadOutcome::kBlocked;  // A late cancel must not fail a finished statement.
  }
  session_.notification_position.edit() = position;
  session_.reply.get_output() += messages;
  session_.may_have_notifications |= outcome != sql::ReadOutcome::kCaughtUp;
  if (outcome != sql::ReadOutcome::kHasMore) finish_ready_for_query();
}

}  // namespace holdfast

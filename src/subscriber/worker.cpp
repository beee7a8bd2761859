#include "subscriber/worker.h"

#include <absl/cleanup/cleanup.h>

#include <thread>

#include "common/thread_label.h"
#include "sql/types/pg_lsn.h"
#include "sql/types/value_errors.h"
#include "subscriber/quoting.h"
#include "subscriber/remote_publisher.h"
#include "subscriber/stream_follower.h"
#include "subscriber/table_copy.h"

namespace holdfast::subscriber {
namespace {

using namespace std::chrono_literals;
using Clock = StreamFollower::Clock;

constexpr Duration kMinRetryDelay = 250ms;
constexpr Duration kMaxRetryDelay = 4s;
constexpr Duration kCopyRetryDelay = 5s;
constexpr Duration kTableChangeDelay = 20ms;
// Of RequestRunner::Refusal::kCrash.
constexpr std::string_view kCrashMessage = "the primary crashed while running this request";

void sleep_unless_cancelled(Duration duration, const std::atomic<bool>& is_cancelled) {
  for (const auto end_time = Clock::now() + duration; !is_cancelled && Clock::now() < end_time;)
    std::this_thread::sleep_for(20ms);
}

// The sessions of a former primary's worker would keep their locks for the grace period.
SessionId replace_earlier_sessions(LocalSession& session) {
  const TextRows rows = session.run_query(
      "SELECT pg_backend_pid(), count(pg_terminate_backend(pid)) FROM pg_stat_activity "
      "WHERE application_name = current_setting('application_name') AND usename = current_user "
      "AND pid <> pg_backend_pid()");
  return static_cast<SessionId>(std::stoul(rows.at(0).at(0)));
}

// Returns the position from which the stream has exactly the commits that are not yet applied.
LogPosition find_start_position(const WorkerContext& context, RemotePublisher& publisher,
                                LocalSession& session) {
  const sql::SubscriptionDefinition& subscription = context.subscription;
  const LogPosition confirmed_position = publisher.read_confirmed_position();
  const LogPosition position = sql::parse_lsn(
      session
          .run_query(fmt::format("SELECT coalesce((SELECT remote_lsn FROM "
                                 "pg_replication_origin_status WHERE local_id = {}), '0/0')",
                                 to_integer(subscription.id)))
          .at(0)
          .at(0));
  if (position >= confirmed_position) return position;
  // A copy has all earlier changes of its table.
  const auto has_followed_table = [&] {
    return !session
                .run_query(fmt::format("SELECT 1 FROM pg_subscription_rel WHERE srsubid = {} AND "
                                       "srsubstate IN ('r', 's')",
                                       to_integer(subscription.id)))
                .empty();
  };
  if (position != subscription.initial_position &&
      (position != LogPosition{} || has_followed_table())) {
    sql::throw_formatted_error(
        sqlstate::kObjectNotInPrerequisiteState,
        "replication slot \"{}\" has discarded the changes from {} to {}, which this pair lacks; "
        "set slot_name again to continue without them",
        subscription.slot_name, sql::format_lsn(position), sql::format_lsn(confirmed_position));
  }
  session.run_query(context.format_advance(subscription.id,
                                           quote_literal(sql::format_lsn(position)),
                                           quote_literal(sql::format_lsn(confirmed_position))));
  return confirmed_position;
}

// Returns only if a table is to be copied again.
void replicate_changes(const WorkerContext& context, RetryPositions& retry) {
  LocalSession session(context.login, context.is_cancelled);
  const SessionId session_id = replace_earlier_sessions(session);
  std::optional<RemotePublisher> publisher;
  const auto connect_to_publisher = [&]() -> RemotePublisher& {
    return publisher.emplace(context.subscription, context.connection_string, context.is_cancelled);
  };
  // The slot must precede the snapshot of the copy.
  const LogPosition position = find_start_position(context, connect_to_publisher(), session);
  publisher.reset();
  (*context.status)->session_id = session_id;
  const absl::Cleanup forget_session = [&] { (*context.status)->session_id = {}; };

  const bool is_copied = copy_tables(context, session);
  if (!is_copied && context.subscription.is_disabled_on_error) return;
  connect_to_publisher().terminate_sender();
  publisher->start_stream(position);
  StreamFollower follower(context, publisher->get_connection(), session, position, retry);
  const absl::Cleanup note_end = [&] { retry = follower.get_next_retry(); };
  follower.follow_stream(is_copied ? Clock::time_point::max() : Clock::now() + kCopyRetryDelay);
}

// Returns false if the node refuses the worker's requests, because one has crashed a former
// primary.
bool replicate_unless_refused(const WorkerContext& context, RetryPositions& retry) {
  for (;; sleep_unless_cancelled(kTableChangeDelay, context.is_cancelled)) {
    const LogPosition old_ordered_end = retry.ordered_end;
    try {
      replicate_changes(context, retry);
      return true;
    } catch (const SqlException& exception) {
      if (exception.get_error().message == kCrashMessage) return false;
      if (!is_table_change(exception.get_error()) && retry.ordered_end == old_ordered_end) throw;
    }
  }
}

// Returns false, after it has reported the error, if `function` throws.
bool run_reporting_errors(const WorkerContext& context, absl::FunctionRef<void()> function) {
  SqlError error{sqlstate::kInternalError};
  try {
    function();
    return true;
  } catch (const SqlException& exception) {
    error = exception.get_error();
  } catch (const std::exception& exception) {
    error.message = exception.what();
  }
  // The worker of a changed subscription, or of a former primary, fails before it is cancelled.
  sleep_unless_cancelled(kMinRetryDelay, context.is_cancelled);
  context.report_error(error, &sql::SubscriptionStatus::apply_error_count);
  return false;
}

}  // namespace

void run_worker(const WorkerContext& context, const LocalLogin& administrator_login) {
  const ThreadLabel label(context.format_label());
  RetryPositions retry;
  for (Duration delay{}; !context.is_cancelled;
       delay = std::clamp(2 * delay, kMinRetryDelay, kMaxRetryDelay)) {
    const Clock::time_point start_time = Clock::now();
    const LogPosition old_isolation_end = retry.isolation_end;
    bool is_refused = false;
    run_reporting_errors(context, [&] { is_refused = !replicate_unless_refused(context, retry); });
    retry.ordered_end = {};  // Single statements need more memory, and have not helped.
    // A node that restarts forgets the crash, so the catalog must keep it from the subscription.
    if (is_refused) {
      context.report_error(
          {sqlstate::kInternalError,
           "a primary crashed while running this subscription, which is therefore disabled",
           "Check the log of that node before ALTER SUBSCRIPTION ... ENABLE."},
          &sql::SubscriptionStatus::apply_error_count);
      return alter_subscription(context, administrator_login, "DISABLE");
    }
    if (Clock::now() - start_time > kMaxRetryDelay && retry.isolation_end > old_isolation_end)
      delay = {};
    // Only the second attempt names the transaction that fails.
    if (context.subscription.is_disabled_on_error && delay > Duration::zero())
      return alter_subscription(context, administrator_login, "DISABLE");
    sleep_unless_cancelled(delay, context.is_cancelled);
  }
}

void alter_subscription(const WorkerContext& context, const LocalLogin& administrator_login,
                        const std::string& action) {
  const auto run_statement = [&] {
    LocalSession(administrator_login, context.is_cancelled)
        .run_query(fmt::format("ALTER SUBSCRIPTION {} {}",
                               quote_identifier(context.subscription.name), action));
  };
  while (!context.is_cancelled && !run_reporting_errors(context, run_statement))
    sleep_unless_cancelled(kMaxRetryDelay, context.is_cancelled);
}

}  // namespace holdfast::subscriber

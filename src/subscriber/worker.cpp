#include "subscriber/worker.h"

#include <absl/cleanup/cleanup.h>

#include <thread>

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
  if (position != subscription.initial_position) {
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
void replicate_changes(const WorkerContext& context, LogPosition& isolation_end) {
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

  const bool is_copied = copy_tables(context, read_local_tables(session, context.subscription.id));
  if (!is_copied && context.subscription.is_disabled_on_error) return;
  connect_to_publisher().terminate_sender();
  publisher->start_stream(position);
  StreamFollower follower(context, publisher->get_connection(), session, position, isolation_end);
  const absl::Cleanup note_end = [&] { isolation_end = follower.get_next_isolation_end(); };
  follower.follow_stream(is_copied ? Clock::time_point::max() : Clock::now() + kCopyRetryDelay);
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
  LogPosition isolation_end{};
  for (Duration delay{}; !context.is_cancelled;
       delay = std::clamp(2 * delay, kMinRetryDelay, kMaxRetryDelay)) {
    const Clock::time_point start_time = Clock::now();
    const LogPosition old_isolation_end = isolation_end;
    run_reporting_errors(context, [&] { replicate_changes(context, isolation_end); });
    if (Clock::now() - start_time > kMaxRetryDelay && isolation_end > old_isolation_end) delay = {};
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

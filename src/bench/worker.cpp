#include "bench/worker.h"

#include <fmt/format.h>

#include <deque>
#include <functional>
#include <stdexcept>

#include "bench/answer_checker.h"
#include "bench/arrival_schedule.h"
#include "bench/sharded_connection.h"
#include "io/precise_timer.h"

namespace holdfast::bench {
namespace {

using enum StatementKind;
using postgres::BackendType;
using postgres::TransactionStatus;

// Bounds the time for which an overloaded run works off its backlog after the end.
constexpr Duration kLateStartLimit = std::chrono::seconds(1);

enum class SessionState { kLoggingIn, kPreparing, kIdle, kThinking, kAwaitingAnswer, kLost };

struct Session {
  SessionState state = SessionState::kLoggingIn;
  Transaction transaction;
  TimePoint due_time;
  Answer answer;
  std::optional<FailureKind> failure;  // Of the current statement.
  bool is_in_transaction = false;
  std::int64_t locked_row_count = 0;
  std::optional<ShardedConnection> connection;
};

std::string describe_statement(const Transaction& transaction) {
  const Variables& variables = transaction.variables;
  if (transaction.statement == kLookup)
    return fmt::format("lookup of customer {}", variables.customer_id);
  return fmt::format("{} for service {}, coach {}", get_definition(transaction.statement).name,
                     variables.service_id, variables.coach);
}

// Drives one SessionGroup. Calls `on_finished` once, when its last transaction has ended.
class GroupDriver {
 public:
  GroupDriver(SystemEventLoop& loop, const BenchmarkOptions& options, const SessionGroup& group,
              Target& target, WorkerProgress& progress, Statistics& statistics,
              std::function<void()> on_finished)
      : loop_(loop),
        options_(options),
        group_(group),
        target_(target),
        progress_(progress),
        statistics_(statistics),
        on_finished_(std::move(on_finished)),
        generator_(target.service_count, derive_seed(options.seed, 2 * group.group_index),
                   options.journey_percent),
        encoder_(options.protocol, options.isolation),
        checker_(target.service_count) {
    while (sessions_.size() < std::min(group_.session_count, kMaxConcurrentLogins)) open_session();
    wait_for_start();
  }

 private:
  void finish_load() {
    if (!on_finished_) return;
    if (schedule_)
      statistics_.unstarted_transaction_count += schedule_->count_arrivals_before(end_time_);
    std::exchange(on_finished_, nullptr)();
  }

  void open_session() {
    const std::uint64_t session_index = group_.first_session_index + sessions_.size();
    Session& session = sessions_.emplace_back();
    session.connection.emplace(
        loop_, target_.servers, choose_source_host(options_, session_index), session_index,
        ServerConnection::Handlers{
            .on_message = [this,
                           &session](const auto& message) { handle_message(session, message); },
            .on_failure = [this,
                           &session](const std::string& cause) { handle_loss(session, cause); }});
  }

  void wait_for_start() {
    start_time_ = progress_.start_time;
    if (start_time_ == TimePoint{}) {
      start_poll_timer_.start_after(kStartPollInterval);
      return;
    }
    measurement_time_ = start_time_ + options_.warmup;
    end_time_ = measurement_time_ + options_.duration;
    if (options_.statements_per_second) {
      const double share =
          static_cast<double>(group_.session_count) / static_cast<double>(options_.session_count);
      schedule_.emplace(start_time_,
                        share * static_cast<double>(*options_.statements_per_second) /
                            (kStatementsPerTransaction +
                             kStatementsPerJourneyPercent *
                                 static_cast<double>(options_.journey_percent.value_or(0))),
                        derive_seed(options_.seed, 2 * group_.group_index + 1));
    }
    timeout_timer_.start_at(end_time_ + 3 * options_.think_time + options_.timeout);
    send_timer_.start_by(start_time_);
  }

  void handle_message(Session& session, const postgres::BackendMessage& message) {
    if (session.state == SessionState::kLoggingIn || session.state == SessionState::kPreparing) {
      continue_setup(session, message);
    } else if (session.state != SessionState::kAwaitingAnswer) {
      throw_sql_error(sqlstate::kProtocolViolation, fmt::format("message '{}' answers no request",
                                                                static_cast<char>(message.type)));
    } else if (message.type == BackendType::kDataRow) {
      checker_.check_row(session.transaction, message.body, session.answer);
    } else if (message.type == BackendType::kCommandComplete) {
      AnswerChecker::check_tag(session.transaction, message.body, session.answer);
    } else if (message.type == BackendType::kErrorResponse) {
      const postgres::ErrorFields error = postgres::decode_error(message.body);
      record_failure(session, classify_error(error.sqlstate), describe_error(error));
    } else if (message.type == BackendType::kReadyForQuery) {
      finish_statement(session, postgres::decode_ready_for_query(message.body));
    }
  }

  void continue_setup(Session& session, const postgres::BackendMessage& message) {
    if (message.type == BackendType::kErrorResponse) {
      throw std::runtime_error("cannot prepare the statements: " +
                               describe_error(postgres::decode_error(message.body)));
    }
    if (message.type != BackendType::kReadyForQuery) return;
    if (session.state == SessionState::kLoggingIn) {
      session.state = SessionState::kPreparing;
      session.connection->send_preparation(encoder_);
      return;
    }
    session.state = SessionState::kIdle;
    idle_sessions_.push_back(&session);
    ++progress_.ready_session_count;
    if (sessions_.size() < group_.session_count) open_session();
  }

  void handle_loss(Session& session, const std::string& cause) {
    if (start_time_ == TimePoint{})
      throw std::runtime_error("a session failed before the start: " + cause);
    const TimePoint now = loop_.get_time();
    session.failure = FailureKind::kError;
    statistics_.add_failures(FailureKind::kError, {1, "lost a session: " + cause});
    ++progress_.failure_count;
    if (session.state == SessionState::kAwaitingAnswer) record_answer(session, now);
    if (session.state != SessionState::kIdle) end_transaction(session);
    session.state = SessionState::kLost;
    ++lost_session_count_;
    send_due_statements(now);
  }

  void finish_statement(Session& session, TransactionStatus status) {
    const TimePoint now = loop_.get_time();
    Transaction& transaction = session.transaction;
    const StatementKind kind = transaction.statement;
    if (!session.failure) checker_.finish_answer(transaction, status, session.answer);
    if (!session.answer.defect.empty())
      record_failure(session, FailureKind::kWrongAnswer, session.answer.defect);
    record_answer(session, now);

    if (status == TransactionStatus::kIdle || kind == kRollback) {
      end_transaction(session);
      session.state = SessionState::kIdle;
      idle_sessions_.push_back(&session);
    } else if (session.failure) {
      transaction.statement = kRollback;
      send_statement(session, now, now);
    } else {
      continue_booking(session, now);
    }
    send_due_statements(now);
  }

  void continue_booking(Session& session, TimePoint now) {
    Transaction& transaction = session.transaction;
    const StatementKind kind = transaction.statement;
    if (kind == kBegin) {
      session.is_in_transaction = true;
      ++progress_.open_transaction_count;
    } else if (kind >= kFetchFirst && kind <= kFetchRest) {
      session.locked_row_count += session.answer.row_count;
      progress_.locked_row_count += session.answer.row_count;
    } else if (kind == kInsertBooking) {
      transaction.variables.booking_id = session.answer.booking_id;
    }
    advance_booking(transaction);
    // Once no arrival can start any more, think times would only prolong the lock queues.
    if (get_definition(kind).is_followed_by_think_time && options_.think_time > Duration::zero() &&
        now < end_time_ + kLateStartLimit) {
      session.state = SessionState::kThinking;
      session.due_time = now + options_.think_time;
      thinking_sessions_.push_back(&session);
    } else {
      send_statement(session, now, now);
    }
  }

  void advance_booking(Transaction& transaction) const {
    StatementKind& kind = transaction.statement;
    if (kind == kClose) {
      std::swap(transaction.variables, *transaction.other_booking);
      transaction.is_second_booking = true;
      kind = kSelectService;
    } else if (kind != kInsertTicket) {
      kind = static_cast<StatementKind>(static_cast<int>(kind) + 1);
    } else if (transaction.other_booking && !transaction.is_second_booking) {
      kind = kClose;
    } else if (options_.booking_end == BookingEnd::kRollback) {
      kind = kRollback;
    } else {
      kind = transaction.other_booking ? kJourneyCommit : kCommit;
    }
  }

  void end_transaction(Session& session) {
    --busy_session_count_;
    if (std::exchange(session.is_in_transaction, false)) --progress_.open_transaction_count;
    progress_.locked_row_count -= std::exchange(session.locked_row_count, 0);
  }

  // Sends what is due at `now`, and sets the timer or finishes the load.
  void send_due_statements(TimePoint now) {
    if (now < start_time_) return;
    while (!thinking_sessions_.empty() && thinking_sessions_.front()->due_time <= now) {
      Session& session = take_front(thinking_sessions_);
      if (session.state != SessionState::kLost) send_statement(session, session.due_time, now);
    }
    if (!thinking_sessions_.empty()) send_timer_.start_by(thinking_sessions_.front()->due_time);

    // An arrival that finds no idle session stays in the schedule and keeps its due time.
    while (!idle_sessions_.empty()) {
      const TimePoint due_time = schedule_ ? schedule_->get_next_time() : now;
      if (due_time >= end_time_ || now >= end_time_ + kLateStartLimit) break;
      if (due_time > now) {
        send_timer_.start_by(due_time);
        break;
      }
      Session& session = take_front(idle_sessions_);
      if (session.state == SessionState::kLost) continue;
      if (schedule_) schedule_->advance_to_next_arrival();
      ++busy_session_count_;
      session.transaction = generator_.generate_transaction();
      send_statement(session, due_time, now);
    }

    if (busy_session_count_ > 0) return;
    if (now >= end_time_ || lost_session_count_ == group_.session_count) {
      finish_load();
    } else {
      send_timer_.start_by(end_time_);
    }
  }

  void send_statement(Session& session, TimePoint due_time, TimePoint now) {
    session.state = SessionState::kAwaitingAnswer;
    session.due_time = due_time;
    session.failure.reset();
    session.answer = checker_.start_answer(session.transaction);
    session.connection->send_statement(session.transaction, encoder_);
    if (is_measured(due_time)) statistics_.send_delays.add_sample(now - due_time);
  }

  void record_failure(Session& session, FailureKind kind, std::string_view cause) {
    session.failure = kind;
    statistics_.add_failures(
        kind, {1, fmt::format("{}: {}", describe_statement(session.transaction), cause)});
    ++progress_.failure_count;
  }

  void record_answer(const Session& session, TimePoint now) {
    const StatementKind kind = session.transaction.statement;
    const Duration latency = now - session.due_time;
    TimelineEntry& entry = statistics_.get_timeline_entry(now - start_time_);
    if (kind != kFetchFirst) statistics_.add_timeline_latency(now - start_time_, latency);
    if (is_measured(session.due_time)) {
      statistics_.latencies[static_cast<std::size_t>(kind)].add_sample(latency);
      if (kind != kFetchFirst && latency > statistics_.longest_stall.latency) {
        statistics_.longest_stall = {latency, session.due_time - start_time_, kind};
      }
    }
    if (session.failure) {
      ++entry.failure_count;
      return;
    }
    ++entry.statement_count;
    ++progress_.statement_count;
    if (is_measured(now)) ++statistics_.statement_count;
    if (kind == kCommit || kind == kJourneyCommit) {
      ++entry.commit_count;
      ++statistics_.commit_count;
      if (options_.result_path.empty()) return;
      for (const Variables& booking : list_committed_bookings(session.transaction))
        statistics_.acknowledged_bookings.push_back({booking.booking_id, booking.customer_id});
    }
  }

  void abandon_transactions() {
    for (Session& session : sessions_) {
      if (session.state != SessionState::kAwaitingAnswer &&
          session.state != SessionState::kThinking)
        continue;
      record_failure(session, FailureKind::kError, "unfinished when --timeout expired");
      if (session.state == SessionState::kAwaitingAnswer) record_answer(session, loop_.get_time());
      session.state = SessionState::kLost;
      session.connection.reset();
    }
    finish_load();
  }

  [[nodiscard]] bool is_measured(TimePoint time) const {
    return time >= measurement_time_ && time < end_time_;
  }

  static Session& take_front(std::deque<Session*>& sessions) {
    Session& session = *sessions.front();
    sessions.pop_front();
    return session;
  }

  SystemEventLoop& loop_;
  const BenchmarkOptions& options_;
  SessionGroup group_;
  Target& target_;
  WorkerProgress& progress_;
  Statistics& statistics_;
  std::function<void()> on_finished_;  // Empty after the call.
  TransactionGenerator generator_;
  RequestEncoder encoder_;
  AnswerChecker checker_;

  TimePoint start_time_;  // Zero until the parent has set it.
  TimePoint measurement_time_;
  TimePoint end_time_;
  std::optional<ArrivalSchedule> schedule_;  // Absent at saturation.

  Timer start_poll_timer_{loop_, [this] { wait_for_start(); }};
  Timer timeout_timer_{loop_, [this] { abandon_transactions(); }};
  PreciseTimer send_timer_{loop_, [this] { send_due_statements(loop_.get_time()); }};

  std::deque<Session> sessions_;
  // Both may hold lost sessions. FIFO order spreads the load over all sessions, and is also the
  // order of due times, because the think time is constant.
  std::deque<Session*> idle_sessions_;
  std::deque<Session*> thinking_sessions_;
  std::size_t busy_session_count_ = 0;
  std::size_t lost_session_count_ = 0;
};

}  // namespace

std::vector<Statistics> run_worker(const BenchmarkOptions& options,
                                   std::span<const SessionGroup> groups,
                                   std::deque<Target>& targets, WorkerProgress& progress) {
  std::vector<Statistics> statistics(targets.size());
  SystemEventLoop loop(options.polling_mode);
  std::size_t running_count = groups.size();
  std::deque<GroupDriver> drivers;
  for (const SessionGroup& group : groups) {
    drivers.emplace_back(loop, options, group, targets[group.database_index], progress,
                         statistics[group.database_index], [&] {
                           if (--running_count == 0) loop.request_stop();
                         });
  }
  loop.run_until_stopped();
  return statistics;
}

}  // namespace holdfast::bench

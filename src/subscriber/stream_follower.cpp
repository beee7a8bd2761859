#include "subscriber/stream_follower.h"

#include "logical/stream_messages.h"
#include "sql/types/pg_lsn.h"
#include "sql/types/value_errors.h"
#include "subscriber/quoting.h"

namespace holdfast::subscriber {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kBatchSize = std::size_t{64} << 10;
constexpr Duration kIdleTimeout = 50ms;
// The position moves without a change while the publisher writes other tables.
constexpr Duration kEmptyCommitInterval = 200ms;
constexpr Duration kStatusInterval = 1s;
constexpr Duration kPingSilence = 10s;
constexpr Duration kMaxSilence = 60s;
constexpr Duration kMaxDefinitionAge = 1s;

// Returns whether `error` is that of a lost connection, a refused commit, a deadlock or a shutdown.
bool is_transient(const SqlError& error) {
  const std::string_view code = error.sqlstate.code;
  return code.starts_with("08") || code.starts_with("40") || code.starts_with("57");
}

// Besides its order, a statement for several changes needs the privilege to name their types.
bool may_result_from_batch(const SqlError& error) {
  const std::string_view code = error.sqlstate.code;
  return !is_transient(error) && !is_table_change(error) && !code.starts_with("53");
}

WallTime get_wall_time() {
  return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
}

}  // namespace

StreamFollower::StreamFollower(const WorkerContext& context, PublisherConnection& connection,
                               LocalSession& session, LogPosition position, RetryPositions retry)
    : context_(context),
      connection_(connection),
      session_(session),
      applier_({position, context.subscription.skipped_position,
                context.format_advance(context.subscription.id, "$1", "$2"),
                std::bind_front(&StreamFollower::read_table, this), retry.ordered_end}),
      retry_(retry),
      requested_position_(position),
      committed_position_(position) {}

void StreamFollower::follow_stream(Clock::time_point end_time) try {
  for (bool is_finished = false; !is_finished;) {
    const bool has_work = applier_.get_request_size() > 0 || session_.has_request();
    is_calling_publisher_ = true;
    const auto body = connection_.read_copy_data(has_work ? Duration::zero() : kIdleTimeout);
    is_calling_publisher_ = false;
    const Clock::time_point now = Clock::now();
    if (body) {
      receipt_time_ = now;
      handle_message(*body);
    } else if (session_.has_request()) {
      finish_request();
      continue;
    } else if (!connection_.is_copying() || now - receipt_time_ > kMaxSilence) {
      throw_sql_error(sqlstate::kConnectionFailure, "the publisher has stopped streaming");
    }

    const bool is_between_transactions = !applier_.find_remote_transaction();
    is_finished = is_between_transactions && now >= end_time;
    if (is_finished || (is_between_transactions && is_commit_due(!body, now))) {
      commit_changes();
    } else if (applier_.get_request_size() >= (body ? 2 * kBatchSize : 1)) {
      send_request();
    }
    if (now - status_time_ >= kStatusInterval) send_status();
  }
  finish_request();
} catch (SqlException& exception) {
  if (const LogPosition position = applier_.get_reordered_position();
      !is_calling_publisher_ && position != LogPosition{} && committed_position_ <= position &&
      may_result_from_batch(exception.get_error())) {
    retry_.ordered_end = get_successor(position);
    throw;
  }
  // The position invites a SKIP, which discards the transaction.
  if (!is_calling_publisher_ && !is_transient(exception.get_error()) &&
      committed_position_ <= last_commit_position_ &&
      last_commit_position_ < retry_.isolation_end) {
    exception.get_error().context =
        "applying the transaction that finished at " + sql::format_lsn(last_commit_position_);
  }
  throw;
}

void StreamFollower::handle_message(std::string_view body) {
  const auto message = logical::decode_sender_message(body);
  if (const auto* keepalive = std::get_if<logical::Keepalive>(&message)) {
    message_send_time_ = keepalive->send_time;
    applier_.apply_keepalive(keepalive->position);
    if (keepalive->requests_reply) send_status();
    return;
  }
  const auto& data = std::get<logical::LogData>(message);
  message_send_time_ = data.send_time;
  applier_.apply_message(pgoutput::decode_message(data.payload));
  last_commit_position_ = applier_.find_remote_transaction().value_or(last_commit_position_);
}

bool StreamFollower::is_commit_due(bool is_idle, Clock::time_point now) const {
  if (!applier_.has_local_transaction())
    return applier_.get_end_position() > requested_position_ &&
           now - commit_time_ >= kEmptyCommitInterval;
  return is_idle || has_sent_changes_ || applier_.has_deferred_triggers() ||
         applier_.get_request_size() >= kBatchSize || last_commit_position_ < retry_.isolation_end;
}

void StreamFollower::commit_changes() {
  applier_.append_commit();
  send_request();
  has_sent_changes_ = false;
  requested_position_ = applier_.get_end_position();
  commit_time_ = Clock::now();
  if (last_commit_position_ < retry_.isolation_end) finish_request();
}

void StreamFollower::send_request() {
  for (std::string& request : applier_.take_requests()) {
    finish_request();
    session_.send_request(std::move(request));
  }
  has_sent_changes_ = true;
}

void StreamFollower::finish_request() {
  if (!session_.has_request()) return;
  session_.wait_for_reply([this] {
    receipt_time_ = Clock::now();  // The publisher cannot send while its input is not read.
    if (receipt_time_ - status_time_ >= kStatusInterval) send_status();
  });
  if (std::exchange(committed_position_, requested_position_) != requested_position_) send_status();
}

void StreamFollower::send_status() {
  status_time_ = Clock::now();
  const auto silence = std::chrono::duration_cast<Duration>(status_time_ - receipt_time_);
  const WallTime now = get_wall_time();
  std::string body;
  logical::append_status_update(body, {applier_.get_end_position(), committed_position_,
                                       committed_position_, now, silence >= kPingSilence});
  is_calling_publisher_ = true;
  connection_.send_copy_data(body);
  is_calling_publisher_ = false;
  auto status = context_.status->synchronize();
  status->received_position = applier_.get_end_position();
  status->confirmed_position = committed_position_;
  status->message_send_time = message_send_time_;
  status->message_receipt_time = now - silence;
  status->confirmation_time = now;
}

LocalTable StreamFollower::read_table(const sql::QualifiedName& name) {
  if (!tables_.contains(name) || Clock::now() - tables_time_ > kMaxDefinitionAge) {
    finish_request();
    tables_ = read_local_tables(session_, context_.subscription.id);
    tables_time_ = Clock::now();
  }
  // A second call for one table follows DDL on the publisher, and so probably here too.
  if (auto table = tables_.extract(name)) return std::move(table.mapped());
  sql::throw_formatted_error(sqlstate::kObjectNotInPrerequisiteState,
                             "the replicated table {} does not exist", quote_name(name));
}

}  // namespace holdfast::subscriber

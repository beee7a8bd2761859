#include "distributed/branch_session.h"

#include <fmt/core.h>

#include <utility>

namespace holdfast {
namespace {

// A sponsor may end, or its pair may have no primary, while it is being checked.
constexpr std::uint8_t kMaxSponsorCount = 8;
constexpr Duration kUnknownPairTimeout = std::chrono::seconds(30);

std::string make_unknown_pair_error(PairIndex pair) {
  std::string payload;
  postgres::append_error(
      payload,
      {.sqlstate = sqlstate::kSessionLost,
       .message =
           fmt::format("the gateway does not know pair {} of the database", to_integer(pair) + 1),
       .hint = "Check that the gateway can read the fleet directory."},
      postgres::Severity::kFatal);
  return payload;
}

bool starts_with_error(std::string_view payload, SqlState state) {
  const postgres::BackendMessage message = postgres::take_backend_message(payload);
  return message.type == postgres::BackendType::kErrorResponse &&
         postgres::decode_error(message.body).sqlstate == state.code;
}

}  // namespace

std::string make_unsent_request_payload(std::string_view end_payload) {
  while (!end_payload.empty()) {
    const std::string_view rest = end_payload;
    const postgres::BackendMessage message = postgres::take_backend_message(end_payload);
    if (!end_payload.empty() || message.type != postgres::BackendType::kErrorResponse) continue;
    if (postgres::decode_error(message.body).sqlstate !=
        sqlstate::kTransactionResolutionUnknown.code)
      return std::string(rest);
  }
  std::string payload;
  postgres::append_error(payload,
                         {.sqlstate = sqlstate::kSessionLost,
                          .message = "the session was lost on one pair of the database",
                          .detail = "Its open transaction, if any, was rolled back.",
                          .hint = "Connect again, and retry the transaction."},
                         postgres::Severity::kFatal);
  return payload;
}

void BranchSession::set_client(PairClient& client) {
  session_.emplace(client, static_cast<SessionObserver&>(*this));
  end_timer_.reset();
  if (!queue_.empty()) send_first_request();
}

void BranchSession::resume_session(const SessionHandle& handle,
                                   const postgres::BackendKeyData& key) {
  session_->resume_session(handle);
  session_->set_key(key);
  login_.open_sessions.push_back(*this);
}

void BranchSession::send_request(const ProfilePointer& profile, std::string_view context,
                                 std::string_view messages, ReplyUse use) {
  const bool is_cancelled = std::exchange(is_next_request_cancelled_, false);
  if (context.empty() && use == ReplyUse::kReported && is_open() && queue_.empty()) {
    if (is_cancelled) session_->cancel_next_request();
    return session_->send_request(messages);
  }
  queue_.push_back({profile, std::string(context), std::string(messages), use, is_cancelled});
  if (queue_.size() == 1) send_first_request();
}

void BranchSession::send_first_request() {
  if (has_ended()) {
    end_timer_ = std::make_unique<Timer>(loop_, [this] { report_end(end_payload_); });
    return end_timer_->start_soon();
  }
  if (!is_open()) return open_session();
  const QueuedRequest& request = queue_.front();
  std::string payload;
  if (!request.context.empty()) {
    AttachInput attach{.context = request.context};
    if (std::exchange(profile_, request.profile) != request.profile)
      attach.profile = profile_->bytes;
    payload.reserve(attach.profile.size() + attach.context.size() + request.messages.size() + 16);
    append_routing_input(payload, attach);
  }
  if (request.is_cancelled) session_->cancel_next_request();
  try {
    session_->send_request(payload += request.messages);
  } catch (const SqlException& exception) {
    abandon_session(exception.get_error());
  }
}

void BranchSession::open_session() {
  is_replaceable_ = false;
  profile_ = nullptr;
  unlink();
  login_.opening_sessions.push_back(*this);
  if (!session_) {
    end_timer_ =
        std::make_unique<Timer>(loop_, [this] { report_end(make_unknown_pair_error(pair_)); });
    return end_timer_->start_after(kUnknownPairTimeout);
  }
  StartupParameters parameters{{kTicketParameter, login_.credentials.ticket}};
  if (BranchLogin::SessionList& sponsors = login_.open_sessions; !sponsors.empty()) {
    sponsors.splice(sponsors.end(), sponsors, sponsors.begin());
    parameters[kSponsorParameter] =
        format_sponsor({sponsors.back().pair_, sponsors.back().session_->get_handle().token});
  }
  session_->open_with_proof(login_.credentials.user, {}, std::move(parameters));
}

void BranchSession::abandon_session(const SqlError& error) {
  unlink();
  if (session_) session_->close_session();
  postgres::append_error(end_payload_, error, postgres::Severity::kFatal);
  send_first_request();
}

void BranchSession::cancel_request() {
  if (!queue_.empty() && queue_.back().use == ReplyUse::kReported)
    queue_.back().is_cancelled = true;
  if (session_ && (queue_.empty() || queue_.front().is_cancelled)) session_->cancel_request();
}

void BranchSession::handle_open_reply(const OpenReply& reply) {
  if (!reply.token) {
    const bool should_retry = starts_with_error(reply.payload, sqlstate::kInvalidPassword) &&
                              !login_.open_sessions.empty() &&
                              ++refused_sponsor_count_ < kMaxSponsorCount;
    return should_retry ? open_session() : report_end(reply.payload);
  }
  refused_sponsor_count_ = 0;
  unlink();
  login_.open_sessions.push_back(*this);
  send_first_request();
  observer_->handle_branch_change();
}

void BranchSession::handle_reply(ReplyStatus status, std::string_view payload) {
  if (status == ReplyStatus::kSessionEnded || status == ReplyStatus::kRejected) {
    const bool answers_notification = !queue_.empty() && queue_.front().use != ReplyUse::kReported;
    std::string end_payload =
        answers_notification ? make_unsent_request_payload(payload) : std::string(payload);
    session_->close_session();
    // The request of a lost session has had no lasting effect, or is a repeatable notification.
    if (is_replaceable_ && !queue_.empty() &&
        starts_with_error(end_payload, sqlstate::kSessionLost)) {
      send_first_request();
      return observer_->handle_branch_change();
    }
    return report_end(std::move(end_payload));
  }
  is_replaceable_ = is_request_sampled_ = false;
  ReplyUse use = ReplyUse::kReported;
  if (!queue_.empty()) {
    use = queue_.front().use;
    queue_.erase(queue_.begin());
    if (!queue_.empty()) send_first_request();
  }
  if (use == ReplyUse::kDropped) return observer_->handle_branch_change();
  observer_->handle_branch_reply(*this, status, payload);
}

// The observer may destroy this session, so it gets a copy of the payload.
void BranchSession::report_end(std::string payload) {  // NOLINT(*-unnecessary-value-param)
  unlink();
  end_payload_ = make_unsent_request_payload(payload);
  queue_.clear();
  observer_->handle_branch_reply(*this, ReplyStatus::kSessionEnded, payload);
}

}  // namespace holdfast

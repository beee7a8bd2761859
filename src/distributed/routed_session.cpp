#include "distributed/routed_session.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <utility>

#include "common/check.h"
#include "common/overloaded.h"
#include "protocol/cancel_marker.h"

namespace holdfast {
namespace {

using ReplyUse = BranchSession::ReplyUse;

// A driver may send BEGIN and a SET in the request of the first statement.
constexpr int kMaxInspectedMessageCount = 12;
// Added to an IdleTimeout, so that the pair normally ends its session first.
constexpr Duration kIdleTimeoutMargin = std::chrono::seconds(1);
// A pair postpones its own deadline by up to both margins together after a takeover.
constexpr Duration kTakeoverMargin = std::chrono::seconds(2);
constexpr auto kWriteCommands =
    std::to_array<std::string_view>({"BEGIN", "INSERT", "UPDATE", "DELETE", "MERGE"});

bool is_call_with_mode(const Directive& directive, std::initializer_list<CallMode> modes) {
  const auto* call = std::get_if<BranchCall>(&directive);
  return call != nullptr && std::ranges::count(modes, call->mode) > 0;
}

// Returns whether `output` tells the application anything that a statement has read. The row count
// of a write does not count while its transaction is open, because the commit is checked.
bool has_statement_result(std::string_view output) {
  using enum postgres::BackendType;
  bool has_row_count = false;
  while (!output.empty()) {
    const auto [type, body] = postgres::take_backend_message(output);
    const auto is_tag_of = [&](std::string_view command) { return body.starts_with(command); };
    if (type == kDataRow || type == kCopyData ||
        (type == kReadyForQuery && has_row_count && body == "I") ||
        (type == kCommandComplete && std::ranges::none_of(kWriteCommands, is_tag_of)))
      return true;
    has_row_count |= type == kCommandComplete;
  }
  return false;
}

bool reports_committed_writes(const Directive& directive) {
  return std::holds_alternative<CommittedWrites>(directive);
}

std::string make_removed_pair_error(PairIndex pair) {
  std::string payload;
  postgres::append_error(
      payload,
      {.sqlstate = sqlstate::kTransactionResolutionUnknown,
       .message = fmt::format("pair {} has left the database before it acknowledged the commit",
                              to_integer(pair) + 1),
       .detail = "If the pair was abandoned, the transaction's changes on it are lost.",
       .hint = "Connect again, and check whether the transaction has committed."},
      postgres::Severity::kFatal);
  return payload;
}

// Returns the fatal error for a connection whose FinishWork has got 08007 in `output`.
std::optional<std::string> find_decision_refusal(std::string_view output) {
  while (!output.empty()) {
    const auto [type, body] = postgres::take_backend_message(output);
    if (type != postgres::BackendType::kErrorResponse) continue;
    const postgres::ErrorFields fields = postgres::decode_error(body);
    if (fields.sqlstate != sqlstate::kTransactionResolutionUnknown.code) continue;
    std::string payload;
    postgres::append_error(payload,
                           {.sqlstate = sqlstate::kTransactionResolutionUnknown,
                            .message = std::string(fields.message),
                            .detail = std::string(fields.detail),
                            .hint = std::string(fields.hint)},
                           postgres::Severity::kFatal);
    return payload;
  }
  return std::nullopt;
}

}  // namespace

RoutedSession::RoutedSession(DatabaseClient& database, SessionObserver& observer,
                             const FirstSession& first)
    : database_(database), observer_(observer) {
  std::vector<Directive> directives;
  std::string buffer;
  split_directives(first.login_payload, directives, buffer);
  login_ = &database.intern_login(
      {first.user, std::string(std::get<LoginTicket>(directives.at(0)).ticket)});
  active_ = branches_.emplace_back(database.create_session(first.pair, *login_)).get();
  active_->resume_session(first.handle, first.key);
  active_->set_observer(*this);
  for (Directive& directive : directives) apply_directive(directive);
}

RoutedSession::~RoutedSession() {
  close_session();
  if (is_destroyed_ != nullptr) *is_destroyed_ = true;
}

void RoutedSession::close_session() {
  release_sponsor();
  for (const auto& branch : branches_) branch->drop_last_reply();
  for (auto& branch : std::exchange(branches_, {})) database_.close_session(std::move(branch));
  active_ = nullptr;
  has_request_ = false;
  call_.reset();
  if (idle_timer_) idle_timer_->cancel();
}

void RoutedSession::detach_session() {
  if (sponsor_) std::exchange(sponsor_, nullptr)->detach_session();
  for (const auto& branch : std::exchange(branches_, {})) branch->detach_session();
  close_session();
}

void RoutedSession::send_request(std::string_view payload) {
  record_change();
  HOLDFAST_CHECK(is_open() && !has_request_);
  has_request_ = true;
  is_cancelled_ = std::exchange(is_next_request_cancelled_, false);
  request_size_ = payload.size();
  request_number_ = get_successor(request_number_);
  if (std::exchange(idle_timeout_, {}) != Duration::zero()) idle_timer_.reset();
  // A session that ended during the previous request reports that now.
  if (const auto ended = std::ranges::find_if(branches_, &BranchSession::has_ended);
      ended != branches_.end()) {
    active_ = ended->get();
    is_movable_ = false;
  }
  const PairIndex pair =
      std::exchange(is_movable_, false) ? choose_pair(payload) : active_->get_pair();
  const bool is_moving = pair != active_->get_pair();
  if (is_moving) replace_active_branch(pair);
  if (is_cancelled_) active_->cancel_next_request();
  is_moving ? active_->send_request(profile_, context_, payload) : active_->send_request(payload);
}

PairIndex RoutedSession::choose_pair(std::string_view payload) {
  const std::optional<PairIndex> owner = find_key_owner(payload);
  const PairIndex pair = owner.value_or(active_->get_pair());
  return database_.is_pair_active(pair) && (owner || database_.is_pair_serving(pair))
             ? pair
             : database_.choose_pair();
}

void RoutedSession::replace_active_branch(PairIndex pair) {
  release_sponsor();
  sponsor_ = remove_branch(active_->get_pair());
  active_ = &get_branch(pair);
  if (active_->is_open() || !database_.is_pair_active(sponsor_->get_pair())) release_sponsor();
}

void RoutedSession::release_sponsor() {
  if (sponsor_) database_.release_session(std::move(sponsor_));
}

bool RoutedSession::uses_client(const PairClient& client) const {
  return database_.has_active_pair(client) ||
         std::ranges::any_of(branches_, [&](const auto& branch) {
           return database_.find_client(branch->get_pair()) == &client;
         });
}

void RoutedSession::handle_pair_removal(BranchSession& branch) {
  if (&branch == sponsor_.get()) {
    release_sponsor();
    return handle_branch_change();
  }
  if (&branch != active_ || !is_movable_ || has_request_) return;
  replace_active_branch(database_.choose_pair());
  active_->send_request(profile_, context_, {}, ReplyUse::kDropped);
  handle_branch_change();
}

// The pair checks the key again, so a wrong result costs only a redirect.
std::optional<PairIndex> RoutedSession::find_key_owner(std::string_view payload) const try {
  thread_local postgres::Bind bind;
  if (profile_->key_parameters.empty()) return std::nullopt;
  for (int count = 0; count < kMaxInspectedMessageCount && !payload.empty(); ++count) {
    const postgres::FrontendMessage message = postgres::take_frontend_message(payload);
    if (message.type != postgres::FrontendType::kBind) continue;
    postgres::decode_bind(message.body, bind);
    const auto entry = profile_->key_parameters.find(bind.statement_name);
    if (entry == profile_->key_parameters.end()) continue;
    const auto [index, kind] = entry->second;
    if (index >= bind.parameters.size() || !bind.parameters[index]) break;
    const std::optional<ShardNumber> shard = hash_parameter(
        kind, *bind.parameters[index], postgres::get_format(bind.parameter_formats, index));
    if (!shard) break;
    return database_.predict_owner(*shard);
  }
  return std::nullopt;
} catch (const SqlException&) {
  return std::nullopt;  // The pair reports a malformed message.
}

void RoutedSession::fetch_partial_reply() {
  record_change();
  HOLDFAST_CHECK(is_open() && !has_request_);
  has_request_ = true;
  request_size_ = 0;
  continue_request();
}

void RoutedSession::continue_request() {
  if (call_) {
    if (!call_->unanswered_pairs.empty()) return;
    std::string payload;
    ResultsInput input;
    for (const auto& [pair, output] : call_->outputs) input.results.push_back({pair, output});
    append_routing_input(payload, std::move(input));
    call_.reset();
    active_->send_request(payload);
  } else if (const auto redirect = std::exchange(redirect_, nullptr)) {
    if (redirect->keeps_session) {
      active_ = &get_branch(redirect->pair);
    } else {
      replace_active_branch(redirect->pair);
    }
    active_->send_request(profile_, redirect->context, redirect->messages);
  } else {
    active_->send_request({});
  }
  if (is_cancelled_) active_->cancel_request();
}

void RoutedSession::cancel_request() {
  record_change();
  if (!is_open()) return;
  is_cancelled_ = true;
  if (!call_) return active_->cancel_request();
  if (call_->holds_reply()) return;
  for (const PairIndex pair : call_->unanswered_pairs) get_branch(pair).cancel_request();
}

void RoutedSession::handle_branch_change() {
  if (sponsor_ && active_->is_open()) release_sponsor();
  record_change();
  observer_.handle_session_change();
}

void RoutedSession::handle_branch_reply(BranchSession& branch, ReplyStatus status,
                                        std::string_view payload) {
  if (&branch == sponsor_.get()) return;  // It has ended.
  run_observed_change([&] { dispatch_branch_reply(branch, status, payload); });
}

void RoutedSession::run_observed_change(absl::FunctionRef<void()> change) {
  bool is_destroyed = false;
  is_destroyed_ = &is_destroyed;
  record_change();
  change();
  if (is_destroyed) return;
  is_destroyed_ = nullptr;
  if (change_ != Change::kNone) observer_.handle_session_change();
}

void RoutedSession::dispatch_branch_reply(BranchSession& branch, ReplyStatus status,
                                          std::string_view payload) {
  if (call_ && std::ranges::count(call_->unanswered_pairs, branch.get_pair()) > 0) {
    handle_call_reply(branch, status, payload);
  } else if (status != ReplyStatus::kSessionEnded) {
    if (is_cancelled_ && ends_cancel(payload)) is_cancelled_ = false;
    handle_active_reply(status, payload);
  } else if (!call_ && !redirect_ && (&branch == active_ || !has_request_)) {
    // Otherwise the request may still commit. The session reports its end again at its next use.
    report_end(&branch == active_ ? std::string(payload) : make_unsent_request_payload(payload));
  }
}

void RoutedSession::handle_active_reply(ReplyStatus status, std::string_view payload) {
  thread_local std::vector<Directive> directives;
  directives.clear();
  std::string buffer;
  const std::string_view output = split_directives(payload, directives, buffer);
  // A drain waits for every writer, so only an abandoned pair commits writes after its removal.
  if (database_.is_pair_removed(active_->get_pair()) &&
      std::ranges::any_of(directives, reports_committed_writes))
    return report_end(make_removed_pair_error(active_->get_pair()));
  const std::string later_directives = postpone_directives(directives, output);
  for (Directive& directive : directives) apply_directive(directive);
  if (redirect_) status = ReplyStatus::kPartial;
  if (call_ && call_->holds_reply()) {
    call_->held_status = status;
    call_->held_output = output;
    call_->held_output += later_directives;
    return;
  }
  deliver_reply(status, output);
}

// One call is awaited at a time. The check follows a rollback, which must not wait for the first
// pair, and precedes work that the results need not wait for. A commit has had that pair's vote.
std::string RoutedSession::postpone_directives(std::vector<Directive>& directives,
                                               std::string_view output) {
  using enum CallMode;
  const auto has_call = [&](std::initializer_list<CallMode> modes) {
    return std::ranges::any_of(
        directives, [&](const Directive& entry) { return is_call_with_mode(entry, modes); });
  };
  std::string postponed;
  const auto remove_calls = [&](std::initializer_list<CallMode> modes, std::string* target) {
    std::erase_if(directives, [&](const Directive& entry) {
      if (!is_call_with_mode(entry, modes)) return false;
      if (target != nullptr) append_directive(*target, entry);
      return true;
    });
  };
  if (!has_call({kCheckBeforeReply})) return postponed;
  if (!has_statement_result(output) || has_call({kNotificationBeforeReply, kDecisionBeforeReply})) {
    remove_calls({kCheckBeforeReply}, nullptr);
  } else if (has_call({kReleaseBeforeReply})) {
    remove_calls({kCheckBeforeReply}, &postponed);
  } else {
    remove_calls({kAwaited, kVote}, &postponed);
  }
  return postponed;
}

void RoutedSession::deliver_reply(ReplyStatus status, std::string_view output) {
  if (status == ReplyStatus::kPartial && output.empty()) return continue_request();
  has_request_ = false;
  start_idle_timer();
  observer_.handle_reply(status, output);
}

void RoutedSession::start_idle_timer() {
  if (idle_timeout_ == Duration::zero()) return;
  const auto get_primary_status = [this] {
    const PairClient* client =
        active_ != nullptr ? database_.find_client(active_->get_pair()) : nullptr;
    return client != nullptr ? client->get_primary_status() : NodeStatus{};
  };
  EventLoop& loop = database_.get_loop();
  const TimePoint deadline = loop.get_time() + idle_timeout_ + kIdleTimeoutMargin;
  const NodeStatus first_status = get_primary_status();
  idle_timer_ = std::make_unique<Timer>(loop, [=, this, &loop] {
    if (get_primary_status() != first_status && loop.get_time() < deadline + kTakeoverMargin)
      return idle_timer_->start_at(deadline + kTakeoverMargin);
    std::string payload;
    postgres::append_error(payload,
                           {sqlstate::kIdleInTransactionSessionTimeout,
                            "terminating connection due to idle-in-transaction timeout"},
                           postgres::Severity::kFatal);
    run_observed_change([&] { report_end(payload); });
  });
  idle_timer_->start_at(deadline);
}

void RoutedSession::report_end(std::string_view payload) {
  std::vector<Directive> directives;
  std::string buffer;
  const std::string output(split_directives(payload, directives, buffer));
  close_session();
  observer_.handle_reply(ReplyStatus::kSessionEnded, output);
}

void RoutedSession::apply_directive(Directive& directive) {
  const Overloaded apply{[this](SessionProfile& profile) {
                           profile_ = database_.intern_profile(std::move(profile));
                           active_->set_profile(profile_);
                           change_ = Change::kLoginAndProgress;
                         },
                         [this](MovableNotice& notice) {
                           is_movable_ = true;
                           if (!notice.context.empty()) context_ = notice.context;
                         },
                         [this](Redirect& redirect) {
                           is_movable_ = false;
                           if (redirect.shards)
                             database_.learn_owner({*redirect.shards, redirect.pair});
                           redirect_ = std::make_unique<PendingRedirect>(PendingRedirect{
                               redirect.pair, redirect.keeps_session, std::string(redirect.context),
                               std::string(redirect.messages)});
                         },
                         [this](BranchCall& call) { start_call(call); },
                         [this](IdleTimeout& notice) { idle_timeout_ = notice.timeout; },
                         [](auto&) {}};
  std::visit(apply, directive);
}

void RoutedSession::start_call(const BranchCall& call) {
  std::string messages;
  append_routing_input(messages, WorkInput{call.work});
  const bool is_awaited = call.mode != CallMode::kNotification;
  if (is_awaited && !call_) call_ = std::make_unique<PendingCall>(*this, call.mode);
  const ReplyUse use = !is_awaited            ? ReplyUse::kDropped
                       : call_->holds_reply() ? ReplyUse::kDroppable
                                              : ReplyUse::kReported;
  for (const auto& [pair, keeps_session] : call.targets) {
    // Any session can end a prepared branch.
    if (!keeps_session && get_branch(pair).has_ended()) remove_branch(pair);
    get_branch(pair).send_request(profile_, call.context, messages, use);
    if (is_awaited) {
      call_->unanswered_pairs.push_back(pair);
      if (keeps_session) call_->outputs.try_emplace(pair);
    } else if (!keeps_session) {
      database_.release_session(remove_branch(pair));
    }
  }
  if (is_awaited && is_cancelled_) cancel_request();
}

void RoutedSession::handle_call_reply(BranchSession& branch, ReplyStatus status,
                                      std::string_view payload) {
  if (call_->mode == CallMode::kCheckBeforeReply && status == ReplyStatus::kSessionEnded)
    return report_end(make_unsent_request_payload(payload));
  // The held reply claims a commit that the participants may have rolled back.
  const bool is_decision = call_->mode == CallMode::kDecisionBeforeReply ||
                           call_->mode == CallMode::kNotificationBeforeReply;
  if (is_decision && status != ReplyStatus::kSessionEnded) {
    if (const auto refusal = find_decision_refusal(payload)) return report_end(*refusal);
  }
  const PairIndex pair = branch.get_pair();
  const auto output = call_->outputs.find(pair);
  if (output != call_->outputs.end()) {
    call_->output_size += payload.size();
    if (call_->output_size <= kMaxTransferSize) {
      output->second += payload;
    } else {
      postgres::append_error(output->second, make_transfer_size_error());
    }
  }
  if (status == ReplyStatus::kPartial) return branch.send_request({});
  if (output == call_->outputs.end()) database_.release_session(remove_branch(pair));
  std::erase(call_->unanswered_pairs, pair);
  if (call_->unanswered_pairs.empty()) finish_call();
}

void RoutedSession::handle_call_timer() {
  if (call_->mode == CallMode::kVote) return expire_votes();
  if (call_->mode == CallMode::kDecisionBeforeReply &&
      sample_outages().size() < call_->unanswered_pairs.size())
    return;
  run_observed_change([this] {
    drop_call_replies();
    finish_call();
  });
}

std::vector<PairIndex> RoutedSession::sample_outages() {
  call_->timer.start_after(kOutageSampleInterval);
  const TimePoint now = database_.get_loop().get_time();
  std::vector<PairIndex> pairs;
  for (const PairIndex pair : call_->unanswered_pairs) {
    if (database_.is_pair_serving(pair)) {
      call_->outage_start_times.erase(pair);
    } else if (now >=
               call_->outage_start_times.try_emplace(pair, now).first->second + kVoteTimeout) {
      pairs.push_back(pair);
    }
  }
  return pairs;
}

// A pair with a primary refuses the vote itself, unless it is still checking constraints.
void RoutedSession::expire_votes() {
  const std::vector<PairIndex> pairs = sample_outages();
  for (const PairIndex pair : pairs) {
    get_branch(pair).abandon_session(
        {sqlstate::kSessionLost,
         fmt::format("no primary answered within {} ms",
                     std::chrono::ceil<std::chrono::milliseconds>(kVoteTimeout).count())});
  }
  if (!pairs.empty()) handle_branch_change();
}

void RoutedSession::drop_call_replies() {
  for (const PairIndex pair : std::exchange(call_->unanswered_pairs, {})) {
    get_branch(pair).drop_last_reply();
    if (!call_->outputs.contains(pair)) database_.release_session(remove_branch(pair));
  }
}

void RoutedSession::finish_call() {
  if (call_->holds_reply()) {
    const std::unique_ptr<PendingCall> call = std::move(call_);
    handle_active_reply(call->held_status, call->held_output);
  } else if (has_request_) {
    continue_request();
  }
}

BranchSession& RoutedSession::get_branch(PairIndex pair) {
  const auto entry = std::ranges::find(branches_, pair, &BranchSession::get_pair);
  if (entry != branches_.end()) return **entry;
  BranchSession& branch =
      *branches_.emplace_back(database_.acquire_session(pair, *login_, profile_));
  branch.set_observer(*this);
  return branch;
}

std::unique_ptr<BranchSession> RoutedSession::remove_branch(PairIndex pair) {
  const auto entry = std::ranges::find(branches_, pair, &BranchSession::get_pair);
  std::unique_ptr<BranchSession> branch = std::move(*entry);
  branches_.erase(entry);
  return branch;
}

}  // namespace holdfast

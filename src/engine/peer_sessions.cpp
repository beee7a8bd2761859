#include "engine/peer_sessions.h"

#include <algorithm>

#include "engine/branch_login.h"
#include "sql/catalog/authorizer.h"

namespace holdfast {
namespace {

constexpr Duration kMaxIdleTime = std::chrono::seconds(1);

// Returns 0, which no node answers to, for a pair that has only just been added.
PairId find_pair_id(const sql::Membership& membership, PairIndex pair) {
  return to_integer(pair) < membership.pair_ids.size() ? membership.pair_ids[to_integer(pair)]
                                                       : PairId{};
}

}  // namespace

class PeerSessions::Peer final : private BranchObserver {
 public:
  Peer(PeerSessions& owner, PairIndex pair)
      : owner_(owner),
        pair_(pair),
        client_(owner.options_.connect_to_pair(find_pair_id(owner.membership_, pair))) {}

  void send_work(const BranchWork& work) {
    if (!session_ || session_->has_ended()) {
      login_key_ =
          derive_login_key(owner_.membership_, owner_.options_.initial_role_verifier.get_current());
      login_.credentials = {owner_.options_.initial_role_name, make_signer().make_ticket()};
      session_.emplace(owner_.scheduler_.get_loop(), client_.get(), pair_, login_);
      session_->set_observer(*this);
    }
    std::string payload;
    append_routing_input(
        payload, WorkInput{make_signer().sign_message(SignedKind::kWork, encode_value(work))});
    is_awaited_ = true;
    session_->send_request(payload);
  }

  [[nodiscard]] bool has_request() const { return session_ && session_->has_request(); }

  // Ends the wait for the reply.
  std::optional<std::string> take_answer() {
    is_awaited_ = false;
    use_time_ = owner_.scheduler_.get_loop().get_time();
    const std::string output = std::exchange(output_, {});
    if (has_request()) return std::nullopt;
    std::string answer;
    for (std::string_view rest = output; !rest.empty();) {
      const auto [type, body] = postgres::take_backend_message(rest);
      if (type == postgres::BackendType::kErrorResponse) return std::nullopt;
      if (const auto bytes = type == kDirectiveType ? decode_work_answer(body) : std::nullopt) {
        answer = make_signer().verify_message(SignedKind::kAnswer, *bytes);
      }
    }
    return answer;
  }

  // Closes the session of an unused peer. Returns true at the next call, once that has been sent.
  bool expire_if_unused() {
    if (is_awaited_ || owner_.scheduler_.get_loop().get_time() < use_time_ + kMaxIdleTime)
      return false;
    const bool is_closed = !session_;
    session_.reset();
    return is_closed;
  }

 private:
  [[nodiscard]] MessageSigner make_signer() const {
    return {login_key_, to_integer(sql::kInitialRoleId)};
  }

  void handle_branch_reply(BranchSession& branch, ReplyStatus status,
                           std::string_view payload) override {
    if (!is_awaited_) return;
    output_ += payload;
    if (status == ReplyStatus::kPartial) return branch.send_request({});
    owner_.reply_arrived_.notify_all();
  }

  PeerSessions& owner_;
  PairIndex pair_;
  std::unique_ptr<PairClient> client_;
  std::string login_key_;
  BranchLogin login_;
  std::optional<BranchSession> session_;
  bool is_awaited_ = false;
  std::string output_;
  TimePoint use_time_;
};

PeerSessions::PeerSessions(Scheduler& scheduler, const EngineOptions& options,
                           const sql::Membership& membership)
    : scheduler_(scheduler),
      options_(options),
      membership_(membership),
      reply_arrived_(scheduler),
      disconnect_timer_(scheduler.get_loop(), [this] { disconnect_unused_peers(); }) {}

PeerSessions::~PeerSessions() = default;

std::map<PairIndex, std::string> PeerSessions::send_work(
    const std::map<PairIndex, BranchWork>& work_by_pair, Duration timeout) {
  for (const auto& [pair, work] : work_by_pair) {
    std::unique_ptr<Peer>& peer = peers_[pair];
    if (!peer) peer = std::make_unique<Peer>(*this, pair);
    peer->send_work(work);
  }
  const TimePoint deadline = scheduler_.get_loop().get_time() + timeout;
  const auto has_request = [this](const auto& entry) {
    return peers_.at(entry.first)->has_request();
  };
  while (std::ranges::any_of(work_by_pair, has_request) &&
         scheduler_.get_loop().get_time() < deadline) {
    reply_arrived_.wait_until_deadline(deadline);
  }
  std::map<PairIndex, std::string> answers;
  for (const auto& [pair, work] : work_by_pair) {
    if (std::optional<std::string> answer = peers_.at(pair)->take_answer()) {
      answers[pair] = std::move(*answer);
    } else {
      peers_.erase(pair);  // The next attempt looks up the pair's nodes again.
    }
  }
  if (!peers_.empty() && !disconnect_timer_.is_pending())
    disconnect_timer_.start_after(kMaxIdleTime);
  return answers;
}

void PeerSessions::disconnect_unused_peers() {
  std::erase_if(peers_, [](const auto& entry) { return entry.second->expire_if_unused(); });
  if (!peers_.empty()) disconnect_timer_.start_after(kMaxIdleTime);
}

}  // namespace holdfast

#include "distributed/database_client.h"

#include <algorithm>
#include <utility>

#include "distributed/message_signer.h"

namespace holdfast {
namespace {

constexpr Duration kMaxIdleTime = std::chrono::seconds(5);
constexpr std::ptrdiff_t kMaxSearchedSessionCount = 16;

}  // namespace

DatabaseClient::DatabaseClient(EventLoop& loop, const std::vector<DatabasePair>& pairs)
    : loop_(loop), pairs_(pairs), shard_map_(make_initial_map(pairs.size())) {
  expiry_timer_.start_after(kMaintenanceInterval);
}

void DatabaseClient::update_pairs(const std::vector<DatabasePair>& pairs) {
  pairs_.resize(std::max(pairs_.size(), pairs.size()));
  for (std::size_t index = 0; index < pairs.size(); ++index) {
    pairs_[index].state = pairs[index].state;
    if (pairs[index].client != nullptr) pairs_[index].client = pairs[index].client;
  }
  std::vector<BranchSession*> sessions;
  for (auto& [credentials, pool] : pools_) {
    for (BranchSession& session : pool.opening_sessions) {
      if (!session.has_client() && find_client(session.get_pair()) != nullptr)
        sessions.push_back(&session);
    }
  }
  for (BranchSession* session : sessions) session->set_client(*find_client(session->get_pair()));
}

void DatabaseClient::remove_pair(PairIndex pair) {
  if (!is_pair_active(pair)) return;
  pairs_[to_integer(pair)].state = PairState::kRemoved;
  leave_removed_pairs();
}

void DatabaseClient::forget_pair(const PairClient& client) {
  const auto entry = std::ranges::find(pairs_, &client, &DatabasePair::client);
  if (entry == pairs_.end()) return;
  entry->client = nullptr;
  relay_.expire_requests(TimePoint::max());
  const auto pair = static_cast<PairIndex>(entry - pairs_.begin());
  for (auto& [credentials, pool] : pools_) pool.idle_sessions.erase(pair);
  absl::erase_if(notifying_sessions_,
                 [&](const auto& other) { return other.first->get_pair() == pair; });
}

bool DatabaseClient::has_active_pair(const PairClient& client) const {
  const auto entry = std::ranges::find(pairs_, &client, &DatabasePair::client);
  return entry != pairs_.end() && entry->state == PairState::kActive;
}

void DatabaseClient::learn_owner(const ShardAssignment& assignment) {
  if (shard_map_.find_assignment(assignment.shards.first) != assignment)
    shard_map_.assign_shards(assignment);
}

bool DatabaseClient::is_pair_active(PairIndex pair) const {
  return to_integer(pair) < pairs_.size() && pairs_[to_integer(pair)].state == PairState::kActive;
}

bool DatabaseClient::is_pair_removed(PairIndex pair) const {
  return to_integer(pair) < pairs_.size() && pairs_[to_integer(pair)].state == PairState::kRemoved;
}

bool DatabaseClient::is_pair_serving(PairIndex pair) const {
  const PairClient* client = find_client(pair);
  return client != nullptr && client->get_primary_status().state == ServingState::kServing;
}

PairIndex DatabaseClient::choose_pair() {
  for (std::size_t count = 0; count < pairs_.size(); ++count) {
    last_chosen_index_ = (last_chosen_index_ + 1) % pairs_.size();
    const auto pair = static_cast<PairIndex>(last_chosen_index_);
    if (is_pair_active(pair) && is_pair_serving(pair)) return pair;
  }
  return kFirstPair;
}

BranchLogin& DatabaseClient::intern_login(const BranchCredentials& credentials) {
  const auto [entry, is_new] = pools_.try_emplace(credentials);
  if (is_new) entry->second.credentials = credentials;
  return entry->second;
}

ProfilePointer DatabaseClient::intern_profile(SessionProfile profile) {
  std::weak_ptr<const SessionProfile>& entry =
      profiles_by_signature_[profile.bytes.substr(profile.bytes.size() - kSignatureSize)];
  ProfilePointer shared_profile = entry.lock();
  if (!shared_profile)
    entry = shared_profile = std::make_shared<SessionProfile>(std::move(profile));
  return shared_profile;
}

DatabaseClient::IdleSessions& DatabaseClient::get_idle_sessions(PairIndex pair,
                                                                BranchLogin& login) {
  // NOLINTNEXTLINE(*-static-cast-downcast): every login is a result of intern_login().
  return static_cast<LoginPool&>(login).idle_sessions[pair];
}

std::unique_ptr<BranchSession> DatabaseClient::create_session(PairIndex pair, BranchLogin& login) {
  return std::make_unique<BranchSession>(loop_, find_client(pair), pair, login);
}

std::unique_ptr<BranchSession> DatabaseClient::acquire_session(PairIndex pair, BranchLogin& login,
                                                               const ProfilePointer& profile) {
  for (IdleSessions& sessions = get_idle_sessions(pair, login); !sessions.empty();) {
    const auto end = sessions.rbegin() + std::min(std::ssize(sessions), kMaxSearchedSessionCount);
    auto entry = std::ranges::find(sessions.rbegin(), end, profile.get(), &IdleSession::profile);
    if (entry == end) entry = sessions.rbegin();
    std::unique_ptr<BranchSession> session = std::move(entry->session);
    sessions.erase(std::next(entry).base());
    if (session->has_ended()) continue;
    session->mark_replaceable();
    return session;
  }
  return create_session(pair, login);
}

void DatabaseClient::release_session(std::unique_ptr<BranchSession> session) {
  BranchSession& branch = *session;
  branch.set_observer(*this);
  if (branch.has_only_notifications()) {
    branch.report_last_reply();
    notifying_sessions_[&branch] = {std::move(session), /*is_reusable=*/true};
  } else if (!branch.has_request()) {
    get_idle_sessions(branch.get_pair(), branch.get_login())
        .push_back({std::move(session), branch.get_profile().get(), loop_.get_time()});
  }
}

void DatabaseClient::close_session(std::unique_ptr<BranchSession> session) {
  if (!session->has_only_notifications()) return;
  const BranchSession* branch = session.get();
  release_session(std::move(session));
  notifying_sessions_.at(branch).is_reusable = false;
}

// An idle session that has ended is dropped when it is acquired or expires.
void DatabaseClient::handle_branch_reply(BranchSession& branch, ReplyStatus status,
                                         std::string_view /*payload*/) {
  auto entry = notifying_sessions_.extract(&branch);
  if (entry && entry.mapped().is_reusable && status == ReplyStatus::kComplete) {
    release_session(std::move(entry.mapped().session));
  }
}

bool DatabaseClient::close_idle_sessions() {
  relay_.expire_requests(TimePoint::max());
  close_sessions_released_before(TimePoint::max());
  return notifying_sessions_.empty();
}

void DatabaseClient::close_sessions_released_before(TimePoint time) {
  for (auto& [credentials, pool] : pools_) {
    // The only sponsor of a connection that changes its pair may be the session that it released.
    const std::size_t kept_count =
        time == TimePoint::max() || pool.opening_sessions.empty() ? 0 : 1;
    for (auto& [pair, sessions] : pool.idle_sessions) {
      while (sessions.size() > kept_count && sessions.front().release_time < time)
        sessions.pop_front();
    }
  }
}

void DatabaseClient::leave_removed_pairs() {
  const auto is_removed = [](const DatabasePair& pair) {
    return pair.state == PairState::kRemoved && pair.client != nullptr;
  };
  if (std::ranges::none_of(pairs_, is_removed)) return;
  std::vector<BranchSession*> sessions;
  for (auto& [credentials, pool] : pools_) {
    for (BranchSession& session : pool.open_sessions) {
      if (is_removed(pairs_[to_integer(session.get_pair())])) sessions.push_back(&session);
    }
  }
  for (BranchSession* session : sessions) session->get_observer().handle_pair_removal(*session);
}

// A slow request may be waiting for a branch in doubt.
void DatabaseClient::offer_relay() {
  relay_.expire_requests(loop_.get_time() - kVoteTimeout);
  std::map<PairIndex, BranchLogin*> logins_by_pair;
  for (auto& [credentials, pool] : pools_) {
    for (BranchSession& session : pool.open_sessions) {
      if (session.sample_slow_request() && is_pair_active(session.get_pair()))
        logins_by_pair[session.get_pair()] = &pool;
    }
  }
  for (const auto& [pair, login] : logins_by_pair) relay_.send_offer(pair, *login);
}

void DatabaseClient::expire_unused() {
  expiry_timer_.start_after(kMaintenanceInterval);
  leave_removed_pairs();
  offer_relay();
  close_sessions_released_before(loop_.get_time() - kMaxIdleTime);
  absl::erase_if(profiles_by_signature_, [](const auto& entry) { return entry.second.expired(); });
}

}  // namespace holdfast

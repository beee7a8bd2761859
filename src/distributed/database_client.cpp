#include "distributed/database_client.h"

#include <algorithm>
#include <utility>

#include "distributed/message_signer.h"

namespace holdfast {
namespace {

constexpr Duration kMaxIdleTime = std::chrono::seconds(5);
constexpr Duration kExpiryInterval = std::chrono::seconds(1);
constexpr std::ptrdiff_t kMaxSearchedSessionCount = 16;

}  // namespace

DatabaseClient::DatabaseClient(EventLoop& loop, std::vector<PairClient*> pairs)
    : loop_(loop), pairs_(std::move(pairs)) {
  expiry_timer_.start_after(kExpiryInterval);
}

bool DatabaseClient::is_pair_serving(PairIndex pair) const {
  return pairs_[to_integer(pair)]->get_primary_status().state == ServingState::kServing;
}

PairIndex DatabaseClient::choose_pair() {
  for (std::size_t count = 0; count < pairs_.size(); ++count) {
    last_chosen_index_ = (last_chosen_index_ + 1) % pairs_.size();
    if (is_pair_serving(static_cast<PairIndex>(last_chosen_index_))) break;
  }
  return static_cast<PairIndex>(last_chosen_index_);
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
  return std::make_unique<BranchSession>(loop_, *pairs_.at(to_integer(pair)), pair, login);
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

void DatabaseClient::expire_unused() {
  expiry_timer_.start_after(kExpiryInterval);
  close_sessions_released_before(loop_.get_time() - kMaxIdleTime);
  absl::erase_if(profiles_by_signature_, [](const auto& entry) { return entry.second.expired(); });
}

}  // namespace holdfast

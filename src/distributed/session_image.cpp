// The state of a RoutedSession as bytes, from which another process continues it. Any change of
// these structs needs a new SharedGatewayState::kFormatVersion.

#include "common/encoding.h"
#include "distributed/routed_session.h"

namespace holdfast {
namespace {

struct LoginImage {
  BranchCredentials credentials;
  SessionProfile profile;
};

struct QueuedRequestImage {
  std::optional<SessionProfile> other_profile;  // Unless it is the connection's.
  std::string_view context;
  std::string_view messages;
  BranchSession::ReplyUse use;
  bool is_cancelled;
};

struct RedirectImage {
  PairIndex pair;
  bool keeps_session;
  std::string_view context;
  std::string_view messages;
};

struct CallImage {
  CallMode mode;
  std::map<PairIndex, std::string_view> outputs;
  std::size_t output_size;
  std::vector<PairIndex> unanswered_pairs;
  ReplyStatus held_status;
  std::string_view held_output;
};

}  // namespace

struct BranchImage {
  PairIndex pair;
  bool is_replaceable;
  std::optional<SessionHandle> handle;  // If the session is open.
  postgres::BackendKeyData key;
  std::optional<std::string_view> unanswered_payload;
  std::vector<QueuedRequestImage> queue;
  std::string_view end_payload;
};

namespace {

struct ProgressImage {
  PairIndex active_pair;
  bool has_request;
  bool is_movable;
  bool is_cancelled;
  std::size_t request_size;
  std::string_view context;
  std::vector<BranchImage> branches;
  std::optional<BranchImage> sponsor;
  std::optional<RedirectImage> redirect;
  std::optional<CallImage> call;
  Duration idle_timeout;
};

}  // namespace

BranchImage BranchSession::make_image(const ProfilePointer& connection_profile) const {
  BranchImage image{.pair = pair_,
                    .is_replaceable = is_replaceable_,
                    .key = session_->get_key(),
                    .end_payload = end_payload_};
  if (is_open()) image.handle = session_->get_handle();
  if (is_open() && session_->has_request()) image.unanswered_payload = session_->get_payload();
  for (const QueuedRequest& request : queue_) {
    const bool has_other_profile = request.profile && request.profile != connection_profile;
    image.queue.push_back({has_other_profile ? std::optional(*request.profile) : std::nullopt,
                           request.context, request.messages, request.use, request.is_cancelled});
  }
  return image;
}

// The session's profile stays unknown, so its next attachment sends one.
void BranchSession::restore_image(const BranchImage& image,
                                  const ProfilePointer& connection_profile) {
  is_replaceable_ = image.is_replaceable;
  end_payload_ = image.end_payload;
  for (const QueuedRequestImage& request : image.queue) {
    queue_.push_back({request.other_profile
                          ? std::make_shared<const SessionProfile>(*request.other_profile)
                          : connection_profile,
                      std::string(request.context), std::string(request.messages), request.use,
                      request.is_cancelled});
  }
  if (!image.handle) {
    if (!queue_.empty()) send_first_request();
    return;
  }
  if (!session_) {
    return abandon_session({sqlstate::kTransactionResolutionUnknown,
                            "the session's pair is no longer part of the database"});
  }
  resume_session(*image.handle, image.key);
  image.unanswered_payload ? session_->send_request(*image.unanswered_payload)
                           : session_->claim_session();
}

std::string RoutedSession::make_login_image() const {
  return encode_value(LoginImage{login_->credentials, *profile_});
}

void RoutedSession::append_progress_image(std::string& output) const {
  ProgressImage image{active_->get_pair(), has_request_,  is_movable_,
                      is_cancelled_,       request_size_, context_};
  image.branches.reserve(branches_.size());
  for (const auto& branch : branches_) image.branches.push_back(branch->make_image(profile_));
  if (sponsor_) image.sponsor = sponsor_->make_image(profile_);
  if (redirect_)
    image.redirect = {redirect_->pair, redirect_->keeps_session, redirect_->context,
                      redirect_->messages};
  if (call_) {
    image.call = {call_->mode,        {call_->outputs.begin(), call_->outputs.end()},
                  call_->output_size, call_->unanswered_pairs,
                  call_->held_status, call_->held_output};
  }
  image.idle_timeout = idle_timeout_;
  append_encoded(output, image);
}

RoutedSession::RoutedSession(DatabaseClient& database, SessionObserver& observer,
                             const RoutedSessionImage& bytes)
    : database_(database), observer_(observer) {
  auto [credentials, profile] = decode_value<LoginImage>(bytes.login);
  login_ = &database.intern_login(credentials);
  profile_ = database.intern_profile(std::move(profile));

  const auto image = decode_value<ProgressImage>(bytes.progress);
  has_request_ = image.has_request;
  is_movable_ = image.is_movable;
  request_size_ = image.request_size;
  context_ = image.context;
  const auto restore_branch = [&](const BranchImage& branch_image) {
    std::unique_ptr<BranchSession> branch = database.create_session(branch_image.pair, *login_);
    branch->set_observer(*this);
    branch->restore_image(branch_image, profile_);
    return branch;
  };
  if (image.sponsor) sponsor_ = restore_branch(*image.sponsor);
  for (const BranchImage& branch_image : image.branches)
    branches_.push_back(restore_branch(branch_image));
  active_ = &get_branch(image.active_pair);
  if (const std::optional<RedirectImage>& redirect = image.redirect) {
    redirect_ = std::make_unique<PendingRedirect>(
        PendingRedirect{redirect->pair, redirect->keeps_session, std::string(redirect->context),
                        std::string(redirect->messages)});
  }
  if (const std::optional<CallImage>& call = image.call) {
    call_ = std::make_unique<PendingCall>(*this, call->mode);
    for (const auto& [pair, output] : call->outputs) call_->outputs[pair] = output;
    call_->output_size = call->output_size;
    call_->unanswered_pairs = call->unanswered_pairs;
    call_->held_status = call->held_status;
    call_->held_output = call->held_output;
  }
  idle_timeout_ = image.idle_timeout;
  if (!has_request_) start_idle_timer();
  if (image.is_cancelled) cancel_request();
}

}  // namespace holdfast

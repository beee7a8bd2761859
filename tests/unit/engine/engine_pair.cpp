#include "unit/engine/engine_pair.h"

#include "common/large_strings.h"
#include "common/overloaded.h"
#include "support/checkpoint_state.h"

namespace holdfast::testing {

EnginePair::Node::Node(EnginePair& pair)
    : disk(pair.scheduler, content),
      pages(pair.scheduler, disk, {.buffer_pool_size = std::size_t{2} << 20}),
      workers(pair.loop, pair.node_number_, (pair.node_number_ + 1) % 4) {
  ++pair.node_number_;
  EngineOptions options = pair.options_;
  options.worker_threads = workers.list_threads();
  create_state = make_engine_factory(pair.scheduler, pair.random_, std::move(options));
  state = create_state(pages, {});
}

EnginePair::EnginePair(std::uint64_t seed, EngineOptions options)
    : TaskRunner(seed),
      random_(seed),
      options_(std::move(options)),
      node_number_(seed),
      writer_([this] { seal_timer_.start_soon(); }),
      seal_timer_(loop, [this] { seal_frame(); }),
      frame_sealed_(scheduler) {
  options_.database_name = "test";
  options_.initial_role_name = "agent";
  options_.initial_role_verifier = scram::make_verifier("secret", kSalt, 1);

  run_task([&] { standby_ = std::make_unique<Node>(*this); });
  take_over(EpochKind::kRecovery);
}

EnginePair::~EnginePair() = default;

OpenReply EnginePair::open_session(const std::map<std::string, std::string>& parameters,
                                   std::string_view password) {
  last_call_id_ = get_successor(last_call_id_);
  const scram::Proof proof = scram::ClientKeys(password, kSalt, 1).compute_proof("message");
  const OpenRequest request{last_call_id_, user_name, "message", proof.client_proof, parameters};
  // A frame after which a takeover is due may lose its replies.
  do {
    get_primary().handle_message(kClientId, request);
  } while (!loop.run_until([&] { return open_reply_.has_value(); }, std::chrono::seconds(1)));
  return *std::exchange(open_reply_, std::nullopt);
}

void EnginePair::send_request(const Request& request) {
  unanswered_requests_[request.token] = request;
  get_primary().handle_message(kClientId, request);
}

std::optional<Reply> EnginePair::take_reply(const SessionToken& token) {
  auto node = replies_.extract(token);
  return node ? std::optional(std::move(node.mapped())) : std::nullopt;
}

void EnginePair::send_message(ClientId, EngineMessage message, Lsn required_lsn) {
  if (required_lsn < writer_.get_lsn()) {
    deliver_message(std::move(message));
    is_takeover_due_ = random_.generate_bool(takeover_probability);
    return;
  }
  held_messages_.push_back(std::move(message));
  writer_.mark_pending();
}

void EnginePair::deliver_message(EngineMessage message) {
  std::visit(Overloaded{[&](Reply& reply) {
                          const auto request = unanswered_requests_.find(reply.token);
                          if (request == unanswered_requests_.end() ||
                              request->second.sequence_number != reply.sequence_number) {
                            return;
                          }
                          unanswered_requests_.erase(request);
                          replies_[reply.token] = reply;
                        },
                        [&](OpenReply& reply) { open_reply_ = std::move(reply); },
                        [&](SessionEndNotice& notice) { end_notices.push_back(std::move(notice)); },
                        [](NotificationHint&) {}, [](CancelNotice&) {},
                        [&](const auto& answer) { call_answers.emplace_back(answer); }},
             message);
}

void EnginePair::seal_frame() {
  get_primary().finish_frame();
  const Lsn lsn = writer_.get_lsn();
  const Position position{Epoch{takeover_count}, lsn};
  unapplied_frames_.push_back({{.position = position}, std::string(writer_.get_records())});
  if (corrupt_mirrored_frame) corrupt_mirrored_frame(unapplied_frames_.back().records);
  frame_sealed_.notify_all();
  if (on_frame_sealed) on_frame_sealed(writer_.get_records());
  if (std::string records = extract_durable_records(writer_.get_records()); !records.empty()) {
    wal_.push_back({{.position = position, .is_durable_only = true}, std::move(records)});
  }
  writer_.start_frame(get_successor(lsn));

  is_takeover_due_ = random_.generate_bool(takeover_probability) ||
                     (takeover_count < min_takeover_count && to_integer(lsn) % 3 == 0);
  // Half of the primaries that fail here take their replies with them.
  if (is_takeover_due_ && random_.generate_bool(0.5)) return;
  for (EngineMessage& message : std::exchange(held_messages_, {})) {
    deliver_message(std::move(message));
  }
  if (is_publication_enabled && are_commits_enabled_ && get_primary().get_oldest_pending_commit()) {
    get_primary().publish_commits(lsn);
    flushed_lsn_ = lsn;
  }
}

void EnginePair::apply_frames() {
  while (true) {
    frame_sealed_.wait_until([this] { return !unapplied_frames_.empty(); });
    const SealedFrame& frame = unapplied_frames_.front();
    standby_->state->apply_frame({frame.header, frame.records});
    unapplied_frames_.pop_front();
  }
}

void EnginePair::wait_for_standby() {
  loop.run_until([this] { return unapplied_frames_.empty(); });
}

void EnginePair::take_over(EpochKind kind) {
  // The image round must be complete, as it is before any admission.
  const double probability = std::exchange(takeover_probability, 0);
  if (primary_) loop.run_until([this] { return standby_->state->has_volatile_state(); });
  primary_.reset();
  seal_timer_.cancel();
  writer_.start_frame(writer_.get_lsn());
  held_messages_.clear();
  wait_for_standby();

  ++takeover_count;
  apply_task_ = {};
  primary_ = std::move(standby_);
  run_task([&] { standby_ = std::make_unique<Node>(*this); });
  unapplied_frames_.assign(wal_.begin(), wal_.end());
  apply_task_ = scheduler.start_task([this] { apply_frames(); });
  wait_for_standby();
  run_task([&] {
    const std::string checkpoint = testing::collect_metadata(standby_->state->capture_checkpoint());
    standby_->state.reset();
    standby_->state = standby_->create_state(standby_->pages, checkpoint);
  });

  start_epoch(kind);
  takeover_probability = probability;
}

void EnginePair::switch_over() {
  const double probability = std::exchange(takeover_probability, 0);
  loop.run_until([this] { return standby_->state->has_volatile_state(); });
  const bool was_publication_enabled = std::exchange(is_publication_enabled, false);
  get_primary().stop_serving();
  held_messages_.clear();
  seal_timer_.cancel();
  seal_frame();
  get_primary().become_follower();
  is_publication_enabled = was_publication_enabled;
  wait_for_standby();

  ++takeover_count;
  std::swap(primary_, standby_);
  start_epoch(EpochKind::kContinuation);
  takeover_probability = probability;
}

void EnginePair::start_epoch(EpochKind kind) {
  get_primary().start_epoch(*this, kind, flushed_lsn_);
  get_primary().start_image_round([this](std::size_t size) {
    size >= kFragmentSize ? scheduler.yield_now() : scheduler.yield_if_due();
  });
  get_primary().set_commits_enabled(are_commits_enabled_);
  get_primary().set_client_connected(kClientId, true);
  for (const auto& [token, request] : unanswered_requests_) {
    get_primary().handle_message(kClientId, request);
  }
  is_takeover_due_ = false;
}

bool EnginePair::run_with_takeovers(const std::function<bool()>& is_done, Duration timeout) {
  const TimePoint deadline = loop.get_time() + timeout;
  while (
      loop.run_until([&] { return is_takeover_due_ || is_done(); }, deadline - loop.get_time())) {
    if (!is_takeover_due_) return true;
    uses_switchovers ? switch_over() : take_over();
  }
  return false;
}

void EnginePair::set_commits_enabled(bool is_enabled) {
  are_commits_enabled_ = is_enabled;
  get_primary().set_commits_enabled(is_enabled);
}

bool EnginePair::are_digests_equal() {
  loop.run_for(std::chrono::milliseconds(100));
  wait_for_standby();
  bool are_equal = false;
  run_task(
      [&] { are_equal = primary_->state->compute_digest() == standby_->state->compute_digest(); });
  return are_equal;
}

}  // namespace holdfast::testing

// Replays every transcript on real replicas through the client library. After each step it compares
// the nodes' digests and replaces the primary, so each statement runs on another node than the
// last.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/simulated_node.h"
#include "simulation/sql_connection.h"
#include "support/transcript.h"

namespace holdfast::testing {
namespace {

class TranscriptSession final : private SessionObserver {
 public:
  explicit TranscriptSession(PairClient& client) : session_(client, *this) {
    session_.open_with_password(kUserName, kPassword, make_transcript_parameters());
  }

  void send_input(const std::string& input) {
    is_busy = true;
    received_payload.clear();
    session_.send_request(encode_transcript_input(input));
  }

  bool is_busy = true;
  std::string received_payload;

 private:
  void handle_open_reply(const OpenReply& reply) override { is_busy = !reply.token; }
  void handle_reply(ReplyStatus status, std::string_view payload) override {
    received_payload += payload;
    is_busy = status == ReplyStatus::kPartial;
    if (is_busy) session_.send_request({});
  }

  ClientSession session_;
};

std::vector<std::string> list_client_addresses(const SimulatedPair& pair) {
  std::vector<std::string> addresses;
  addresses.reserve(pair.nodes.size());
  for (const auto& node : pair.nodes) addresses.push_back(node->get_client_address());
  return addresses;
}

enum class RoleChange { kKill, kSwitchover };

class TakeoverRunner final : public TranscriptRunner {
 public:
  TakeoverRunner(SimulatedWorld& world, std::size_t node_count, RoleChange role_change)
      : world_(world),
        role_change_(role_change),
        pair_(world, node_count, 3),
        process_(world, "app", list_client_addresses(pair_)) {
    start_nodes();
  }

  void run_step(const std::string& session_name, const std::string& input) override {
    TranscriptSession& session = sessions_.try_emplace(session_name, process_.client).first->second;
    wait_until([&] { return !session.is_busy; }, "the session is open");
    session.send_input(input);
    wait_until([this] { return is_quiescent(); }, "every session is idle or waits for a lock");
    // Digests compare only at one position, and the purge of a commit waits for every worker.
    world_.clock.run_for(std::chrono::milliseconds(20));
    wait_until([this] { return is_quiescent(); }, "the purge is mirrored");
    compare_digests(input);
    SimulatedNode& primary = *pair_.find_node(Role::kPrimary);
    if (role_change_ == RoleChange::kKill) {
      primary.kill_process();
    } else {
      primary.start_switchover();
      wait_until([&] { return pair_.find_node(Role::kStandby) == &primary; }, "the members swap");
    }
    start_nodes();
  }

  std::optional<std::string> take_output(const std::string& session_name) override {
    const TranscriptSession& session = sessions_.at(session_name);
    if (session.is_busy) return std::nullopt;
    return format_transcript_output(session.received_payload);
  }

 private:
  void wait_until(const std::function<bool()>& is_done, const std::string& description) {
    const TimePoint deadline = world_.clock.get_time() + std::chrono::seconds(60);
    while (!is_done()) {
      if (world_.clock.get_time() > deadline)
        throw std::runtime_error("expected that " + description);
      world_.clock.run_for(std::chrono::milliseconds(5));
    }
  }

  void start_nodes() {
    for (SimulatedNode* node : pair_.list_voters()) node->start_process();
    wait_until([this] { return pair_.is_healthy(); }, "the pair is healthy");
  }

  [[nodiscard]] bool is_quiescent() const {
    if (!pair_.is_healthy()) return false;
    const ReplicaStatus status = pair_.find_node(Role::kPrimary)->get_status().value();
    const auto busy_count =
        std::ranges::count_if(sessions_, [](const auto& entry) { return entry.second.is_busy; });
    return std::cmp_equal(busy_count, status.engine.waiter_count) &&
           std::ranges::all_of(pair_.nodes, [&](const auto& node) {
             return node->get_status()->applied_lsn == status.end_position.lsn;
           });
  }

  void compare_digests(const std::string& input) {
    std::vector<std::uint64_t> digests;
    const Task task = world_.scheduler.start_task([&] {
      for (const auto& node : pair_.nodes) digests.push_back(node->compute_digest());
    });
    wait_until([&] { return !task.is_active(); }, "the digests are computed");
    EXPECT_THAT(digests, ::testing::Each(digests.front())) << "after: " << input;
  }

  SimulatedWorld& world_;
  RoleChange role_change_;
  SimulatedPair pair_;
  ClientProcess process_;
  std::map<std::string, TranscriptSession> sessions_;
};

using TranscriptTest = ::testing::TestWithParam<std::string>;

TEST_P(TranscriptTest, IsUnchangedByATakeoverAfterEveryStatement) {
  const std::vector<TranscriptStep> steps = read_transcript(GetParam());
  // With two nodes the next primary has just joined; with three it has followed as the spare.
  for (const std::size_t node_count : {2, 3}) {
    SCOPED_TRACE(node_count);
    SimulatedWorld world(steps.size() + node_count, false);
    TakeoverRunner runner(world, node_count, RoleChange::kKill);
    EXPECT_EQ(replay_transcript(steps, runner), "");
    EXPECT_GT(world.records.count_epochs_after(Epoch{}), steps.size());
    EXPECT_THAT(world.violations, ::testing::IsEmpty());
  }
}

// Every second statement runs on a node that has been primary before, and has kept its memory.
TEST_P(TranscriptTest, IsUnchangedByASwitchoverAfterEveryStatement) {
  const std::vector<TranscriptStep> steps = read_transcript(GetParam());
  SimulatedWorld world(steps.size(), false);
  TakeoverRunner runner(world, 2, RoleChange::kSwitchover);
  EXPECT_EQ(replay_transcript(steps, runner), "");
  EXPECT_THAT(world.violations, ::testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Transcripts, TranscriptTest,
                         ::testing::ValuesIn(list_transcripts(
                             {"unit/sql/scripts", "unit/engine/scripts", "simulation/scripts"})),
                         kNameTranscriptTest);

}  // namespace
}  // namespace holdfast::testing

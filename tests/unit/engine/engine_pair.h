#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "engine/engine.h"
#include "support/simulated_disk.h"
#include "support/simulated_worker_threads.h"
#include "support/virtual_event_loop.h"

namespace holdfast::testing {

// A primary and a standby engine, joined by a stream that the test controls, with no network and no
// failure detection. A takeover can be placed after any frame.
class EnginePair final : public TaskRunner, private PrimaryHost {
 public:
  static constexpr ClientId kClientId{1};
  static constexpr std::string_view kSalt = "salt";  // Of every password, with one iteration.

  struct SealedFrame {
    FrameHeader header;
    std::string records;
  };

  explicit EnginePair(std::uint64_t seed = 1, EngineOptions options = {});
  ~EnginePair() override;

  OpenReply open_session(const std::map<std::string, std::string>& parameters = {},
                         std::string_view password = "secret");
  // The message is sent again after each takeover, until it is answered.
  void send_request(const Request& request);
  std::optional<Reply> take_reply(const SessionToken& token);
  ReplicatedState& get_primary() { return *primary_->state; }

  // Discards the primary and its unsealed frame. A new standby joins from the WAL and by images.
  void take_over(EpochKind kind = EpochKind::kContinuation);
  // Swaps the two nodes, so the primary becomes the standby in place.
  void switch_over();
  // Keeps both roles, as if the standby had been evicted and admitted again.
  void start_epoch(EpochKind kind);
  // Runs the loop until `is_done` holds, taking over at random after sealed frames.
  bool run_with_takeovers(const std::function<bool()>& is_done, Duration timeout);
  void set_commits_enabled(bool is_enabled);
  void delay_worker_output(std::size_t worker_index, Duration delay) {
    primary_->workers.delay_output(worker_index, delay);
  }
  // Waits for the standby, and returns whether both nodes have the same digest.
  bool are_digests_equal();
  [[nodiscard]] std::vector<SealedFrame> copy_wal() const { return wal_; }

  std::string user_name = "agent";  // For open_session().
  double takeover_probability = 0;
  std::size_t min_takeover_count = 0;  // Until then, every third frame causes one too.
  bool uses_switchovers = false;       // For the random takeovers.
  bool is_publication_enabled = true;
  bool is_every_request_blamed = false;  // For a crash of an earlier primary.
  HistoryId history_id{1};               // Changing it makes the next recovery a forced promotion.
  std::size_t takeover_count = 0;
  std::vector<SessionEndNotice> end_notices;
  std::vector<EngineMessage> call_answers;  // Other than OpenReply.
  std::function<void(std::string_view records)> on_frame_sealed;
  std::function<void(std::string& records)> corrupt_mirrored_frame;

 private:
  struct Node {
    explicit Node(EnginePair& pair);

    DiskContent content;
    SimulatedDisk disk;
    PageStore pages;
    SimulatedWorkerThreads workers;
    ReplicatedStateFactory create_state;
    std::unique_ptr<ReplicatedState> state;
  };

  RecordWriter& get_record_writer() override { return writer_; }
  void send_message(ClientId client_id, EngineMessage message, Lsn required_lsn) override;
  [[nodiscard]] ReplyPermit get_reply_permit() const override { return {}; }
  void wait_for_stream_capacity() override {}
  [[nodiscard]] bool has_stream_capacity() const override { return true; }
  [[nodiscard]] bool has_crashed_peer(const TaskLabel&) const override {
    return is_every_request_blamed;
  }

  [[nodiscard]] HistoryId get_history_id() const override { return history_id; }

  void seal_frame();
  void deliver_message(EngineMessage message);
  void apply_frames();
  void wait_for_standby();

  SeededRandom random_;
  EngineOptions options_;
  std::size_t node_number_;  // Of the next node, from the seed on. It decides the worker count.
  RecordWriter writer_;
  Timer seal_timer_;
  std::vector<SealedFrame> wal_;
  std::deque<SealedFrame> unapplied_frames_;
  Signal frame_sealed_;
  std::vector<EngineMessage> held_messages_;
  std::map<SessionToken, Request> unanswered_requests_;
  std::map<SessionToken, Reply> replies_;
  std::optional<OpenReply> open_reply_;
  CallId last_call_id_{};
  Lsn flushed_lsn_{};
  bool are_commits_enabled_ = true;
  bool is_takeover_due_ = false;
  std::unique_ptr<Node> primary_;
  std::unique_ptr<Node> standby_;
  Task apply_task_;
};

}  // namespace holdfast::testing

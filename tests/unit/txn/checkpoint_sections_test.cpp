// Restores a checkpoint with each subset of its optional sections.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <array>
#include <bitset>

#include "support/checkpoint_state.h"
#include "support/simulated_disk.h"
#include "support/virtual_event_loop.h"
#include "txn/transaction_manager.h"

namespace holdfast {
namespace {

constexpr TreeId kTree = kFirstUserTree;

// A node that applies data records, as during a replay of its WAL.
class ReplayingNode {
 public:
  explicit ReplayingNode(Scheduler& scheduler) : scheduler_(scheduler), disk_(scheduler, content_) {
    open_store();
    apply_record(AllocateIdRecord{open_write_set(start_session()), kTree});
    commit_transaction(session_id_);
  }

  void add_slots() {
    apply_record(SlotRecord{"durable", encode_slot({.state = SlotState::kReady})});
    apply_record(SlotRecord{"dropped", encode_slot({.state = SlotState::kDropped})});
  }
  void add_fragment() {
    apply_record(WriteFragmentRecord{open_write_set(start_session()), 8, 0, "half"});
  }
  void add_open_write() { write_row(start_session()); }
  void add_committing_write() {
    add_open_write();
    apply_record(CommitRecord{session_id_});
  }
  void add_published_tombstone() {
    apply_record(WriteRecord{open_write_set(start_session()), kTree, "erased", std::nullopt});
    commit_transaction(session_id_);
  }
  void add_reserved_write() {
    add_open_write();
    apply_record(ReserveRecord{session_id_, WriteId{}});
  }
  void add_rolled_back_write() {
    add_open_write();
    apply_record(RollbackRecord{session_id_, WriteId{}});
  }
  void add_preparing_transaction() {
    add_open_write();
    holder_id_ = *get_versions().get_prepared_transactions().find_free_holder_id();
    apply_record(TransactionIdRecord{session_id_, TransactionId{to_integer(session_id_)}});
    apply_record(PrepareRecord{session_id_, holder_id_, {.global_id = make_session_key()}});
    apply_record(PreparedLocksRecord{holder_id_, 0, "first chunk"});
    apply_record(PreparedLocksRecord{holder_id_, 1, "second chunk"});
  }
  void add_prepared_transaction() {
    add_preparing_transaction();
    open_write_set(session_id_);
    commit_transaction(session_id_);
  }
  template <Decision kDecision>
  void add_claimed_transaction() {
    add_prepared_transaction();
    apply_record(DecisionRecord{start_session(), holder_id_, kDecision});
  }

  void restart_from_checkpoint() {
    pages_->begin_checkpoint();
    pages_->write_checkpoint({}, get_versions().capture_checkpoint());
    pages_->commit_checkpoint();
    open_store();
  }
  // The digest covers the rows, and the checkpoint the fragments and the undo.
  std::pair<std::uint64_t, std::string> describe_state() {
    Digest digest;
    get_versions().add_to_digest(digest);
    return {digest.get_hash(), testing::collect_metadata(get_versions().capture_checkpoint())};
  }
  void purge_published_writes() {
    apply_record(PurgeRecord{get_versions().get_published_sequence()});
  }

 private:
  VersionStore& get_versions() { return manager_->versions; }
  void open_store() {
    manager_.reset();
    pages_.reset();
    pages_.emplace(scheduler_, disk_, PageStoreOptions{.buffer_pool_size = std::size_t{1} << 20});
    manager_.emplace(scheduler_, *pages_, pages_->take_opened_metadata(1));
  }
  void apply_record(const DataRecord& record) { get_versions().apply_record(record, lsn_); }
  SessionId start_session() { return session_id_ = get_successor(session_id_); }
  [[nodiscard]] std::string make_session_key() const {
    return fmt::format("session {}", to_integer(session_id_));
  }
  WriteId open_write_set(SessionId session_id) {
    const WriteId write_id = get_versions().get_next_write_id();
    apply_record(WriteSetRecord{write_id, session_id, {}});
    return write_id;
  }
  void write_row(SessionId session_id) {
    apply_record(WriteRecord{open_write_set(session_id), kTree, make_session_key(), "value"});
  }
  void commit_transaction(SessionId session_id) {
    apply_record(CommitRecord{session_id});
    apply_record(PublishRecord{lsn_});
    lsn_ = get_successor(lsn_);
  }

  Scheduler& scheduler_;
  testing::DiskContent content_;
  testing::SimulatedDisk disk_;
  std::optional<PageStore> pages_;
  std::optional<TransactionManager> manager_;
  Lsn lsn_{1};
  SessionId session_id_{};  // The last one that start_session() has returned.
  SessionId holder_id_{};   // Of the last prepared transaction.
};

// Those that publish a commit come first, because a publication covers all earlier commit records.
constexpr std::array kSectionWriters{
    &ReplayingNode::add_published_tombstone,
    &ReplayingNode::add_prepared_transaction,
    &ReplayingNode::add_claimed_transaction<Decision::kCommit>,
    &ReplayingNode::add_claimed_transaction<Decision::kRollback>,
    &ReplayingNode::add_preparing_transaction,
    &ReplayingNode::add_slots,
    &ReplayingNode::add_fragment,
    &ReplayingNode::add_open_write,
    &ReplayingNode::add_committing_write,
    &ReplayingNode::add_reserved_write,
    &ReplayingNode::add_rolled_back_write,
};

class CheckpointSectionsTest : public ::testing::Test, public testing::TaskRunner {};

TEST_F(CheckpointSectionsTest, RestoresEverySubsetOfTheSections) {
  run_task([&] {
    for (unsigned mask = 0; mask < 1U << kSectionWriters.size(); ++mask) {
      const std::bitset<kSectionWriters.size()> subset(mask);
      ReplayingNode running_node(scheduler);
      ReplayingNode restarted_node(scheduler);
      for (ReplayingNode* node : {&running_node, &restarted_node}) {
        for (std::size_t index = 0; index < subset.size(); ++index) {
          if (subset[index]) (node->*kSectionWriters.at(index))();
        }
      }
      ASSERT_NO_THROW(restarted_node.restart_from_checkpoint()) << subset;
      // A checkpoint omits the undo of published writes.
      for (ReplayingNode* node : {&running_node, &restarted_node}) node->purge_published_writes();
      ASSERT_EQ(restarted_node.describe_state(), running_node.describe_state()) << subset;
    }
  });
}

}  // namespace
}  // namespace holdfast

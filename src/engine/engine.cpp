#include "engine/engine.h"

#include "common/check.h"
#include "common/digest.h"
#include "engine/session_mirror.h"
#include "engine/session_server.h"
#include "request/commit_coordinator.h"

namespace holdfast {
namespace {

// Routes records and calls to the components. A follower has no SessionServer.
class Engine final : public ReplicatedState {
 public:
  Engine(Scheduler& scheduler, Random& random, EngineOptions options, PageStore& pages,
         std::string_view checkpoint)
      : options_(std::move(options)),
        transactions_(scheduler, pages, checkpoint),
        // Cached syntax trees count against the budget, so they get at most a sixteenth of it.
        sql_(transactions_,
             {.cache_capacity_bytes = std::min(sql::ProcessorOptions{}.cache_capacity_bytes,
                                               options_.limits.total_memory_limit / 8),
              .statement_memory_limit = options_.limits.statement_memory_limit,
              .initial_role_name = options_.initial_role_name}),
        environment_{.transactions = transactions_,
                     .sql = sql_,
                     .statement_pool = statement_pool_,
                     .random = random,
                     .database_name = options_.database_name,
                     .statement_memory_limit = options_.limits.statement_memory_limit,
                     .mark_changed = [this](Session& session) { mirror_.mark_changed(session); },
                     .signal_session =
                         [this](Session& sender, bool is_administrator, SessionId session_id,
                                sql::SessionSignal signal) {
                           return server_->signal_session(sender, is_administrator, session_id,
                                                          signal);
                         },
                     .find_next_session = [this](SessionId id) { return sessions_.find_next(id); }},
        commits_(transactions_, options_.standby_wait_timeout),
        mirror_(transactions_, sessions_, statement_pool_) {
    transactions_.transaction_memory_limit = options_.limits.transaction_memory_limit;
    transactions_.memory_budget.set_limit(options_.limits.total_memory_limit);
  }

  Lsn get_published_lsn() const override { return transactions_.versions.get_published_lsn(); }

  std::function<std::string()> capture_checkpoint() override {
    return transactions_.versions.capture_checkpoint();
  }

  std::uint64_t compute_digest() override {
    Digest digest;
    transactions_.versions.add_to_digest(digest);
    for (SessionId session_id{}; const Session* session = sessions_.find_next(session_id);) {
      session_id = session->id;
      std::string image;
      session->append_image(image);
      digest.add_values(session_id, image);
      transactions_.locks.add_to_digest(session_id, digest);
    }
    return digest.get_hash();
  }

  EngineStatistics get_statistics() const override {
    return {.session_count = sessions_.get_session_count(),
            .transaction_count = transactions_.locks.get_state().get_transaction_count(),
            .lock_count = transactions_.locks.get_state().get_lock_count(),
            .waiter_count = transactions_.locks.get_state().get_waiter_count(),
            .used_memory_size = transactions_.memory_budget.get_used_size(),
            .total_memory_limit = options_.limits.total_memory_limit,
            .requests = environment_.statistics};
  }

  std::optional<WallTime> find_oldest_transaction_time() const override {
    std::optional<WallTime> oldest_time;
    for (const Session* session : sessions_.list_sessions()) {
      if (session->transaction->block_state == BlockState::kIdle) continue;
      oldest_time =
          std::min(oldest_time.value_or(WallTime::max()), session->transaction->start_time);
    }
    return oldest_time;
  }

  void apply_frame(const Frame& frame) override {
    if (frame.header.is_durable_only) mirror_.discard_state();
    for (Decoder decoder(frame.records); !decoder.is_at_end();) {
      const auto record = decoder.read_value<Record>();
      if (record.record_class == RecordClass::kData) {
        apply_data_record(decode_value<DataRecord>(record.body), frame.header.position.lsn);
      } else if (record.record_class != RecordClass::kResidency) {
        mirror_.apply_record(record);
      }
      transactions_.scheduler.yield_if_due();
    }
  }

  void preload_pages(std::string_view records) override {
    for (Decoder decoder(records); !decoder.is_at_end(); transactions_.scheduler.yield_if_due()) {
      const auto record = decoder.read_value<Record>();
      if (record.record_class != RecordClass::kData) continue;
      const auto data_record = decode_value<DataRecord>(record.body);
      if (const auto* write = std::get_if<WriteRecord>(&data_record)) {
        transactions_.versions.get_pages().apply_residency_hint(
            {ResidencyHint::Kind::kLoaded, write->tree_id, write->key});
      }
    }
  }

  bool has_volatile_state() const override { return server_ || mirror_.is_complete(); }

  unsigned get_max_stall_count() const override {
    unsigned stall_count = 0;
    for (const Session* session : sessions_.list_sessions()) {
      if (session->progress->stall_count > stall_count && is_running_step(*session)) {
        stall_count = session->progress->stall_count;
      }
    }
    return std::min(stall_count, kMaxStallCount);
  }

  void start_epoch(PrimaryHost& host, EpochKind kind, Lsn published_lsn) override {
    const bool is_recovery = kind == EpochKind::kRecovery;
    HOLDFAST_CHECK(is_recovery ? !server_ : has_volatile_state());
    if (is_recovery) mirror_.discard_state();
    transactions_.set_record_writer(host.get_record_writer());
    transactions_.wait_for_stream_capacity = [&host] { host.wait_for_stream_capacity(); };
    mirror_.set_record_writer(host.get_record_writer());
    if (kind == EpochKind::kTakeoverAfterSilence) count_stall();
    transactions_.versions.start_epoch({published_lsn, is_recovery});
    commits_.set_commits_enabled(false);

    if (!server_) server_.emplace(host, options_, environment_, sessions_, mirror_, commits_);
  }

  void set_commits_enabled(bool is_enabled) override { commits_.set_commits_enabled(is_enabled); }

  std::optional<Lsn> get_oldest_pending_commit() const override {
    return transactions_.versions.get_table().get_oldest_pending_commit();
  }

  void publish_commits(Lsn lsn) override { transactions_.versions.publish_commits(lsn); }

  void finish_frame() override {
    // Sessions come first: the purge horizon assumes that followers know of closed cursors.
    mirror_.finish_frame();
    transactions_.versions.finish_frame();
  }

  void start_image_round(std::function<void()> pause_round) override {
    mirror_.start_image_round(std::move(pause_round));
  }

  void mirror_all_changes() override { mirror_.mark_all_changes(); }

  void become_follower() override {
    mirror_.become_follower();
    server_.reset();
    transactions_.locks.get_state().drop_primary_state();
    transactions_.wait_for_stream_capacity = [] {};
  }

  void handle_message(ClientId client_id, ClientMessage message) override {
    server_->handle_message(client_id, std::move(message));
  }

  void set_client_connected(ClientId client_id, bool is_connected) override {
    server_->set_client_connected(client_id, is_connected);
  }

 private:
  // A step that waits for a lock or for its commit cannot be why its primary is silent.
  bool is_running_step(const Session& session) const {
    const bool is_committed =
        session.progress->phase == Phase::kCommit && session.portals.get_slots().empty() &&
        transactions_.versions.get_table().find_transaction(session.id) == nullptr;
    return session.is_request_in_progress() && !is_committed && !commits_.is_prepared(session.id) &&
           transactions_.locks.get_state().find_waiter(session.id) == nullptr;
  }

  void count_stall() {
    for (Session* session : sessions_.list_sessions()) {
      if (!is_running_step(*session) || session->progress->stall_count > kMaxStallCount) continue;
      ++session->progress.edit().stall_count;
      mirror_.mark_changed(*session);
    }
  }

  void apply_data_record(const DataRecord& record, Lsn lsn) {
    const auto* epoch_start = std::get_if<EpochStartRecord>(&record);
    if (epoch_start != nullptr && epoch_start->is_recovery) mirror_.discard_state();
    transactions_.versions.apply_record(record, lsn);
  }

  EngineOptions options_;
  TransactionManager transactions_;
  sql::SqlProcessor sql_;
  StatementPool statement_pool_;
  SessionEnvironment environment_;
  CommitCoordinator commits_;
  SessionTable sessions_;
  SessionMirror mirror_;
  std::optional<SessionServer> server_;
};

}  // namespace

ReplicatedStateFactory make_engine_factory(Scheduler& scheduler, Random& random,
                                           EngineOptions options) {
  return [&scheduler, &random, options = std::move(options)](PageStore& pages,
                                                             std::string_view checkpoint) {
    return std::make_unique<Engine>(scheduler, random, options, pages, checkpoint);
  };
}

}  // namespace holdfast

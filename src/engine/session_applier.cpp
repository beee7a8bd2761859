#include "engine/session_applier.h"

#include <atomic>
#include <deque>
#include <exception>
#include <mutex>

#include "common/latch.h"
#include "common/prefetch.h"

namespace holdfast {
namespace {

constexpr std::size_t kBatchSize = std::size_t{32} << 10;
constexpr Duration kMaxBatchDelay = std::chrono::milliseconds(10);
// Beyond this backlog of a worker, the write thread applies the changes itself. That bounds the
// work of a takeover, and makes the frames behind them count as unapplied.
constexpr std::size_t kMaxQueuedSize = std::size_t{256} << 10;
// In changes. What a session points to can be prefetched only once the session is in the cache.
constexpr std::size_t kSessionPrefetchDistance = 4;
constexpr std::size_t kContentPrefetchDistance = 2;
constexpr std::size_t kMaxPrefetchedReplySize = 512;

// The first byte of a change has one bit for each of the most frequently changed parts.
void prefetch_changed_parts(const Session& session, std::string_view changes) {
  unsigned mask = changes.empty() ? 0 : changes.front() & 0x7F;
  SessionState::visit_parts(session, [&](const auto& part) {
    if ((mask & 1) != 0) prefetch_memory(&part, sizeof(part));
    mask >>= 1;
  });
  prefetch_memory(&session.staged_strings, sizeof(session.staged_strings));
  prefetch_memory(&session.transaction, 1);
  prefetch_memory(&session.memory_charge, 1);
  prefetch_memory(&session.last_record_time, 1);
}

// Measuring reads the whole session, so the size of a small one may lag by some small changes.
bool needs_measurement(const Session& session, std::size_t change_size) {
  constexpr std::size_t kSmallChangeSize = 1024;
  constexpr std::size_t kSmallSessionSize = std::size_t{16} << 10;
  constexpr std::uint64_t kRequestsPerMeasurement = 16;
  return change_size > kSmallChangeSize || session.memory_charge.get_size() == 0 ||
         session.memory_charge.get_size() > kSmallSessionSize ||
         to_integer(session.reply.get_sequence_number()) % kRequestsPerMeasurement == 0;
}

}  // namespace

struct SessionApplier::Batch {
  struct Change {
    Session* session = nullptr;  // Null for a dictionary entry.
    std::size_t offset = 0;      // In `bytes`.
    std::size_t size = 0;
    TimePoint receive_time;
    std::chrono::milliseconds elapsed_time{};
  };

  [[nodiscard]] std::size_t get_size() const {
    return bytes.size() + changes.size() * sizeof(Change) + ended_sessions.size() * sizeof(Session);
  }

  [[nodiscard]] std::string_view get_state(const Change& change) const {
    return std::string_view(bytes).substr(change.offset, change.size);
  }

  [[nodiscard]] const Change* find_session_change(std::size_t index) const {
    return index < changes.size() && changes[index].session != nullptr ? &changes[index] : nullptr;
  }

  void apply_changes(StatementPool& statement_pool, StreamDictionary& dictionary) const {
    for (std::size_t index = 0; index < changes.size(); ++index) {
      if (const Change* later = find_session_change(index + kSessionPrefetchDistance))
        prefetch_changed_parts(*later->session, get_state(*later));
      if (const Change* later = find_session_change(index + kContentPrefetchDistance))
        prefetch_memory(later->session->reply.get_accepted_bytes().data(),
                        std::min(2 * later->size, kMaxPrefetchedReplySize));
      const Change& change = changes[index];
      const std::string_view state = get_state(change);
      if (change.session == nullptr) {
        dictionary.apply_entry(decode_value<StreamDictionary::Entry>(state));
      } else {
        apply_session_content(*change.session, {change.session->id, change.elapsed_time, state},
                              change.receive_time, statement_pool, dictionary);
      }
    }
  }

  std::vector<Change> changes;
  std::string bytes;
  std::vector<std::unique_ptr<Session>> ended_sessions;
};

struct SessionApplier::SharedState {
  explicit SharedState(StatementPool& pool) : statement_pool(pool) {}

  std::unique_ptr<Batch> take_batch() {
    const std::lock_guard lock(queue_latch);
    if (batches.empty()) return nullptr;
    std::unique_ptr<Batch> batch = std::move(batches.front());
    batches.pop_front();
    queued_size -= batch->get_size();
    return batch;
  }

  // Either thread. Returns false if there was none.
  bool apply_next_batch() {
    const std::lock_guard lock(mutex);
    const std::unique_ptr<Batch> batch = take_batch();
    try {
      if (batch && !has_failed) batch->apply_changes(statement_pool, dictionary);
    } catch (const std::exception&) {
      failure = std::current_exception();
      has_failed = true;
    }
    return batch != nullptr;
  }

  void apply_batches() {
    while (apply_next_batch()) {
    }
  }

  void throw_if_failed() const {
    if (has_failed) std::rethrow_exception(failure);
  }

  std::mutex mutex;  // Guards the sessions and the next two members.
  StatementPool& statement_pool;
  StreamDictionary dictionary;
  std::exception_ptr failure;  // Constant while `has_failed`.
  std::atomic<bool> has_failed = false;
  Latch queue_latch;  // Guards `batches`.
  std::deque<std::unique_ptr<Batch>> batches;
  std::atomic<std::size_t> queued_size = 0;
};

SessionApplier::SessionApplier(EventLoop& loop, WorkerThread* thread, StatementPool& statement_pool)
    : thread_(thread),
      open_batch_(std::make_unique<Batch>()),
      shared_(std::make_shared<SharedState>(statement_pool)),
      submit_timer_(loop, [this] { submit_batch(); }) {}

SessionApplier::~SessionApplier() { discard_changes(); }

void SessionApplier::queue_change(Session& session, const SessionContent& content,
                                  TimePoint receive_time) {
  shared_->throw_if_failed();
  open_batch_->changes.push_back({&session, open_batch_->bytes.size(), content.state.size(),
                                  receive_time, content.elapsed_time});
  open_batch_->bytes += content.state;
  handle_queued_change();
}

void SessionApplier::queue_dictionary_entry(const StreamDictionary::Entry& entry) {
  const std::size_t offset = open_batch_->bytes.size();
  append_encoded(open_batch_->bytes, entry);
  open_batch_->changes.push_back({.offset = offset, .size = open_batch_->bytes.size() - offset});
  handle_queued_change();
}

void SessionApplier::queue_destruction(std::unique_ptr<Session> session) {
  open_batch_->ended_sessions.push_back(std::move(session));
  handle_queued_change();
}

void SessionApplier::handle_queued_change() {
  if (open_batch_->get_size() >= kBatchSize) return submit_batch();
  if (!submit_timer_.is_pending()) submit_timer_.start_after(kMaxBatchDelay);
}

void SessionApplier::close_batch() {
  submit_timer_.cancel();
  auto batch = std::exchange(open_batch_, std::make_unique<Batch>());
  open_batch_->changes.reserve(batch->changes.size());
  open_batch_->bytes.reserve(std::min(batch->bytes.size(), kBatchSize));
  const std::lock_guard lock(shared_->queue_latch);
  shared_->queued_size += batch->get_size();
  shared_->batches.push_back(std::move(batch));
}

void SessionApplier::submit_batch() {
  close_batch();
  if (thread_ == nullptr || shared_->queued_size > kMaxQueuedSize) return shared_->apply_batches();
  thread_->post_to_worker([shared = shared_] { shared->apply_batches(); });
}

void SessionApplier::run_exclusively(absl::FunctionRef<void(StatementPool&)> function) {
  const std::lock_guard lock(shared_->mutex);
  function(shared_->statement_pool);
}

void SessionApplier::drain_changes() {
  close_batch();
  shared_->apply_batches();
  shared_->throw_if_failed();
}

void SessionApplier::discard_changes() {
  close_batch();
  const std::lock_guard lock(shared_->mutex);
  while (shared_->take_batch()) {
  }
  shared_->has_failed = false;
}

void apply_session_content(Session& session, const SessionContent& content, TimePoint receive_time,
                           StatementPool& statement_pool, const StreamDictionary& dictionary) {
  const auto get_transaction = [&] {
    return std::tuple(session.transaction->block_state, session.transaction->start_time,
                      session.routing->transaction_id, session.routing->has_ddl);
  };
  const auto previous_transaction = get_transaction();
  session.apply_changes(content.state, statement_pool, dictionary);
  if (get_transaction() != previous_transaction ||
      needs_measurement(session, content.state.size())) {
    session.update_measurements();
    // A new primary would otherwise parse the settings of every session at once.
    std::ignore = session.get_settings();
  }
  session.last_record_time = receive_time;
  session.request_start_time = receive_time - content.elapsed_time;
}

}  // namespace holdfast

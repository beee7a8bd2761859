// Measures the time that the primary's engine takes for the booking mix, from request to sealed
// frame, on one thread and without a network, a WAL or a follower. Every answer is checked.
// Usage: engine_benchmark EMPTY_DIRECTORY [SERVICES [SESSIONS [THINK_STATEMENTS [BATCH [ROUNDS]]]]]
//
// The think time is a number of statements, so the open transactions and locks do not depend on the
// speed. The defaults are the peak: 81,840 statements take 1,364 ms at 60,000 a second.

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <deque>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "bench/answer_checker.h"
#include "bench/request_encoder.h"
#include "common/check.h"
#include "engine/engine.h"
#include "io/memory_prefaulter.h"
#include "io/system_disk.h"
#include "io/system_event_loop.h"
#include "io/system_random.h"

namespace holdfast::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr ClientId kClientId{1};
constexpr std::uint64_t kStatementsPerRound = 150'000;

struct Options {
  int service_count;
  int session_count;
  int think_statement_count;
  int batch_size;
  int round_count;
};

struct BenchmarkSession {
  SessionToken token;
  SequenceNumber sequence_number{};
  bench::Transaction transaction;
  Answer answer;
  std::uint64_t due_statement_count = 0;
};

class EngineBenchmark final : private PrimaryHost {
 public:
  EngineBenchmark(Scheduler& scheduler, PageStore& pages, const Options& options)
      : scheduler_(scheduler),
        options_(options),
        generator_(options.service_count, 1),
        checker_(options.service_count),
        sessions_(options.session_count) {
    EngineOptions engine_options;
    engine_options.initial_role_name = "bench";
    engine_options.initial_role_verifier = scram::make_verifier("password", "salt", 1);
    engine_ = make_engine_factory(scheduler, random_, engine_options)(pages, {});
    engine_->start_epoch(*this, EpochKind::kRecovery, {});
    engine_->set_commits_enabled(true);
    engine_->set_client_connected(kClientId, true);
  }

  void run_measurements() {
    for (BenchmarkSession& session : sessions_) open_session(session);
    run_file("schema.sql");
    run_file("load.sql");
    for (BenchmarkSession& session : sessions_) {
      run_request(session, encoder_.encode_preparation());
      idle_sessions_.push_back(&session);
    }
    for (int round = 0; round < options_.round_count; ++round) measure_round();
  }

 private:
  RecordWriter& get_record_writer() override { return writer_; }
  void send_message(ClientId, EngineMessage message, Lsn) override {
    messages_.push_back(std::move(message));
  }
  [[nodiscard]] ReplyPermit get_reply_permit() const override { return {}; }
  void wait_for_stream_capacity() override {}
  [[nodiscard]] bool has_stream_capacity() const override { return true; }
  [[nodiscard]] bool has_crashed_peer(const TaskLabel&) const override { return false; }
  [[nodiscard]] HistoryId get_history_id() const override { return {}; }

  // Lets the engine run, seals its frame and publishes the commits in it.
  void run_engine() {
    scheduler_.yield_now();
    engine_->finish_frame();
    const Lsn lsn = writer_.get_lsn();
    stream_size_ += writer_.get_records().size();
    writer_.start_frame(get_successor(lsn));
    if (engine_->get_oldest_pending_commit()) engine_->publish_commits(lsn);
  }

  EngineMessage call_engine(ClientMessage message) {
    engine_->handle_message(kClientId, std::move(message));
    while (messages_.empty()) run_engine();
    return std::exchange(messages_, {}).front();
  }

  void open_session(BenchmarkSession& session) {
    const EngineMessage reply =
        call_engine(OpenRequest{CallId{sessions_by_token_.size()}, "bench", "message", proof_, {}});
    session.token = std::get<OpenReply>(reply).token.value();
    sessions_by_token_[session.token] = &session;
  }

  static Request make_request(BenchmarkSession& session, std::string_view payload) {
    const SequenceNumber previous_number =
        std::exchange(session.sequence_number, get_successor(session.sequence_number));
    return {session.token, session.sequence_number, previous_number, {}, {}, std::string(payload)};
  }

  void run_request(BenchmarkSession& session, std::string_view payload) {
    const Reply reply = std::get<Reply>(call_engine(make_request(session, payload)));
    for (std::string_view input = reply.payload; !input.empty();) {
      HOLDFAST_CHECK(postgres::take_backend_message(input).type !=
                     postgres::BackendType::kErrorResponse);
    }
  }

  void run_file(const std::string& name) {
    std::ostringstream content;
    content << std::ifstream(std::filesystem::path(HOLDFAST_WORKLOAD_DIRECTORY) / name).rdbuf();
    std::string payload;
    postgres::append_query(
        payload, absl::StrReplaceAll(content.str(),
                                     {{":service_count", std::to_string(options_.service_count)}}));
    run_request(sessions_.front(), payload);
  }

  // Returns nullptr if every session waits.
  BenchmarkSession* take_due_session() {
    const auto take_front = [](std::deque<BenchmarkSession*>& sessions) {
      BenchmarkSession* session = sessions.front();
      sessions.pop_front();
      return session;
    };
    if (!ready_sessions_.empty()) return take_front(ready_sessions_);
    if (!thinking_sessions_.empty() &&
        (idle_sessions_.empty() ||
         thinking_sessions_.front()->due_statement_count <= statement_count_)) {
      return take_front(thinking_sessions_);
    }
    if (idle_sessions_.empty()) return nullptr;
    idle_sessions_.front()->transaction = generator_.generate_transaction();
    return take_front(idle_sessions_);
  }

  void check_reply(const Reply& reply) {
    BenchmarkSession& session = *sessions_by_token_.at(reply.token);
    for (std::string_view input = reply.payload; !input.empty();) {
      const auto [type, body] = postgres::take_backend_message(input);
      HOLDFAST_CHECK(type != postgres::BackendType::kErrorResponse);
      if (type == postgres::BackendType::kDataRow) {
        checker_.check_row(session.transaction, body, session.answer);
      } else if (type == postgres::BackendType::kCommandComplete) {
        AnswerChecker::check_tag(session.transaction, body, session.answer);
      } else if (type == postgres::BackendType::kReadyForQuery) {
        checker_.finish_answer(session.transaction, postgres::decode_ready_for_query(body),
                               session.answer);
      }
    }
    HOLDFAST_CHECK(session.answer.defect.empty());
    ++statement_count_;

    const StatementKind kind = session.transaction.statement;
    if (kind >= StatementKind::kCommit) {
      idle_sessions_.push_back(&session);
      return;
    }
    if (kind == StatementKind::kInsertBooking) {
      session.transaction.variables.booking_id = session.answer.booking_id;
    }
    session.transaction.statement = static_cast<StatementKind>(to_integer(kind) + 1);
    session.due_statement_count = statement_count_ + options_.think_statement_count;
    (get_definition(kind).is_followed_by_think_time ? thinking_sessions_ : ready_sessions_)
        .push_back(&session);
  }

  void measure_round() {
    const std::uint64_t first_count = statement_count_;
    stream_size_ = 0;
    std::chrono::duration<double, std::micro> engine_time{};
    std::vector<ClientMessage> batch;
    while (statement_count_ - first_count < kStatementsPerRound) {
      while (std::ssize(batch) < options_.batch_size) {
        BenchmarkSession* session = take_due_session();
        if (session == nullptr) break;
        session->answer = checker_.start_answer(session->transaction);
        batch.emplace_back(make_request(*session, encoder_.encode_statement(session->transaction)));
      }
      const Clock::time_point start_time = Clock::now();
      for (ClientMessage& message : batch) engine_->handle_message(kClientId, std::move(message));
      run_engine();
      engine_time += Clock::now() - start_time;
      batch.clear();
      for (const EngineMessage& message : messages_) check_reply(std::get<Reply>(message));
      messages_.clear();
    }
    const std::uint64_t count = statement_count_ - first_count;
    const EngineStatistics statistics = engine_->get_statistics();
    fmt::print("{:6.2f} us and {} stream bytes a statement; {} transactions, {} waiters\n",
               engine_time.count() / static_cast<double>(count), stream_size_ / count,
               statistics.transaction_count, statistics.waiter_count);
    std::ignore = std::fflush(stdout);
  }

  Scheduler& scheduler_;
  Options options_;
  SystemRandom random_;
  std::string proof_ =
      scram::ClientKeys("password", "salt", 1).compute_proof("message").client_proof;
  TransactionGenerator generator_;
  RequestEncoder encoder_{QueryProtocol::kPrepared, BookingIsolation::kSerializable};
  AnswerChecker checker_;
  std::vector<BenchmarkSession> sessions_;
  absl::flat_hash_map<SessionToken, BenchmarkSession*> sessions_by_token_;
  std::deque<BenchmarkSession*> idle_sessions_;
  std::deque<BenchmarkSession*> ready_sessions_;
  std::deque<BenchmarkSession*> thinking_sessions_;
  std::vector<EngineMessage> messages_;
  std::uint64_t statement_count_ = 0;
  std::uint64_t stream_size_ = 0;
  RecordWriter writer_{[] {}};
  std::unique_ptr<ReplicatedState> engine_;
};

}  // namespace
}  // namespace holdfast::bench

int main(int argument_count, char** arguments) {
  using namespace holdfast;
  if (argument_count < 2) {
    fmt::print(stderr,
               "Usage: {} EMPTY_DIRECTORY [SERVICES [SESSIONS [THINK_STATEMENTS [BATCH "
               "[ROUNDS]]]]]\n",
               arguments[0]);
    return 2;
  }
  const auto get_argument = [&](int index, int default_value) {
    return index < argument_count ? std::stoi(arguments[index]) : default_value;
  };
  const bench::Options options{get_argument(2, 2000), get_argument(3, 40'000),
                               get_argument(4, 81'840), get_argument(5, 4), get_argument(6, 8)};

  SystemEventLoop loop;
  Scheduler scheduler(loop,
                      [](const std::exception_ptr& failure) { std::rethrow_exception(failure); });
  SystemDisk disk(loop, scheduler, arguments[1]);
  MemoryPrefaulter prefaulter(loop, scheduler);
  const Task task = scheduler.start_task([&] {
    PageStore pages(scheduler, disk,
                    {.buffer_pool_size = std::size_t{4} << 30,
                     .prefault_memory = [&](std::span<std::byte> memory) {
                       prefaulter.prefault_memory(memory);
                     }});
    bench::EngineBenchmark(scheduler, pages, options).run_measurements();
    loop.request_stop();
  });
  loop.run_until_stopped();
}

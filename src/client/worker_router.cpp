#include "client/worker_router.h"

#include <algorithm>
#include <utility>

#include "protocol/silence_detector.h"

namespace holdfast {
namespace {

// The period of ClientOptions::min_worker_request_rate, and the delay after a failed connection.
constexpr Duration kRatePeriod = std::chrono::seconds(1);
// A new primary needs its cores for the backlog of the takeover, rather than for handshakes.
constexpr Duration kReconnectDelay = std::chrono::milliseconds(250);
// Beyond this backlog, requests use the main connection, which can send them in fragments.
constexpr std::size_t kMaxUnsentSize = std::size_t{256} << 10;
constexpr std::uint32_t kMaxWorkerCount = 4096;

}  // namespace

struct WorkerRouter::Worker {
  WorkerIndex index = 0;
  std::unique_ptr<Connection> connection;
  SessionId hello_session_id{};
  bool is_ready = false;  // The worker has the connection.
  std::size_t unanswered_count = 0;
  SilenceDetector silence_detector;
  // Without a connection: the requests in the period, which may start in the future.
  std::size_t request_count = 0;
  TimePoint period_start_time;
};

WorkerRouter::WorkerRouter(EventLoop& loop, const ClientOptions& options, PrimaryRouter& router,
                           std::function<void(WorkerIndex)> on_failure)
    : loop_(loop), options_(options), router_(router), on_failure_(std::move(on_failure)) {
  close_connections();
}

WorkerRouter::~WorkerRouter() = default;

std::optional<WorkerRouter::WorkerIndex> WorkerRouter::try_send_request(
    SessionId session_id, const RequestView& request) {
  if (workers_.empty() || !router_.has_direct_route()) return std::nullopt;
  Worker& worker = *workers_[assignment_ ? assignment_->get_worker_index(session_id) : 0];
  if (!worker.connection) count_request(worker, session_id);
  if (!worker.is_ready || worker.connection->get_unsent_size() > kMaxUnsentSize)
    return std::nullopt;
  append_client_envelope(encode_buffer_, request);
  worker.connection->send_message(encode_buffer_);
  clear_encode_buffer(encode_buffer_);
  ++worker.unanswered_count;
  if (!probe_timer_.is_pending()) probe_timer_.start_after(options_.heartbeat_interval);
  return worker.index;
}

void WorkerRouter::finish_request(WorkerIndex index) { --workers_[index]->unanswered_count; }

void WorkerRouter::close_connections() {
  workers_.clear();
  workers_.push_back(std::make_unique<Worker>());
  if (std::exchange(assignment_, std::nullopt))
    workers_.front()->period_start_time = loop_.get_time() + kReconnectDelay;
}

std::size_t WorkerRouter::count_ready_connections() const {
  return std::ranges::count_if(workers_, &Worker::is_ready);
}

void WorkerRouter::count_request(Worker& worker, SessionId session_id) {
  const TimePoint now = loop_.get_time();
  if (now < worker.period_start_time) return;
  if (now >= worker.period_start_time + kRatePeriod) {
    worker.period_start_time = now;
    worker.request_count = 0;
  }
  if (++worker.request_count < options_.min_worker_request_rate) return;
  worker.connection = router_.connect_to_worker(session_id);
  if (!worker.connection) return;
  worker.hello_session_id = session_id;
  worker.connection->set_handlers({
      .on_message = [this, &worker](std::string_view bytes) { handle_bytes(worker, bytes); },
      .on_closed = [this, &worker](CloseReason) { fail_connection(worker); },
  });
  if (!probe_timer_.is_pending()) probe_timer_.start_after(options_.heartbeat_interval);
}

void WorkerRouter::handle_bytes(Worker& worker, std::string_view bytes) {
  NodeEnvelope envelope;
  try {
    envelope = decode_value<NodeEnvelope>(bytes);
  } catch (const DecodeError&) {
    return fail_connection(worker);
  }
  if (worker.is_ready) return router_.handle_worker_envelope(envelope);
  const auto* assignment = std::get_if<WorkerAssignment>(&envelope);
  if (assignment == nullptr || assignment->slot_count == 0 ||
      assignment->worker_count > kMaxWorkerCount ||
      assignment_.value_or(*assignment) != *assignment) {
    return fail_connection(worker);
  }
  handle_assignment(worker, *assignment);
}

void WorkerRouter::handle_assignment(Worker& worker, const WorkerAssignment& assignment) {
  worker.is_ready = true;
  if (std::exchange(assignment_, assignment)) return;
  std::unique_ptr<Worker> first_worker = std::move(workers_.front());
  workers_.resize(assignment.worker_count);
  if (workers_.empty()) return;
  workers_[assignment.get_worker_index(worker.hello_session_id)] = std::move(first_worker);
  for (WorkerIndex index = 0; index < workers_.size(); ++index) {
    if (!workers_[index]) workers_[index] = std::make_unique<Worker>();
    workers_[index]->index = index;
  }
}

void WorkerRouter::fail_connection(Worker& worker) {
  worker = {.index = worker.index, .period_start_time = loop_.get_time() + kRatePeriod};
  on_failure_(worker.index);
}

// A lock wait can take any time, so a worker that sends nothing gets a heartbeat, which it answers.
void WorkerRouter::probe_connections() {
  const Duration interval = options_.heartbeat_interval;
  for (const std::unique_ptr<Worker>& worker : workers_) {
    if (!worker->connection || (worker->is_ready && worker->unanswered_count == 0)) continue;
    probe_timer_.start_after(interval);
    const Duration silence =
        worker->silence_detector.measure_silence(*worker->connection, interval);
    if (silence >=
        (worker->is_ready ? kMaxSilentIntervalCount * interval : options_.silence_timeout)) {
      fail_connection(*worker);
    } else if (worker->is_ready && silence > Duration::zero()) {
      worker->connection->send_message(encode_value(ClientEnvelope{ClientHeartbeat{}}));
    }
  }
}

}  // namespace holdfast

#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/primary_router.h"

namespace holdfast {

// Sends requests to the primary's workers without passing through its write thread.
//
// A worker connection is only a shortcut. It is opened once a worker gets enough requests, and
// carries only the first transmission of a request. Every other message, and every repetition, goes
// through the PrimaryRouter, which also receives the envelopes of these connections.
class WorkerRouter {
 public:
  using WorkerIndex = std::uint32_t;

  // `options` and `router` must outlive this object. After `on_failure`, the unanswered requests of
  // that worker must be sent again, without finish_request().
  WorkerRouter(EventLoop& loop, const ClientOptions& options, PrimaryRouter& router,
               std::function<void(WorkerIndex)> on_failure);
  WorkerRouter(const WorkerRouter&) = delete;
  WorkerRouter& operator=(const WorkerRouter&) = delete;
  ~WorkerRouter();

  // Returns nothing, and sends nothing, if the session's worker has no usable connection.
  [[nodiscard]] std::optional<WorkerIndex> try_send_request(SessionId session_id,
                                                            const RequestView& request);
  // Called when a request that was sent to that worker is answered or abandoned.
  void finish_request(WorkerIndex index);
  // Closes every connection and forgets its requests, without calling `on_failure`.
  void close_connections();
  [[nodiscard]] std::size_t count_ready_connections() const;

 private:
  struct Worker;

  void count_request(Worker& worker, SessionId session_id);
  void handle_bytes(Worker& worker, std::string_view bytes);
  void handle_assignment(Worker& worker, const WorkerAssignment& assignment);
  void fail_connection(Worker& worker);
  void probe_connections();

  EventLoop& loop_;
  const ClientOptions& options_;
  PrimaryRouter& router_;
  std::function<void(WorkerIndex)> on_failure_;
  // Until the first connection has brought the assignment, all sessions count as one worker's.
  std::optional<WorkerAssignment> assignment_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::string encode_buffer_;
  Timer probe_timer_{loop_, [this] { probe_connections(); }};
};

}  // namespace holdfast

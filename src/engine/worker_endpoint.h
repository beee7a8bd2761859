#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/network.h"
#include "engine/reply_permit.h"
#include "protocol/session_envelopes.h"

namespace holdfast {

// A worker's end of its connections to clients, at most one for each. It holds their messages in
// numbered batches, and sends a batch only with a permit from the write thread.
//
// Dropping a connection or its messages is always safe: the client then repeats its requests on its
// main connection. Thread safety: the worker owns the object, and must call close_connections()
// before another thread destroys it.
class WorkerEndpoint {
 public:
  using BatchNumber = std::uint64_t;
  struct ReceivedRequest {
    ClientId client_id;
    Request request;
  };
  // Gets the first request of a loop iteration at once, and the others together.
  using RequestHandler = std::function<void(std::span<ReceivedRequest> requests)>;

  WorkerEndpoint(EventLoop& loop, RequestHandler on_requests)
      : loop_(loop), on_requests_(std::move(on_requests)) {}

  // Precondition: `connection` has left its loop after its WorkerHello.
  void adopt_connection(ClientId client_id, std::unique_ptr<Connection> connection,
                        const WorkerAssignment& assignment);
  void close_connection(ClientId client_id) { clients_.erase(client_id); }
  void close_connections();

  // Adds `message` to the open batch.
  void hold_message(ClientId client_id, const EngineMessageView& message);
  // Closes the open batch and returns its number, or returns nothing if no permit is needed.
  [[nodiscard]] std::optional<BatchNumber> close_batch();
  // Sends the batches up to `number`. If `permit` has expired, it keeps them and returns false; the
  // next batch, even if empty, then needs a permit.
  // Precondition: `permit` covers the records that preceded those batches.
  [[nodiscard]] bool send_batches(BatchNumber number, const ReplyPermit& permit);
  // Sends `message` at once, unless `permit` has expired. Precondition: `permit` covers it.
  [[nodiscard]] bool try_send_message(ClientId client_id, const EngineMessageView& message,
                                      const ReplyPermit& permit);

 private:
  struct Client {
    std::unique_ptr<Connection> connection;
    Position sent_position;  // Of the last CommitNotice.
  };

  struct Batch {
    struct Message {
      ClientId client_id;
      std::size_t size;
    };
    std::vector<Message> messages;
    std::string bytes;  // The encoded EngineMessages.
  };

  void handle_bytes(ClientId client_id, std::string_view bytes);
  void deliver_requests();
  [[nodiscard]] bool has_expired(const ReplyPermit& permit) const;
  void send_batch(const Batch& batch, const ReplyPermit& permit);
  void send_encoded_message(ClientId client_id, std::string_view bytes, const ReplyPermit& permit);

  EventLoop& loop_;
  RequestHandler on_requests_;
  absl::btree_map<ClientId, Client> clients_;
  std::vector<ReceivedRequest> received_requests_;
  Timer delivery_timer_{loop_, [this] { deliver_requests(); }};
  Batch open_batch_;
  std::deque<Batch> closed_batches_;
  std::vector<Batch> spare_batches_;
  BatchNumber sent_batch_count_ = 0;
  bool needs_new_permit_ = false;
  std::string encode_buffer_;
  std::string message_buffer_;
};

}  // namespace holdfast

#include "engine/worker_endpoint.h"

#include <array>
#include <utility>

namespace holdfast {
namespace {

constexpr std::size_t kMaxSpareBatchCount = 8;
constexpr std::size_t kMaxSpareBatchSize = 2 * kChunkSize;

}  // namespace

void WorkerEndpoint::adopt_connection(ClientId client_id, std::unique_ptr<Connection> connection,
                                      const WorkerAssignment& assignment) {
  connection->join_loop(loop_);
  connection->set_handlers({
      .on_message = [this, client_id](std::string_view bytes) { handle_bytes(client_id, bytes); },
      .on_closed = [this, client_id](CloseReason) { close_connection(client_id); },
  });
  connection->send_message(encode_value(NodeEnvelope{assignment}));
  clients_[client_id] = {.connection = std::move(connection)};
}

void WorkerEndpoint::close_connections() {
  clients_.clear();
  received_requests_.clear();
  delivery_timer_.cancel();
}

void WorkerEndpoint::handle_bytes(ClientId client_id, std::string_view bytes) {
  ClientEnvelope envelope;
  try {
    envelope = decode_value<ClientEnvelope>(bytes);
  } catch (const DecodeError&) {
    return close_connection(client_id);
  }
  if (auto* request = std::get_if<Request>(std::get_if<ClientMessage>(&envelope))) {
    received_requests_.push_back({client_id, std::move(*request)});
    if (delivery_timer_.is_pending()) return;
    // First, so that the later requests join the round that this one starts.
    delivery_timer_.start_soon();
    deliver_requests();
  } else if (std::holds_alternative<ClientHeartbeat>(envelope)) {
    clients_.at(client_id).connection->send_message(encode_value(NodeEnvelope{WorkerHeartbeat{}}));
  } else {
    close_connection(client_id);
  }
}

void WorkerEndpoint::deliver_requests() {
  if (received_requests_.empty()) return;
  on_requests_(received_requests_);
  received_requests_.clear();
}

void WorkerEndpoint::hold_message(ClientId client_id, const EngineMessageView& message) {
  const std::size_t offset = open_batch_.bytes.size();
  append_encoded(open_batch_.bytes, message);
  open_batch_.messages.push_back({client_id, open_batch_.bytes.size() - offset});
}

std::optional<WorkerEndpoint::BatchNumber> WorkerEndpoint::close_batch() {
  if (!std::exchange(needs_new_permit_, false) && open_batch_.messages.empty()) return std::nullopt;
  closed_batches_.push_back(std::exchange(open_batch_, {}));
  if (!spare_batches_.empty()) {
    open_batch_ = std::move(spare_batches_.back());
    spare_batches_.pop_back();
  }
  return sent_batch_count_ + closed_batches_.size();
}

bool WorkerEndpoint::send_batches(BatchNumber number, const ReplyPermit& permit) {
  if (has_expired(permit)) {
    needs_new_permit_ = true;
    return false;
  }
  for (; sent_batch_count_ < number; ++sent_batch_count_, closed_batches_.pop_front()) {
    Batch& batch = closed_batches_.front();
    send_batch(batch, permit);
    if (spare_batches_.size() == kMaxSpareBatchCount || batch.bytes.capacity() > kMaxSpareBatchSize)
      continue;
    batch.messages.clear();
    batch.bytes.clear();
    spare_batches_.push_back(std::move(batch));
  }
  return true;
}

bool WorkerEndpoint::try_send_message(ClientId client_id, const EngineMessageView& message,
                                      const ReplyPermit& permit) {
  if (has_expired(permit)) return false;
  append_encoded(message_buffer_, message);
  send_encoded_message(client_id, message_buffer_, permit);
  clear_encode_buffer(message_buffer_);
  return true;
}

// The process may have paused since the write thread checked the permit.
bool WorkerEndpoint::has_expired(const ReplyPermit& permit) const {
  return loop_.get_time() >= permit.expiry_time;
}

void WorkerEndpoint::send_batch(const Batch& batch, const ReplyPermit& permit) {
  std::string_view remaining_bytes = batch.bytes;
  for (const auto& [client_id, size] : batch.messages) {
    send_encoded_message(client_id, remaining_bytes.substr(0, size), permit);
    remaining_bytes.remove_prefix(size);
  }
}

void WorkerEndpoint::send_encoded_message(ClientId client_id, std::string_view bytes,
                                          const ReplyPermit& permit) {
  const auto entry = clients_.find(client_id);
  if (entry == clients_.end()) return;
  Client& client = entry->second;
  if (client.sent_position < permit.last_commit.position) {
    client.sent_position = permit.last_commit.position;
    append_encoded(encode_buffer_, NodeEnvelope{permit.last_commit});
    client.connection->send_message(encode_buffer_);
    encode_buffer_.clear();
  }
  append_message_stamp(encode_buffer_, permit.epoch);
  client.connection->send_message_parts(std::array<std::string_view, 2>{encode_buffer_, bytes});
  encode_buffer_.clear();
}

}  // namespace holdfast

#pragma once

#include <absl/strings/escaping.h>
#include <sys/socket.h>

#include <array>
#include <functional>
#include <stdexcept>
#include <string>

#include "gateway/gateway_worker.h"
#include "protocol/postgres_startup.h"

namespace holdfast::testing {

// Throws std::runtime_error if `is_done` does not hold within 20 seconds.
inline void run_until(SystemEventLoop& loop, const std::function<bool()>& is_done) {
  const TimePoint deadline = loop.get_time() + std::chrono::seconds(20);
  Timer stop_timer(loop, [&] { loop.request_stop(); });
  while (!is_done()) {
    if (loop.get_time() > deadline) throw std::runtime_error("condition did not hold in 20 s");
    stop_timer.start_soon();
    loop.run_until_stopped();
  }
}

// A PostgreSQL client on a socket pair. It runs the gateway's loop whenever it would block.
class TestApplication {
 public:
  TestApplication(SystemEventLoop& loop, GatewayWorker& worker) : loop_(loop) {
    std::array<int, 2> descriptors{};
    if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()) != 0) {
      throw_system_error("cannot create a socket pair");
    }
    descriptor_ = FileDescriptor(descriptors[0]);
    worker.serve_socket(std::make_unique<TcpSocket>(loop, FileDescriptor(descriptors[1])));
  }

  // Sends what the socket accepts now, and removes it from `bytes`.
  void send_available(std::string_view& bytes) {
    const ssize_t size = send(descriptor_.get_value(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (size > 0) bytes.remove_prefix(size);
  }

  void send_bytes(std::string_view bytes) {
    run_until(loop_, [&] {
      send_available(bytes);
      return bytes.empty();
    });
  }

  void send_packet(const postgres::StartupPacket& packet) {
    std::string output;
    postgres::append_startup_packet(output, packet);
    send_bytes(output);
  }

  // Returns fewer than `size` bytes only if the gateway closed the connection.
  std::string read_bytes(std::size_t size) {
    std::string bytes(size, '\0');
    std::size_t offset = 0;
    run_until(loop_, [&] {
      if (offset == size) return true;
      const ssize_t count = recv(descriptor_.get_value(), &bytes[offset], size - offset, 0);
      if (count > 0) offset += count;
      return offset == size || count == 0 || (count < 0 && errno != EAGAIN);
    });
    bytes.resize(offset);
    return bytes;
  }

  bool read_end_of_stream() { return read_bytes(1).empty(); }

  // The body is valid until the next call.
  postgres::BackendMessage read_message() {
    message_ = read_bytes(postgres::kHeaderSize);
    message_ += read_bytes(postgres::peek_message_size(message_).value() - message_.size());
    std::string_view input = message_;
    return postgres::take_backend_message(input);
  }

  // Skips to the next ErrorResponse, and returns "<severity> <SQLSTATE>".
  std::string read_error() {
    const auto fields = postgres::decode_error(skip_to(postgres::BackendType::kErrorResponse));
    return std::string(fields.severity) + " " + std::string(fields.sqlstate);
  }

  // Runs the exchange up to the salt, and returns the message that carries the proof.
  std::string start_login(std::string_view password) {
    send_packet(postgres::StartupMessage{
        .parameters = {{"user", "agent"}, {"database", "main"}, {"TimeZone", "UTC"}}});
    read_message();
    std::string output;
    postgres::append_sasl_initial_response(output, {scram::kMechanismName, "n,,n=,r=nonce"});
    send_bytes(std::exchange(output, {}));
    const std::string challenge(read_message().body.substr(4));
    const std::string response = "c=biws," + challenge.substr(0, challenge.find(','));
    const scram::Proof proof = scram::ClientKeys(password, "salt", 2)
                                   .compute_proof("n=,r=nonce," + challenge + "," + response);
    postgres::append_message(output, postgres::FrontendType::kPassword,
                             response + ",p=" + absl::Base64Escape(proof.client_proof));
    return output;
  }

  postgres::BackendKeyData finish_login(std::string_view proof_message) {
    send_bytes(proof_message);
    const auto key =
        postgres::decode_backend_key_data(skip_to(postgres::BackendType::kBackendKeyData));
    skip_to(postgres::BackendType::kReadyForQuery);
    return key;
  }

  postgres::BackendKeyData log_in() { return finish_login(start_login("password")); }
  void close_socket() { descriptor_ = {}; }

 private:
  std::string_view skip_to(postgres::BackendType type) {
    while (true) {
      if (const auto message = read_message(); message.type == type) return message.body;
    }
  }

  SystemEventLoop& loop_;
  FileDescriptor descriptor_;
  std::string message_;
};

}  // namespace holdfast::testing

#pragma once

#include <openssl/bio.h>

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "io/tls_context.h"

namespace holdfast {

// One TLS connection as a filter without I/O: the owner supplies the ciphertext that arrived, and
// sends the ciphertext that it is given.
class TlsStream {
 public:
  enum class State : std::uint8_t { kHandshake, kOpen, kClosedByPeer, kFailed };

  static constexpr std::size_t kMaxRecordSize = 16384;
  // Far below the 2^24.5 records that RFC 8446 allows for one AES-GCM key.
  static constexpr std::uint64_t kDefaultBytesPerKey = std::uint64_t{16} << 30;

  // `send_ciphertext` is called from within the functions below.
  TlsStream(const TlsContext& context, std::function<void(std::string_view)> send_ciphertext,
            std::uint64_t bytes_per_key = kDefaultBytesPerKey);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;
  ~TlsStream();

  [[nodiscard]] State get_state() const { return state_; }
  // Precondition: the state is kFailed.
  [[nodiscard]] const std::string& get_failure() const { return failure_; }
  // Returns whether the handshake selected a protocol with ALPN.
  [[nodiscard]] bool has_application_protocol() const;
  [[nodiscard]] bool awaits_client_hello() const;
  [[nodiscard]] TlsPurpose get_purpose() const { return purpose_; }

  // Advances the handshake, and returns the plaintext of all records that are now complete. The
  // result is valid until the thread's next call on any stream.
  std::string_view decrypt_input(std::string_view ciphertext);

  // These replace decrypt_input() in the state kHandshake. Any thread may run the first, while the
  // owner at most queues plaintext and reads the state. The second returns the unconsumed input.
  void compute_handshake_step(std::string ciphertext);
  [[nodiscard]] std::string finish_handshake_step();

  // Collects `plaintext`, so that consecutive calls share a record. Encrypts only once the
  // collected size reaches kMaxRecordSize.
  void queue_plaintext(std::string_view plaintext);
  [[nodiscard]] std::size_t get_queued_size() const { return queued_plaintext_.size(); }
  // Encrypts the queued plaintext, unless the handshake is incomplete.
  void flush_plaintext();
  // Flushes, and tells the peer that nothing follows.
  void close_stream();

 private:
  struct HandshakeStep {
    std::string remaining_input;
    std::string output;
    State next_state = State::kHandshake;
  };

  static int read_ciphertext(BIO* bio, char* buffer, std::size_t capacity, std::size_t* size);
  static int write_ciphertext(BIO* bio, const char* bytes, std::size_t size, std::size_t* written);
  static const BIO_METHOD* get_bio_method();

  void encrypt_plaintext(std::string_view plaintext);
  // Returns the next state.
  [[nodiscard]] State handle_error(int result);

  std::function<void(std::string_view)> send_ciphertext_;
  std::unique_ptr<SSL, void (*)(SSL*)> connection_;
  TlsPurpose purpose_;
  std::uint64_t bytes_per_key_;
  std::uint64_t bytes_with_current_key_ = 0;
  State state_ = State::kHandshake;
  std::string failure_;
  std::string queued_plaintext_;
  std::unique_ptr<HandshakeStep> step_;
  std::string_view unread_ciphertext_;  // During decrypt_input().
};

// Logs a warning about `stream`, at most once in 10 s for the thread.
void log_tls_failure(const TlsStream& stream, int descriptor);

}  // namespace holdfast

#include "io/tls_stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <chrono>
#include <vector>

#include "common/check.h"
#include "io/remote_endpoint.h"

namespace holdfast {
namespace {

// A misconfigured peer reconnects many times a second.
constexpr std::chrono::seconds kMinWarningInterval{10};

std::string describe_peer(int descriptor) {
  const std::optional<RemoteEndpoint> endpoint = find_remote_endpoint(descriptor);
  return endpoint ? fmt::format("{} port {}", endpoint->host, endpoint->port)
                  : "a local or disconnected peer";
}

}  // namespace

TlsStream::TlsStream(const TlsContext& context,
                     std::function<void(std::string_view)> send_ciphertext,
                     std::uint64_t bytes_per_key)
    : send_ciphertext_(std::move(send_ciphertext)),
      connection_(context.create_connection(), SSL_free),
      purpose_(context.get_purpose()),
      bytes_per_key_(bytes_per_key) {
  BIO* bio = BIO_new(get_bio_method());
  HOLDFAST_CHECK(connection_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(connection_.get(), bio, bio);
  if (context.is_server()) {
    SSL_set_accept_state(connection_.get());
  } else {
    SSL_set_connect_state(connection_.get());
  }
}

TlsStream::~TlsStream() = default;

bool TlsStream::has_application_protocol() const {
  const unsigned char* name = nullptr;
  unsigned int size = 0;
  SSL_get0_alpn_selected(connection_.get(), &name, &size);
  return size > 0;
}

bool TlsStream::awaits_client_hello() const {
  return SSL_is_server(connection_.get()) == 1 && SSL_get_state(connection_.get()) == TLS_ST_BEFORE;
}

std::string_view TlsStream::decrypt_input(std::string_view ciphertext) {
  if (state_ > State::kOpen) return {};
  // The first record may have begun in an earlier call.
  thread_local std::vector<char> plaintext;
  plaintext.resize(std::max(plaintext.size(), ciphertext.size() + kMaxRecordSize));
  unread_ciphertext_ = ciphertext;
  std::size_t size = 0;
  ERR_clear_error();
  do {
    std::size_t record_size = 0;
    const int result = SSL_read_ex(connection_.get(), plaintext.data() + size,
                                   plaintext.size() - size, &record_size);
    if (state_ == State::kHandshake && SSL_is_init_finished(connection_.get()) == 1) {
      state_ = State::kOpen;
    }
    if (result != 1) {
      state_ = handle_error(result);
      break;
    }
    size += record_size;
  } while (!unread_ciphertext_.empty());
  unread_ciphertext_ = {};
  return {plaintext.data(), size};
}

void TlsStream::compute_handshake_step(std::string ciphertext) {
  step_ = std::make_unique<HandshakeStep>(HandshakeStep{std::move(ciphertext)});
  std::string& input = step_->remaining_input;
  unread_ciphertext_ = input;
  ERR_clear_error();
  const int result = SSL_do_handshake(connection_.get());
  step_->next_state = result == 1 ? State::kOpen : handle_error(result);
  input.erase(0, input.size() - std::exchange(unread_ciphertext_, {}).size());
}

std::string TlsStream::finish_handshake_step() {
  const std::unique_ptr<HandshakeStep> step = std::move(step_);
  state_ = step->next_state;
  if (!step->output.empty()) send_ciphertext_(step->output);
  return std::move(step->remaining_input);
}

void TlsStream::queue_plaintext(std::string_view plaintext) {
  if (state_ > State::kOpen) return;
  if (state_ == State::kOpen && get_queued_size() + plaintext.size() >= kMaxRecordSize) {
    if (const std::size_t queued_size = get_queued_size(); queued_size > 0) {
      const std::size_t missing_size = kMaxRecordSize - std::min(queued_size, kMaxRecordSize);
      queued_plaintext_.append(plaintext.substr(0, missing_size));
      plaintext.remove_prefix(missing_size);
      flush_plaintext();
    }
    const std::size_t whole_records_size = plaintext.size() - plaintext.size() % kMaxRecordSize;
    encrypt_plaintext(plaintext.substr(0, whole_records_size));
    plaintext.remove_prefix(whole_records_size);
  }
  queued_plaintext_.append(plaintext);
}

void TlsStream::flush_plaintext() {
  if (state_ == State::kHandshake) return;
  encrypt_plaintext(queued_plaintext_);
  // An idle connection holds no buffer.
  std::string().swap(queued_plaintext_);
}

void TlsStream::close_stream() {
  flush_plaintext();
  if (state_ == State::kOpen) SSL_shutdown(connection_.get());
}

int TlsStream::read_ciphertext(BIO* bio, char* buffer, std::size_t capacity, std::size_t* size) {
  std::string_view& ciphertext = static_cast<TlsStream*>(BIO_get_data(bio))->unread_ciphertext_;
  BIO_clear_retry_flags(bio);
  *size = ciphertext.copy(buffer, capacity);
  ciphertext.remove_prefix(*size);
  if (*size > 0) return 1;
  BIO_set_retry_read(bio);
  return 0;
}

int TlsStream::write_ciphertext(BIO* bio, const char* bytes, std::size_t size,
                                std::size_t* written) {
  auto& stream = *static_cast<TlsStream*>(BIO_get_data(bio));
  BIO_clear_retry_flags(bio);
  if (stream.step_) {
    stream.step_->output.append(bytes, size);
  } else {
    stream.send_ciphertext_({bytes, size});
  }
  *written = size;
  return 1;
}

const BIO_METHOD* TlsStream::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsStream");
    BIO_meth_set_read_ex(method, read_ciphertext);
    BIO_meth_set_write_ex(method, write_ciphertext);
    BIO_meth_set_ctrl(
        method, [](BIO*, int command, auto, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return kMethod;
}

void TlsStream::encrypt_plaintext(std::string_view plaintext) {
  if (plaintext.empty() || state_ != State::kOpen) return;
  if (bytes_with_current_key_ >= bytes_per_key_ &&
      SSL_version(connection_.get()) >= TLS1_3_VERSION) {
    SSL_key_update(connection_.get(), SSL_KEY_UPDATE_NOT_REQUESTED);
    bytes_with_current_key_ = 0;
  }
  bytes_with_current_key_ += plaintext.size();
  std::size_t written_size = 0;
  const int result =
      SSL_write_ex(connection_.get(), plaintext.data(), plaintext.size(), &written_size);
  // The output never blocks, so a write that is incomplete has failed.
  if (result != 1) {
    state_ = State::kFailed;
    failure_ = take_openssl_error();
  }
}

TlsStream::State TlsStream::handle_error(int result) {
  const int error = SSL_get_error(connection_.get(), result);
  if (error == SSL_ERROR_WANT_READ) return state_;
  failure_ = describe_verification_failure(*connection_).value_or(take_openssl_error());
  return error == SSL_ERROR_ZERO_RETURN ? State::kClosedByPeer : State::kFailed;
}

void log_tls_failure(const TlsStream& stream, int descriptor) {
  thread_local std::chrono::steady_clock::time_point next_warning_time;
  const auto now = std::chrono::steady_clock::now();
  if (now < next_warning_time) return;
  next_warning_time = now + kMinWarningInterval;
  spdlog::warn("TLS with {} failed: {}", describe_peer(descriptor), stream.get_failure());
}

}  // namespace holdfast

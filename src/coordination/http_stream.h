#pragma once

#include <boost/asio/ssl.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <optional>

#include "io/tls_context.h"

namespace holdfast {

// An Asio stream over TCP that is plaintext until start_tls(). The timeout of get_tcp_stream()
// covers every operation.
class HttpStream {
 public:
  explicit HttpStream(boost::beast::tcp_stream tcp_stream) : tcp_stream_(std::move(tcp_stream)) {}
  HttpStream(const HttpStream&) = delete;
  HttpStream& operator=(const HttpStream&) = delete;

  boost::beast::tcp_stream& get_tcp_stream() { return tcp_stream_; }

  // Has no effect without a `context`. Throws boost::system::system_error, or std::runtime_error if
  // the peer's certificate is rejected.
  boost::asio::awaitable<void> start_tls(const std::optional<TlsContext>& context);

  // NOLINTBEGIN(readability-identifier-naming,misc-no-recursion): Asio's stream requirements.
  using executor_type = boost::beast::tcp_stream::executor_type;
  executor_type get_executor() { return tcp_stream_.get_executor(); }

  template <typename Buffers, typename Handler>
  void async_read_some(const Buffers& buffers, Handler&& handler) {
    if (tls_stream_) {
      tls_stream_->async_read_some(buffers, std::forward<Handler>(handler));
    } else {
      tcp_stream_.async_read_some(buffers, std::forward<Handler>(handler));
    }
  }

  template <typename Buffers, typename Handler>
  void async_write_some(const Buffers& buffers, Handler&& handler) {
    if (tls_stream_) {
      tls_stream_->async_write_some(buffers, std::forward<Handler>(handler));
    } else {
      tcp_stream_.async_write_some(buffers, std::forward<Handler>(handler));
    }
  }
  // NOLINTEND(readability-identifier-naming,misc-no-recursion)

 private:
  boost::beast::tcp_stream tcp_stream_;
  std::optional<boost::asio::ssl::stream<boost::beast::tcp_stream&>> tls_stream_;
};

}  // namespace holdfast

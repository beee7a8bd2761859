#include "coordination/http_stream.h"

#include <stdexcept>

namespace holdfast {

// Not inline: GCC 12 names the fields of a coroutine's frame differently in each translation unit,
// which is a violation of the one-definition rule under link-time optimization.
boost::asio::awaitable<void> HttpStream::start_tls(const std::optional<TlsContext>& context) {
  if (!context) co_return;
  tls_stream_.emplace(tcp_stream_, context->create_connection());
  const auto side = context->is_server() ? boost::asio::ssl::stream_base::server
                                         : boost::asio::ssl::stream_base::client;
  try {
    co_await tls_stream_->async_handshake(side, boost::asio::use_awaitable);
  } catch (const boost::system::system_error&) {
    const auto failure = describe_verification_failure(*tls_stream_->native_handle());
    if (failure) throw std::runtime_error(*failure);
    throw;
  }
}

}  // namespace holdfast

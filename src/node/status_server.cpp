#include "node/status_server.h"

#include <spdlog/spdlog.h>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <nlohmann/json.hpp>

#include "io/socket_address.h"
#include "io/tcp_acceptor.h"
#include "node/asio_thread.h"
#include "node/http_stream.h"

namespace holdfast {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;

namespace {

constexpr std::chrono::seconds kRequestTimeout{10};
constexpr std::chrono::milliseconds kAcceptRetryDelay{20};
// Each runs one connection at a time, which bounds the descriptors and memory of the server.
constexpr int kHandlerCount = 32;

}  // namespace

class StatusServer::Implementation : public std::enable_shared_from_this<Implementation> {
 public:
  Implementation(SystemEventLoop& loop, const std::string& address,
                 std::optional<TlsContext> tls_context, std::function<nlohmann::json()> get_status)
      : loop_(loop), tls_context_(std::move(tls_context)), get_status_(std::move(get_status)) {
    acceptor_.assign(SocketAddress(address).get_family() == AF_INET6 ? tcp::v6() : tcp::v4(),
                     open_listening_socket(address, PortSharing::kExclusive).release_value());
  }

  void start_handlers() {
    for (int index = 0; index < kHandlerCount; ++index) {
      asio::co_spawn(context_, run_handler(), asio::detached);
    }
  }

 private:
  asio::awaitable<void> run_handler() {
    for (;;) {
      auto [error, socket] = co_await acceptor_.async_accept(asio::as_tuple(asio::use_awaitable));
      if (error) {
        asio::steady_timer timer(context_, kAcceptRetryDelay);
        co_await timer.async_wait(asio::use_awaitable);
      } else {
        HttpStream stream(beast::tcp_stream(std::move(socket)));
        stream.get_tcp_stream().expires_after(kRequestTimeout);
        if (co_await accept_tls(stream)) co_await answer_request(stream);
      }
    }
  }

  asio::awaitable<bool> accept_tls(HttpStream& stream) {
    try {
      co_await stream.start_tls(tls_context_);
    } catch (const std::runtime_error& error) {
      spdlog::debug("TLS on the status address failed: {}", error.what());
      co_return false;
    }
    co_return true;
  }

  asio::awaitable<void> answer_request(HttpStream& stream) {
    beast::flat_buffer buffer;
    http::request<http::empty_body> request;
    const auto [error, size] =
        co_await http::async_read(stream, buffer, request, asio::as_tuple(asio::use_awaitable));

    http::response<http::string_body> response;
    if (!error && request.method() == http::verb::get && request.target() == kStatusPath) {
      response.body() = co_await fetch_status();
    } else {
      response.result(error ? http::status::bad_request : http::status::not_found);
      response.body() = R"({"error":"expected GET /status"})";
    }
    response.body() += '\n';
    response.set(http::field::content_type, "application/json");
    response.keep_alive(false);
    response.prepare_payload();
    co_await http::async_write(stream, response, asio::as_tuple(asio::use_awaitable));
  }

  // The timer serves as an event. It and `text` live as long as the server, because the coroutine
  // resumes only when the callback cancels the timer.
  asio::awaitable<std::string> fetch_status() {
    std::string text;
    asio::steady_timer completion(context_, asio::steady_timer::time_point::max());
    loop_.post_callback([weak_self = weak_from_this(), &text, &completion] {
      const auto self = weak_self.lock();
      if (!self) return;
      nlohmann::json status = self->get_status_();
      status["pid"] = getpid();
      asio::post(self->context_, [&text, &completion, status = std::move(status)] {
        text = status.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
        completion.cancel();
      });
    });
    co_await completion.async_wait(asio::as_tuple(asio::use_awaitable));
    co_return text;
  }

  SystemEventLoop& loop_;
  std::optional<TlsContext> tls_context_;
  std::function<nlohmann::json()> get_status_;
  asio::io_context context_;
  tcp::acceptor acceptor_{context_};
  AsioThread thread_{context_, "status-server"};
};

StatusServer::StatusServer(SystemEventLoop& loop, const std::string& address,
                           std::optional<TlsContext> tls_context,
                           std::function<nlohmann::json()> get_status)
    : implementation_(std::make_shared<Implementation>(loop, address, std::move(tls_context),
                                                       std::move(get_status))) {
  implementation_->start_handlers();
}

StatusServer::~StatusServer() = default;

}  // namespace holdfast

#include "coordination/status_server.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <boost/asio/as_tuple.hpp>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <nlohmann/json.hpp>

#include "common/versions.h"
#include "coordination/asio_thread.h"
#include "coordination/http_stream.h"
#include "io/socket_address.h"
#include "io/tcp_acceptor.h"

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

constexpr std::string_view kMetricsPath = "/metrics";
constexpr std::string_view kReadyPath = "/ready";
constexpr std::array<std::string_view, 4> kPaths = {kStatusPath, kMetricsPath, "/health",
                                                    kReadyPath};

using Response = http::response<http::string_body>;

}  // namespace

class StatusServer::Implementation : public std::enable_shared_from_this<Implementation> {
 public:
  Implementation(SystemEventLoop& loop, const std::string& address,
                 std::optional<TlsContext> tls_context, StatusHandlers handlers)
      : loop_(loop), tls_context_(std::move(tls_context)), handlers_(std::move(handlers)) {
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

    const std::string path(request.target().substr(0, request.target().find('?')));
    Response response;
    response.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
    if (!error && request.method() == http::verb::get && std::ranges::count(kPaths, path) > 0) {
      fill_response(response, path, co_await fetch_status());
    } else {
      response.result(error ? http::status::bad_request : http::status::not_found);
      response.body() = fmt::format("expected GET for one of {}\n", fmt::join(kPaths, ", "));
    }
    response.keep_alive(false);
    response.prepare_payload();
    co_await http::async_write(stream, response, asio::as_tuple(asio::use_awaitable));
  }

  void fill_response(Response& response, std::string_view path, nlohmann::json status) const {
    status.update({{"pid", getpid()},
                   {"release", HOLDFAST_VERSION},
                   {"protocol_version", kProtocolVersion},
                   {"replication_version", kReplicationVersion},
                   {"format_version", kFormatVersions.written}});
    if (const auto time = TlsContext::find_earliest_expiry())
      status["certificate_expiry_time"] = time->time_since_epoch().count();
    if (path == kStatusPath) {
      response.set(http::field::content_type, "application/json");
      response.body() =
          status.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n';
    } else if (path == kMetricsPath) {
      response.body() = handlers_.format_metrics(status);
    } else if (path == kReadyPath && status["ready"] != true) {
      response.result(http::status::service_unavailable);
      response.body() = "not ready\n";
    } else {
      response.body() = "ok\n";
    }
  }

  // The timer serves as an event. It and `result` live as long as the server, because the coroutine
  // resumes only when the callback cancels the timer.
  asio::awaitable<nlohmann::json> fetch_status() {
    nlohmann::json result;
    asio::steady_timer completion(context_, asio::steady_timer::time_point::max());
    loop_.post_callback([weak_self = weak_from_this(), &result, &completion] {
      const auto self = weak_self.lock();
      if (!self) return;
      asio::post(self->context_,
                 [&result, &completion, status = self->handlers_.get_status()]() mutable {
                   result = std::move(status);
                   completion.cancel();
                 });
    });
    co_await completion.async_wait(asio::as_tuple(asio::use_awaitable));
    co_return result;
  }

  SystemEventLoop& loop_;
  std::optional<TlsContext> tls_context_;
  StatusHandlers handlers_;
  asio::io_context context_;
  tcp::acceptor acceptor_{context_};
  AsioThread thread_{context_, "status-server"};
};

StatusServer::StatusServer(SystemEventLoop& loop, const std::string& address,
                           std::optional<TlsContext> tls_context, StatusHandlers handlers)
    : implementation_(std::make_shared<Implementation>(loop, address, std::move(tls_context),
                                                       std::move(handlers))) {
  implementation_->start_handlers();
}

StatusServer::~StatusServer() = default;

}  // namespace holdfast

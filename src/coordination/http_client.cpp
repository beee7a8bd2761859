#include "coordination/http_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "coordination/asio_thread.h"
#include "coordination/http_stream.h"
#include "io/host_names.h"
#include "io/socket_address.h"

namespace holdfast {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;

namespace {

http::request<http::string_body> build_message(const HttpRequest& request) {
  constexpr unsigned kHttpVersion = 11;
  http::request<http::string_body> message(
      request.json_body.empty() ? http::verb::get : http::verb::post, request.path, kHttpVersion,
      request.json_body);
  message.set(http::field::host, request.address);
  message.set(http::field::content_type, "application/json");
  for (const auto& [name, value] : request.headers) message.set(name, value);
  message.prepare_payload();
  return message;
}

// Requests in progress and idle connections. They advance while one thread runs get_context().
class ConnectionPool {
 public:
  explicit ConnectionPool(const std::optional<TlsContext>& tls_context)
      : tls_context_(tls_context) {}

  asio::io_context& get_context() { return context_; }

  void start_request(HttpRequest request, std::function<void(HttpResult)> on_result) {
    const TimePoint deadline =
        std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now()) + request.timeout;
    asio::co_spawn(context_, run_request(std::move(request), deadline, std::move(on_result)),
                   asio::detached);
  }

 private:
  asio::awaitable<void> run_request(HttpRequest request, TimePoint deadline,
                                    std::function<void(HttpResult)> on_result) {
    for (;;) {
      auto idle_entry = idle_streams_.extract(request.address);
      const bool is_reused = !idle_entry.empty();
      std::unique_ptr<HttpStream> stream =
          is_reused ? std::move(idle_entry.mapped())
                    : std::make_unique<HttpStream>(beast::tcp_stream(context_));
      HttpResult result;
      try {
        stream->get_tcp_stream().expires_at(deadline);
        if (!is_reused) co_await connect_stream(*stream, request.address);
        result = co_await exchange_messages(std::move(stream), request);
      } catch (const boost::system::system_error& error) {
        if (is_reused && error.code() != beast::error::timeout) continue;
        result.error = error.code().message();
      } catch (const std::exception& error) {
        result.error = error.what();
      }
      on_result(std::move(result));
      co_return;
    }
  }

  // Throws until a lookup in the background has succeeded, so that no request waits for DNS.
  [[nodiscard]] std::string get_numeric_address(const std::string& address) const {
    if (!has_host_name(address)) return address;
    const std::shared_future<std::string> lookup = resolve_in_background(address);
    if (lookup.wait_for(Duration{}) != std::future_status::ready) {
      throw std::runtime_error("the host name has not been resolved");
    }
    const std::string& numeric_address = lookup.get();
    if (!tls_context_ && !SocketAddress(numeric_address).is_loopback()) {
      throw std::runtime_error(
          fmt::format("{} is not a loopback address, so it requires TLS", numeric_address));
    }
    return numeric_address;
  }

  asio::awaitable<void> connect_stream(HttpStream& stream, std::string address_text) {
    const SocketAddress address(get_numeric_address(address_text));
    const asio::ip::tcp::endpoint endpoint(asio::ip::make_address(address.get_host()),
                                           address.get_port());
    co_await stream.get_tcp_stream().async_connect(endpoint, asio::use_awaitable);
    stream.get_tcp_stream().socket().set_option(asio::ip::tcp::no_delay(true));
    try {
      co_await stream.start_tls(tls_context_);
    } catch (const boost::system::system_error& error) {
      throw std::runtime_error("the TLS 1.3 handshake failed: " + error.code().message());
    }
  }

  // Moves `stream` to idle_streams_ if it can carry another request.
  asio::awaitable<HttpResult> exchange_messages(std::unique_ptr<HttpStream> stream,
                                                const HttpRequest& request) {
    const auto message = build_message(request);
    co_await http::async_write(*stream, message, asio::use_awaitable);
    beast::flat_buffer buffer;
    http::response_parser<http::string_body> parser;
    auto& response = parser.get();
    while (!parser.is_done() &&
           (request.streamed_line_count == 0 ||
            std::ranges::count(response.body(), '\n') < request.streamed_line_count)) {
      co_await http::async_read_some(*stream, buffer, parser, asio::use_awaitable);
    }
    if (parser.is_done() && response.keep_alive())
      idle_streams_.emplace(request.address, std::move(stream));

    HttpResult result{.status_code = response.result_int()};
    if (response.result() == http::status::ok) {
      result.body = std::move(response.body());
    } else {
      result.error = fmt::format("HTTP status {}: {:.200}", response.result_int(), response.body());
    }
    co_return result;
  }

  const std::optional<TlsContext>& tls_context_;
  asio::io_context context_;
  std::multimap<std::string, std::unique_ptr<HttpStream>> idle_streams_;
};

}  // namespace

struct HttpClient::Implementation {
  explicit Implementation(std::optional<TlsContext> context) : tls_context(std::move(context)) {}

  std::optional<TlsContext> tls_context;
  ConnectionPool pool{tls_context};
  AsioThread thread{pool.get_context(), "http-client"};
};

HttpClient::HttpClient(std::optional<TlsContext> tls_context)
    : implementation_(std::make_unique<Implementation>(std::move(tls_context))) {}

HttpClient::~HttpClient() = default;

void HttpClient::send_request(HttpRequest request, std::function<void(HttpResult)> on_result) {
  implementation_->pool.start_request(std::move(request), std::move(on_result));
}

std::future<HttpResult> HttpClient::send_request(HttpRequest request) {
  const auto promise = std::make_shared<std::promise<HttpResult>>();
  std::future<HttpResult> future = promise->get_future();
  send_request(std::move(request),
               [promise](HttpResult result) { promise->set_value(std::move(result)); });
  return future;
}

std::vector<HttpResult> HttpClient::fetch_from_all(const std::vector<std::string>& addresses,
                                                   const std::string& path, Duration idle_timeout) {
  constexpr std::size_t kWindowSize = 16;
  // Bounds the delay that a silent server in the window adds to the next request.
  constexpr std::chrono::milliseconds kMaxStartDelay{10};
  // Limits a server that keeps sending.
  constexpr std::chrono::seconds kRequestTimeout{10};
  std::vector<HttpResult> results(addresses.size(), {.error = "no response within idle_timeout"});
  std::size_t pending_count = 0;
  ConnectionPool pool(implementation_->tls_context);
  const auto run_handlers = [&](std::size_t max_pending_count, Duration timeout) {
    while (pending_count > max_pending_count && pool.get_context().run_one_for(timeout) > 0) {
    }
  };
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    run_handlers(kWindowSize - 1, kMaxStartDelay);
    ++pending_count;
    pool.start_request({.address = addresses[index], .path = path, .timeout = kRequestTimeout},
                       [&, index](HttpResult result) {
                         results[index] = std::move(result);
                         --pending_count;
                       });
  }
  run_handlers(0, idle_timeout);
  return results;
}

}  // namespace holdfast

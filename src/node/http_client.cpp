#include "node/http_client.h"

#include <fmt/format.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "io/socket_address.h"
#include "node/asio_thread.h"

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

}  // namespace

class HttpClient::Implementation {
 public:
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
      beast::tcp_stream stream =
          is_reused ? std::move(idle_entry.mapped()) : beast::tcp_stream(context_);
      HttpResult result;
      try {
        stream.expires_at(deadline);
        if (!is_reused) co_await connect_stream(stream, request.address);
        result = co_await exchange_messages(stream, request);
      } catch (const boost::system::system_error& error) {
        if (is_reused && error.code() != beast::error::timeout) continue;
        result.error = error.code().message();
      } catch (const std::invalid_argument& error) {
        result.error = error.what();
      }
      on_result(std::move(result));
      co_return;
    }
  }

  static asio::awaitable<void> connect_stream(beast::tcp_stream& stream, std::string address_text) {
    const SocketAddress address(address_text);
    const asio::ip::tcp::endpoint endpoint(asio::ip::make_address(address.get_host()),
                                           address.get_port());
    co_await stream.async_connect(endpoint, asio::use_awaitable);
    stream.socket().set_option(asio::ip::tcp::no_delay(true));
  }

  // Moves `stream` to idle_streams_ if it can carry another request.
  asio::awaitable<HttpResult> exchange_messages(beast::tcp_stream& stream,
                                                const HttpRequest& request) {
    const auto message = build_message(request);
    co_await http::async_write(stream, message, asio::use_awaitable);
    beast::flat_buffer buffer;
    http::response<http::string_body> response;
    co_await http::async_read(stream, buffer, response, asio::use_awaitable);
    if (response.keep_alive()) idle_streams_.emplace(request.address, std::move(stream));

    HttpResult result;
    if (response.result() == http::status::ok) {
      result.body = std::move(response.body());
    } else {
      result.error = fmt::format("HTTP status {}: {:.200}", response.result_int(), response.body());
    }
    co_return result;
  }

  asio::io_context context_;
  std::multimap<std::string, beast::tcp_stream> idle_streams_;
  AsioThread thread_{context_, "http-client"};
};

HttpClient::HttpClient() : implementation_(std::make_unique<Implementation>()) {}

HttpClient::~HttpClient() = default;

void HttpClient::send_request(HttpRequest request, std::function<void(HttpResult)> on_result) {
  implementation_->start_request(std::move(request), std::move(on_result));
}

std::future<HttpResult> HttpClient::send_request(HttpRequest request) {
  const auto promise = std::make_shared<std::promise<HttpResult>>();
  std::future<HttpResult> future = promise->get_future();
  send_request(std::move(request),
               [promise](HttpResult result) { promise->set_value(std::move(result)); });
  return future;
}

}  // namespace holdfast

#include "coordination/etcd_proxy.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <nlohmann/json.hpp>

#include "coordination/asio_thread.h"
#include "coordination/fleet_client.h"
#include "coordination/http_stream.h"
#include "io/process_isolation.h"
#include "io/socket_address.h"
#include "io/tcp_acceptor.h"
#include "io/termination_signals.h"

namespace holdfast {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using asio::ip::tcp;

constexpr std::size_t kMaxRequestSize = 1024;
constexpr std::chrono::seconds kIdleTimeout{30};
constexpr std::chrono::seconds kEtcdTimeout{5};
constexpr std::chrono::milliseconds kAcceptRetryDelay{20};

// Returns 0 unless `body` has an integer at `path`.
std::int64_t find_revision(const nlohmann::json& body, const char* path) {
  const nlohmann::json::json_pointer pointer(path);
  return body.contains(pointer) && body.at(pointer).is_number_integer()
             ? body.at(pointer).get<std::int64_t>()
             : 0;
}

// Returns the body to send to etcd, or nothing unless `request` reads or watches the fleet
// directory. The caller's text is never forwarded, because etcd might parse it differently.
std::optional<nlohmann::json> build_etcd_body(const http::request<http::string_body>& request) {
  const auto body = nlohmann::json::parse(request.body(), nullptr, /*allow_exceptions=*/false);
  if (request.method() != http::verb::post || !body.is_object()) return std::nullopt;
  nlohmann::json allowed_body = {{"key", absl::Base64Escape(kDirectoryKey)}};
  if (request.target() == kEtcdWatchPath) {
    allowed_body["start_revision"] = find_revision(body, "/create_request/start_revision");
    allowed_body = {{"create_request", allowed_body}};
  } else if (request.target() != kEtcdRangePath) {
    return std::nullopt;
  } else if (body.contains("range_end")) {
    allowed_body["range_end"] = absl::Base64Escape(kDirectoryEndKey);
    allowed_body["min_mod_revision"] = find_revision(body, "/min_mod_revision");
  }
  if (body != allowed_body) return std::nullopt;
  return std::make_optional(std::move(allowed_body));
}

class EtcdProxy {
 public:
  explicit EtcdProxy(const EtcdProxyOptions& options)
      : etcd_endpoint_(options.etcd_endpoint),
        tls_context_(std::in_place, options.tls_directory, TlsPurpose::kAcceptClients),
        etcd_client_(TlsContext(options.tls_directory, TlsPurpose::kConnectToEtcd)) {
    const bool is_ipv6 = SocketAddress(options.listen_address).get_family() == AF_INET6;
    acceptor_.assign(
        is_ipv6 ? tcp::v6() : tcp::v4(),
        open_listening_socket(options.listen_address, PortSharing::kExclusive).release_value());
    asio::co_spawn(context_, accept_connections(), asio::detached);
  }

 private:
  asio::awaitable<void> accept_connections() {
    for (boost::system::error_code error;;) {
      tcp::socket socket =
          co_await acceptor_.async_accept(asio::redirect_error(asio::use_awaitable, error));
      if (!error) {
        asio::co_spawn(context_, serve_connection(std::move(socket)), asio::detached);
        continue;
      }
      asio::steady_timer retry_timer(context_, kAcceptRetryDelay);
      co_await retry_timer.async_wait(asio::use_awaitable);
    }
  }

  // Any error closes the connection, by an exception that ends the coroutine.
  asio::awaitable<void> serve_connection(tcp::socket socket) {
    socket.set_option(tcp::no_delay(true));
    HttpStream stream(boost::beast::tcp_stream(std::move(socket)));
    stream.get_tcp_stream().expires_after(kIdleTimeout);
    co_await stream.start_tls(tls_context_);
    for (boost::beast::flat_buffer buffer;;) {
      http::request_parser<http::string_body> parser;
      parser.body_limit(kMaxRequestSize);
      stream.get_tcp_stream().expires_after(kIdleTimeout);
      co_await http::async_read(stream, buffer, parser, asio::use_awaitable);

      http::response<http::string_body> response;
      if (const auto body = build_etcd_body(parser.get())) {
        HttpRequest request = make_etcd_request(etcd_endpoint_, std::string(parser.get().target()),
                                                *body, kEtcdTimeout);
        const HttpResult result = co_await call_etcd(std::move(request));
        if (!result.error.empty()) response.result(http::status::bad_gateway);
        response.body() = result.error.empty() ? result.body : result.error;
      } else {
        response.result(http::status::forbidden);
        response.body() = "holdfast etcd-proxy forwards only reads of the fleet directory";
      }
      response.prepare_payload();
      stream.get_tcp_stream().expires_after(kIdleTimeout);
      co_await http::async_write(stream, response, asio::use_awaitable);
    }
  }

  // The timer serves as an event: the coroutine resumes only when the result has cancelled it.
  asio::awaitable<HttpResult> call_etcd(HttpRequest request) {
    HttpResult result;
    asio::steady_timer completion(context_, asio::steady_timer::time_point::max());
    etcd_client_.send_request(std::move(request), [this, &result, &completion](HttpResult answer) {
      result = std::move(answer);
      asio::post(context_, [&completion] { completion.cancel(); });
    });
    boost::system::error_code cancellation;
    co_await completion.async_wait(asio::redirect_error(asio::use_awaitable, cancellation));
    co_return result;
  }

  std::string etcd_endpoint_;
  std::optional<TlsContext> tls_context_;
  asio::io_context context_;
  tcp::acceptor acceptor_{context_};
  HttpClient etcd_client_;  // Its callbacks use the coroutines, which context_ destroys.
  AsioThread thread_{context_, "etcd-proxy"};
};

}  // namespace

void run_etcd_proxy(const EtcdProxyOptions& options) {
  deny_process_inspection();
  SystemEventLoop loop;
  const TerminationSignals signals(loop, [&](StopMode) { loop.request_stop(); });
  const EtcdProxy proxy(options);
  spdlog::info("serving the fleet directory of {} on {}", options.etcd_endpoint,
               options.listen_address);
  loop.run_until_stopped();
}

}  // namespace holdfast

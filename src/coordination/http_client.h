#pragma once

#include <functional>
#include <future>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/event_loop.h"
#include "io/tls_context.h"

namespace holdfast {

struct HttpRequest {
  // As resolve_address() accepts it. A request to a host name fails until that has been resolved.
  std::string address;
  std::string path;
  std::string json_body;  // The method is GET if this is empty, and POST otherwise.
  std::map<std::string, std::string> headers;
  Duration timeout;
  // If positive, the response is an endless stream, which the client closes after that many lines.
  int streamed_line_count = 0;
};

struct HttpResult {
  std::string error;  // Empty if the server answered with status 200.
  std::string body;
  unsigned status_code = 0;  // 0 without an answer.
};

// An HTTP/1.1 client with its own thread, which keeps connections alive between requests.
class HttpClient {
 public:
  // Every connection uses `tls_context`, if given.
  explicit HttpClient(std::optional<TlsContext> tls_context = {});
  // Abandons the requests in progress; their callbacks do not run afterwards.
  ~HttpClient();

  // Calls `on_result` on the client's thread, within the request's timeout. The request must be
  // idempotent: it is repeated if a kept-alive connection turns out to be closed.
  void send_request(HttpRequest request, std::function<void(HttpResult)> on_result);
  std::future<HttpResult> send_request(HttpRequest request);
  // Sends GET `path` to all `addresses` concurrently, and returns the results in the same order.
  // It runs on the calling thread, and gives up after `idle_timeout` without an event on any
  // connection. So the caller's own TLS handshakes and waits for a core use up no server's time.
  std::vector<HttpResult> fetch_from_all(const std::vector<std::string>& addresses,
                                         const std::string& path, Duration idle_timeout);

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace holdfast

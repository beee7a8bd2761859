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
  std::string address;  // As SocketAddress accepts it.
  std::string path;
  std::string json_body;  // The method is GET if this is empty, and POST otherwise.
  std::map<std::string, std::string> headers;
  Duration timeout;
};

struct HttpResult {
  std::string error;  // Empty if the server answered with status 200.
  std::string body;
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
  // Returns the results in the order of `requests`. They overlap, but start gradually, so that a
  // request's timeout is not spent on the TLS handshakes of all the others.
  std::vector<HttpResult> run_requests(std::vector<HttpRequest> requests);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace holdfast

#include "cli/log_sink.h"

#include <poll.h>

#include "io/file_descriptor.h"

namespace holdfast::cli {

void CheckedErrorSink::sink_it_(const spdlog::details::log_msg& message) {
  spdlog::memory_buf_t line;
  if (has_incomplete_line_) line.push_back('\n');
  formatter_->format(message, line);
  for (std::string_view rest(line.data(), line.size()); !rest.empty();) {
    if (const ssize_t size = write(STDERR_FILENO, rest.data(), rest.size()); size > 0) {
      has_incomplete_line_ = rest[size - 1] != '\n';
      rest.remove_prefix(size);
    } else if (errno == EAGAIN) {
      pollfd output{.fd = STDERR_FILENO, .events = POLLOUT};
      poll(&output, 1, -1);
    } else if (errno != EINTR) {
      throw_system_error("cannot write the log");
    }
  }
}

}  // namespace holdfast::cli

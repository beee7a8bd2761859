#pragma once

#include <spdlog/sinks/base_sink.h>

#include <mutex>

namespace holdfast::cli {

// Writes to standard error. Unlike spdlog's sink, it throws std::system_error if a line is not
// written whole, which the audit log must know.
class CheckedErrorSink final : public spdlog::sinks::base_sink<std::mutex> {
 private:
  void sink_it_(const spdlog::details::log_msg& message) override;
  void flush_() override {}

  bool has_incomplete_line_ = false;
};

}  // namespace holdfast::cli

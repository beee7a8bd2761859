#pragma once

// A reply shows that a cancel has had its effect, so that a gateway applies it to no further
// request: by an error or, if a routine has handled that, by a marker. The marker is a
// ParameterStatus that repeats a constant, so no client has to remove it.

#include <string>
#include <string_view>

#include "protocol/postgres_messages.h"

namespace holdfast {

inline std::string make_handled_cancel_marker() {
  std::string marker;
  postgres::append_parameter_status(marker, "server_encoding", "UTF8");
  return marker;
}

// `payload` has whole backend messages.
inline bool ends_cancel(std::string_view payload) {
  while (!payload.empty()) {
    const std::string_view rest = payload;
    const postgres::BackendType type = postgres::take_backend_message(payload).type;
    if (type == postgres::BackendType::kErrorResponse ||
        (type == postgres::BackendType::kParameterStatus &&
         rest.starts_with(make_handled_cancel_marker())))
      return true;
  }
  return false;
}

}  // namespace holdfast

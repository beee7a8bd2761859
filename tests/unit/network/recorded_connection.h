#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/network.h"

namespace holdfast::testing {

// A connection, and what its handlers received.
struct RecordedConnection {
  void adopt_connection(std::unique_ptr<Connection> new_connection) {
    connection = std::move(new_connection);
    connection->set_handlers({
        .on_message = [this](std::string_view message) { messages.emplace_back(message); },
        .on_closed = [this](CloseReason reason) { close_reason = reason; },
    });
  }

  std::unique_ptr<Connection> connection;
  std::vector<std::string> messages;
  std::optional<CloseReason> close_reason;
};

}  // namespace holdfast::testing

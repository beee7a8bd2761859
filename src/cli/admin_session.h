#pragma once

#include <optional>
#include <string>

#include "cli/server_options.h"
#include "client/pair_client.h"
#include "io/system_event_loop.h"
#include "io/system_random.h"
#include "io/tcp_network.h"

namespace holdfast::cli {

// A command's SQL session on one pair, without a gateway. Its functions block, and throw
// std::runtime_error.
class AdminSession final : private SessionObserver {
 public:
  AdminSession(const AdminOptions& options, const FleetDirectory& directory, PairId pair_id);
  ~AdminSession() override;

  void log_in(std::string user, std::string password);
  // Returns the first value of the result as text, or an empty string.
  std::string run_query(std::string_view text);

 private:
  void handle_open_reply(const OpenReply& reply) override;
  void handle_reply(ReplyStatus status, std::string_view payload) override;
  std::string wait_for_result();

  SystemEventLoop loop_{PollingMode::kOff};
  TcpNetwork network_;
  SystemRandom random_;
  std::string pair_name_;
  PairClient client_;
  ClientSession session_{client_, *this};
  std::string output_;
};

}  // namespace holdfast::cli

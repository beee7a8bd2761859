#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "common/event_loop.h"
#include "common/ids.h"
#include "sql/statement_statistics.h"

namespace holdfast {

namespace sql {
class SubscriptionHost;
}

// What one node has seen of its pair's archive.
struct ArchiverStatistics {
  // An attempt to create a log object.
  struct Attempt {
    Lsn start_lsn{};
    WallTime time;
  };

  std::uint64_t archived_count = 0;      // Includes the objects that other nodes have written.
  std::optional<Attempt> last_archived;  // With the time of the object's last commit.
  std::uint64_t failed_count = 0;
  std::optional<Attempt> last_failed;
  std::optional<WallTime> start_time;
};

// What SQL needs from the node's process. The functions are thread-safe.
struct NodeServices {
  std::function<ArchiverStatistics()> get_archiver_statistics = [] { return ArchiverStatistics(); };
  std::shared_ptr<sql::SubscriptionHost> subscription_host;  // Null without a real network.
  // Returns whether the process has been asked to reload its configuration.
  std::function<bool()> request_reload = [] { return false; };
  std::shared_ptr<sql::StatementStatistics> statement_statistics =
      std::make_shared<sql::StatementStatistics>();
};

}  // namespace holdfast

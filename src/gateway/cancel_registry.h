#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <mutex>
#include <optional>
#include <utility>

#include "io/system_event_loop.h"
#include "protocol/postgres_messages.h"
#include "protocol/session_messages.h"

namespace holdfast {

// No function destroys the connection.
class CancellableConnection {
 public:
  virtual ~CancellableConnection() = default;

  // Returns the number of the latest request. A cancel of that number includes the present input.
  virtual SequenceNumber look_up_cancel_target() = 0;
  // Applies the cancel that another gateway has sent to a node.
  virtual void handle_relayed_cancel(SequenceNumber target) = 0;
  // Cancels all that is unfinished now. Calls `on_finished` once no node lacks the cancel.
  virtual void cancel_request(std::function<void()> on_finished) = 0;
};

// The cancel keys of a gateway's connections. Only the gateway knows which statements still wait
// for their request, and on which pair of a distributed database a request runs. Thread-safe.
class CancelRegistry {
 public:
  // Both are called on the thread of `loop`, which runs the connection.
  void add_connection(const postgres::BackendKeyData& key, SystemEventLoop& loop,
                      CancellableConnection& connection);
  void remove_connection(const postgres::BackendKeyData& key);

  // Returns false if no connection has `key`. Otherwise `on_finished` follows, on any thread.
  bool cancel_request(const postgres::BackendKeyData& key, std::function<void()> on_finished);
  // The cancel handler of a PairClient that runs on `loop`. Returns 0 for an unknown key, and
  // nothing for the key of another thread.
  std::optional<SequenceNumber> handle_notice(const CancelNotice& notice,
                                              const SystemEventLoop& loop);

 private:
  struct Target {
    SystemEventLoop* loop = nullptr;
    CancellableConnection* connection = nullptr;
  };

  Target find_target(const postgres::BackendKeyData& key);

  std::mutex mutex_;
  absl::flat_hash_map<std::pair<std::uint32_t, std::uint32_t>, Target> targets_;
};

}  // namespace holdfast

#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <mutex>
#include <utility>

#include "distributed/routed_session.h"
#include "io/system_event_loop.h"

namespace holdfast {

// The cancel keys of a gateway's connections to distributed databases. Their sessions change, so
// only the gateway knows where a request runs. Thread-safe.
class CancelRegistry {
 public:
  // Both are called on the thread of `loop`, which runs the session.
  void add_session(const postgres::BackendKeyData& key, SystemEventLoop& loop,
                   RoutedSession& session);
  void remove_session(const postgres::BackendKeyData& key);

  // Returns false if no session has `key`.
  bool cancel_request(const postgres::BackendKeyData& key);
  // The cancel handler of a PairClient that runs on `loop`. Returns 0 for an unknown key.
  SequenceNumber handle_notice(const CancelNotice& notice, const SystemEventLoop& loop);

 private:
  struct Target {
    SystemEventLoop* loop = nullptr;
    RoutedSession* session = nullptr;
  };

  Target find_target(const postgres::BackendKeyData& key);

  std::mutex mutex_;
  absl::flat_hash_map<std::pair<std::uint32_t, std::uint32_t>, Target> targets_;
};

}  // namespace holdfast

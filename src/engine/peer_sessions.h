#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "distributed/branch_session.h"
#include "engine/engine.h"
#include "request/branch_messages.h"

namespace holdfast {

// Lets one task of a primary send work to the pairs of its distributed database, its own included.
// It connects on first use, and disconnects from a pair that it has not used for a while.
class PeerSessions {
 public:
  // The arguments must outlive the object.
  PeerSessions(Scheduler& scheduler, const EngineOptions& options,
               const sql::Membership& membership);
  ~PeerSessions();

  // Sends all work at once, and suspends. Returns the answer of each pair that has replied without
  // an error within `timeout`. The work of the others may or may not have run.
  std::map<PairIndex, std::string> send_work(const std::map<PairIndex, BranchWork>& work_by_pair,
                                             Duration timeout);

 private:
  class Peer;

  void disconnect_unused_peers();

  Scheduler& scheduler_;
  const EngineOptions& options_;
  const sql::Membership& membership_;
  Signal reply_arrived_;
  std::map<PairIndex, std::unique_ptr<Peer>> peers_;
  Timer disconnect_timer_;
};

}  // namespace holdfast

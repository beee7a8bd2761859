#pragma once

#include <memory>
#include <vector>

#include "distributed/branch_session.h"

namespace holdfast {

class DatabaseClient;

// Carries decisions to prepared branches whose pair reaches neither the coordinator nor a third
// pair. It sends a RelayOffer to a pair on which a request is slow, and then only delivers the
// signed calls of each reply. It may stop at any point, because the offer repeats.
class DecisionRelay final : private BranchObserver {
 public:
  explicit DecisionRelay(DatabaseClient& database) : database_(database) {}

  void send_offer(PairIndex pair, BranchLogin& login);
  // Abandons the requests that were sent before `time`.
  void expire_requests(TimePoint time);

 private:
  struct PendingRequest {
    std::unique_ptr<BranchSession> session;
    TimePoint send_time;
  };

  void send_input(PairIndex pair, BranchLogin& login, const RoutingInput& input);
  void handle_branch_reply(BranchSession& branch, ReplyStatus status,
                           std::string_view payload) override;

  DatabaseClient& database_;
  std::vector<PendingRequest> requests_;
};

}  // namespace holdfast

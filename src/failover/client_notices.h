#pragma once

#include <deque>
#include <variant>

#include "failover/configuration_tracker.h"
#include "failover/witnessed_commits.h"
#include "protocol/session_envelopes.h"

namespace holdfast {

// Passes on the clients' notices that have a valid signature, and drops the others. A notice that
// arrives before the pair's key is known waits for it.
class ClientNotices {
 public:
  using Notice = std::variant<CommitNotice, PromotionNotice>;

  ClientNotices(const NodeContext& context, ConfigurationTracker& tracker,
                WitnessedCommits& commits)
      : context_(context), tracker_(tracker), commits_(commits) {}

  void add_notice(const Notice& notice);
  // Call before any decision that depends on the witnesses.
  void verify_pending_notices();

 private:
  void verify_notice(const CommitNotice& notice);
  void verify_notice(const PromotionNotice& notice);

  const NodeContext& context_;
  ConfigurationTracker& tracker_;
  WitnessedCommits& commits_;
  std::deque<Notice> pending_notices_;
};

}  // namespace holdfast

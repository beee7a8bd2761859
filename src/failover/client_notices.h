#pragma once

#include <deque>
#include <variant>

#include "failover/configuration_tracker.h"
#include "failover/witnessed_commits.h"
#include "protocol/session_envelopes.h"

namespace holdfast {

// Passes on the clients' notices that have a valid signature, and drops the others. A notice that
// arrives before the record waits for it. A record without a key may be from a snapshot that
// precedes the key of the clients' notices, so for a while after such a record, the signature is
// not checked.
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
  [[nodiscard]] bool is_accepted(std::uint64_t signature, std::uint64_t expected_signature) const;
  void verify_notice(const CommitNotice& notice);
  void verify_notice(const PromotionNotice& notice);

  const NodeContext& context_;
  ConfigurationTracker& tracker_;
  WitnessedCommits& commits_;
  std::deque<Notice> pending_notices_;
  TimePoint unchecked_end_time_ = TimePoint::min();
};

}  // namespace holdfast

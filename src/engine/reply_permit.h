#pragma once

// The reply rule (journal/commit-protocol.md), as a value.

#include <mutex>

#include "common/event_loop.h"
#include "common/ids.h"
#include "common/latch.h"
#include "protocol/session_envelopes.h"

namespace holdfast {

// Says which replies may leave the primary. The default value permits none.
//
// An outdated copy stays safe, so any thread may keep one: a permit covers only frames that every
// possible successor of this primary has.
struct ReplyPermit {
  Epoch epoch{};
  Lsn max_lsn{};
  TimePoint expiry_time = TimePoint::min();
  CommitNotice last_commit;  // Must precede the replies on their connection.

  // `now` must be read after the reply was produced.
  [[nodiscard]] bool allows_reply(Lsn required_lsn, TimePoint now) const {
    return required_lsn <= max_lsn && now < expiry_time;
  }

  friend bool operator==(const ReplyPermit&, const ReplyPermit&) = default;
};

// A permit that the write thread stores and workers load.
class SharedPermit {
 public:
  void store_permit(const ReplyPermit& permit) {
    const std::lock_guard lock(latch_);
    permit_ = permit;
  }
  [[nodiscard]] ReplyPermit load_permit() {
    const std::lock_guard lock(latch_);
    return permit_;
  }

 private:
  alignas(kFalseSharingSize) Latch latch_;
  ReplyPermit permit_;
};

}  // namespace holdfast

#pragma once

// The reply rule (journal/commit-protocol.md), as a value.

#include "common/event_loop.h"
#include "common/ids.h"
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

}  // namespace holdfast

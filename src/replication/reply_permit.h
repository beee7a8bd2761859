#pragma once

// The reply rule (journal/commit-protocol.md), as a value.

#include "common/event_loop.h"
#include "common/ids.h"

namespace holdfast {

struct Acknowledgement;

// Says which replies may leave the primary. The default value permits none.
//
// An outdated copy stays safe, so any thread may keep one: a permit covers only frames that every
// possible successor of this primary has.
struct ReplyPermit {
  Epoch epoch{};
  Lsn max_lsn{};
  TimePoint expiry_time = TimePoint::min();

  // `now` must be read after the reply was produced.
  [[nodiscard]] bool allows_reply(Lsn required_lsn, TimePoint now) const {
    return required_lsn <= max_lsn && now < expiry_time;
  }

  friend bool operator==(const ReplyPermit&, const ReplyPermit&) = default;
};

// For a primary with a standby, or with a candidate that is being admitted. The permit expires,
// because after a pause an acknowledgement that was waiting in a socket may predate a takeover.
ReplyPermit make_mirrored_permit(Epoch epoch, const Acknowledgement& mirror_progress,
                                 Duration failure_timeout);

// For a primary that no node may replace. The permit ends at the frame being built, which the
// barrier of any later admission includes.
ReplyPermit make_solo_permit(Epoch epoch, Lsn open_frame_lsn);

}  // namespace holdfast

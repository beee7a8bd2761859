#pragma once

#include "engine/reply_permit.h"

namespace holdfast {

struct Acknowledgement;

// For a primary with a standby, or with a candidate that is being admitted. The permit expires,
// because after a pause an acknowledgement that was waiting in a socket may predate a takeover.
ReplyPermit make_mirrored_permit(Epoch epoch, const Acknowledgement& mirror_progress,
                                 Duration failure_timeout);

// For a primary that no node may replace. The permit ends at the frame being built, which the
// barrier of any later admission includes.
ReplyPermit make_solo_permit(Epoch epoch, Lsn open_frame_lsn);

}  // namespace holdfast

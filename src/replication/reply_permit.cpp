#include "replication/reply_permit.h"

#include <algorithm>

#include "replication/peer_messages.h"

namespace holdfast {

ReplyPermit make_mirrored_permit(Epoch epoch, const Acknowledgement& mirror_progress,
                                 Duration failure_timeout) {
  return {.epoch = epoch,
          .max_lsn = mirror_progress.received_lsn,
          .expiry_time = mirror_progress.echoed_send_time +
                         std::min(mirror_progress.takeover_delay, failure_timeout)};
}

ReplyPermit make_solo_permit(Epoch epoch, Lsn open_frame_lsn) {
  return {.epoch = epoch, .max_lsn = open_frame_lsn, .expiry_time = TimePoint::max()};
}

}  // namespace holdfast

#pragma once

#include <absl/functional/function_ref.h>

#include "replication/stream_source.h"
#include "stream/record_writer.h"

namespace holdfast {

// Delays the work that must yield to a follower or to other sessions' replies: statements that
// write much into the stream, image rounds and, while there is no mirror, new requests. The hard
// limits on the backlog are PrimaryStream's. See journal/bugs/bulk-writers-outrun-followers.md.
class StreamPacer {
 public:
  StreamPacer(NodeContext& context, const LocalLog& log, const StreamSource& source,
              const RecordWriter& writer)
      : context_(context),
        log_(log),
        source_(source),
        mirror_(source.get_mirror()),
        writer_(writer) {}

  // These three suspend.
  void pace_bulk_writer();
  void pace_request();
  // `size` is that of the images since the last call.
  void pace_image_round(std::size_t size);

  [[nodiscard]] bool must_pace_requests() const;

  // Called after an acknowledgement or a change of the mirror.
  void handle_progress();
  void handle_tick();

 private:
  // `start_lsn` was the end of the log when the writer began to wait.
  [[nodiscard]] bool must_pace_bulk_writer(Lsn start_lsn) const;
  [[nodiscard]] bool is_permit_expired() const;
  [[nodiscard]] bool is_spare_behind() const;
  // Returns whether there are progressing followers, and `is_ready` holds for none of them.
  [[nodiscard]] bool are_all_followers_behind(
      absl::FunctionRef<bool(const FollowerFeed&)> is_ready) const;
  // Includes the frame being built.
  [[nodiscard]] std::uint64_t get_lag_size(Lsn received_lsn) const;
  [[nodiscard]] TimePoint make_deadline() const;

  NodeContext& context_;
  const LocalLog& log_;
  const StreamSource& source_;
  const std::optional<Mirror>& mirror_;
  const RecordWriter& writer_;
  std::uint64_t spare_lag_tick_count_ = 0;  // Consecutive ticks with is_spare_behind().
  std::size_t image_batch_size_ = 0;
  Lsn image_batch_lsn_{};  // Of the frame in which the previous batch of images ends.
  Signal bulk_capacity_changed_{context_.scheduler};
  Signal request_capacity_changed_{context_.scheduler};
  Signal follower_progressed_{context_.scheduler};
};

}  // namespace holdfast

#include "archive/remaining_log.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/background_job.h"
#include "failover/stored_log.h"
#include "replication/log_source.h"

namespace holdfast::archive {
namespace {

constexpr Duration kTimeout = std::chrono::seconds(5);
// An archive that was this far behind is unlikely to answer, and must not delay each restart.
constexpr Duration kMaxHealthyLag = std::chrono::seconds(2);
constexpr Duration kLaggingTimeout = std::chrono::seconds(1);

void copy_log(NodeContext& context, const ArchiverInput& input, TimePoint deadline) {
  const Configuration& record = input.record;
  std::stop_source stop_source;
  const absl::Cleanup stop_requests = [&] { stop_source.request_stop(); };
  const auto call_archive = [&](auto function) {
    const auto check_deadline = [&] {
      if (context.loop.get_time() > deadline) throw std::runtime_error("the archive is too slow");
    };
    check_deadline();
    return compute_in_background(context.scheduler, std::move(function), check_deadline);
  };
  const Timeline timeline = call_archive([record, token = stop_source.get_token()](const auto&) {
    return Timeline::open_for_pair(Archive(record.archive->location, token),
                                   {record.data_id, record.forced_epoch}, record.pair_id);
  });
  auto head = call_archive([timeline](const auto&) { return timeline.find_last_header(); });
  if (!head || head->end_position.lsn >= input.published_position.lsn) return;
  const std::unique_ptr<LocalLog> log = open_stored_log(context);
  if (!log) return;
  // A spare may not have written its last frames, so the archive can be ahead of its disk.
  const Lsn published_lsn = std::min(input.published_position.lsn, log->get_end_lsn());
  LogSource source(context, *log);
  std::optional<Lsn> max_lsn;
  if (record.is_replica()) max_lsn = published_lsn;

  while (head && head->end_position.lsn < published_lsn) {
    LogPiece piece = source.wait_for_piece(
        {record.data_id, record.forced_epoch, head->end_position, true, max_lsn}, published_lsn);
    if (piece.lacks_entries || piece.end_position.lsn <= head->end_position.lsn) return;
    LogObject object{make_next_header(*head, piece, record.name), std::move(piece.entries)};
    head = call_archive([timeline, object = std::move(object),
                         points = std::move(piece.named_points)](const auto&) {
      timeline.write_named_points(points);
      return timeline.write_log_object(object) ? object.header : timeline.find_last_header();
    });
  }
}

}  // namespace

void archive_remaining_log(NodeContext& context, const ArchiverInput& input, Duration lag) try {
  copy_log(context, input,
           context.loop.get_time() + (lag > kMaxHealthyLag ? kLaggingTimeout : kTimeout));
} catch (const std::exception& error) {
  context.logger.error("the archive may lack the commits up to LSN {}: {}",
                       to_integer(input.published_position.lsn), error.what());
}

}  // namespace holdfast::archive

#include "archive/remaining_log.h"

#include <condition_variable>
#include <thread>

#include "failover/stored_log.h"
#include "replication/log_source.h"

namespace holdfast::archive {
namespace {

constexpr std::chrono::seconds kTimeout{5};
// An archive that was this far behind is unlikely to answer, and must not delay each restart.
constexpr std::chrono::seconds kMaxHealthyLag{2};
constexpr std::chrono::seconds kLaggingTimeout{1};

void copy_log(NodeContext& context, const ArchiverInput& input, const std::stop_token& stop_token) {
  const Configuration& record = input.record;
  const Timeline timeline =
      Timeline::open_for_pair(Archive(record.archive->location, stop_token),
                              {record.data_id, record.forced_epoch}, record.pair_id);
  std::optional<LogHeader> head = timeline.find_last_header();
  const Lsn published_lsn = input.published_position.lsn;
  if (!head || head->end_position.lsn >= published_lsn) return;
  const std::unique_ptr<LocalLog> log = open_stored_log(context);
  if (!log) return;
  LogSource source(context, *log);
  std::optional<Lsn> max_lsn;
  if (record.is_replica()) max_lsn = published_lsn;

  while (head && head->end_position.lsn < published_lsn) {
    if (stop_token.stop_requested()) throw std::runtime_error("the archive is too slow");
    LogPiece piece = source.wait_for_piece(
        {record.data_id, record.forced_epoch, head->end_position, true, max_lsn}, published_lsn);
    if (piece.lacks_entries || piece.end_position.lsn <= head->end_position.lsn) return;
    const LogObject object{make_next_header(*head, piece, record.name), std::move(piece.entries)};
    timeline.write_named_points(piece.named_points);
    head = timeline.write_log_object(object) ? object.header : timeline.find_last_header();
  }
}

}  // namespace

void archive_remaining_log(NodeContext& context, const ArchiverInput& input, Duration lag) try {
  const auto timeout = lag > kMaxHealthyLag ? kLaggingTimeout : kTimeout;
  std::stop_source stop_source;
  const std::jthread timer([&](const std::stop_token& end_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_for(lock, end_token, timeout, [] { return false; });
    stop_source.request_stop();
  });
  copy_log(context, input, stop_source.get_token());
} catch (const std::exception& error) {
  context.logger.error("the commits up to LSN {} may be unarchived until a node starts: {}",
                       to_integer(input.published_position.lsn), error.what());
}

}  // namespace holdfast::archive

#pragma once

#include <optional>

#include "replication/backup_request.h"
#include "replication/local_log.h"
#include "txn/committed_log_reader.h"

namespace holdfast {

// Reads the settled log of a node for its archiver, one piece at a time.
class LogSource {
 public:
  LogSource(NodeContext& context, LocalLog& log) : context_(context), log_(log) {}

  // Returns nothing while the piece is being read; the caller then repeats the request. Throws
  // std::runtime_error if this log is not the one that was archived.
  std::optional<LogPiece> take_piece(const LogRequest& request, Lsn published_lsn);
  // The same for a log that no longer grows, and may lack the record of its last publication.
  // Suspends. It also throws CorruptionError.
  LogPiece wait_for_piece(const LogRequest& request, Lsn published_lsn);

 private:
  void check_request(const LogRequest& request, Lsn published_lsn) const;
  [[nodiscard]] Position get_position(Lsn lsn) const;
  [[nodiscard]] LogPiece read_piece(Lsn start_lsn, std::optional<Lsn> max_lsn,
                                    Lsn published_lsn = {});

  NodeContext& context_;
  LocalLog& log_;
  std::optional<CommittedLogReader> reader_;
  Lsn start_lsn_{};  // Of `piece_`.
  std::optional<LogPiece> piece_;
  Task task_;
};

}  // namespace holdfast

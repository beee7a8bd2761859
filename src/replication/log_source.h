#pragma once

#include <optional>

#include "replication/backup_request.h"
#include "replication/local_data.h"
#include "txn/committed_log_reader.h"

namespace holdfast {

// Reads the settled log of a running node for its archiver, one piece at a time.
class LogSource {
 public:
  // Precondition: the state is loaded.
  LogSource(NodeContext& context, LocalData& data) : context_(context), data_(data) {}

  // Returns nothing while the piece is being read; the caller then repeats the request. Throws
  // std::runtime_error if this log is not the one that was archived.
  std::optional<LogPiece> take_piece(const LogRequest& request);

 private:
  void check_request(const LogRequest& request) const;
  [[nodiscard]] Position get_position(Lsn lsn) const;
  [[nodiscard]] LogPiece read_piece(Lsn start_lsn, std::optional<Lsn> max_lsn);

  NodeContext& context_;
  LocalData& data_;
  std::optional<CommittedLogReader> reader_;
  Lsn start_lsn_{};  // Of `piece_`.
  std::optional<LogPiece> piece_;
  Task task_;
};

}  // namespace holdfast

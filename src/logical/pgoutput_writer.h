#pragma once

#include <absl/container/flat_hash_map.h>

#include "logical/change_reader.h"
#include "sql/catalog/logged_changes.h"
#include "sql/executor/row_format.h"
#include "sql/executor/statement_runtime.h"

namespace holdfast::logical {

// Turns the batches of one ChangeReader into CopyData messages in the format of pgoutput.
class PgOutputWriter {
 public:
  explicit PgOutputWriter(OutputOptions options);
  ~PgOutputWriter();

  // `has_sent_begin` tells whether the last transaction is unfinished and has had a message. One
  // without published changes has none. May suspend. Throws 0A000 if two publications have
  // different columns of a table.
  void append_batch(std::string& output, ChangeBatch batch, bool& has_sent_begin,
                    sql::ExecutionContext& context);

 private:
  struct Table;
  // The arguments of the running call.
  struct Call {
    std::string& output;
    bool& has_sent_begin;
    sql::StatementRuntime runtime;
    WallTime send_time;
    const CommitHeader* commit = nullptr;
    LogPosition change_position{};
  };

  static void append_message(Call& call, LogPosition position, const auto& append_payload);
  [[nodiscard]] Table& get_table(std::uint64_t description_hash, sql::ExecutionContext& context);
  // Appends the messages that must precede a change of `table`.
  void announce_table(Call& call, const Table& table);
  void append_change(Call& call, const sql::LoggedRowChange& change);
  void append_change(Call& call, const sql::LoggedTruncation& truncation);
  void append_tuple(Call& call, char kind, const Table& table, const sql::Row& row) const;

  OutputOptions options_;
  absl::flat_hash_map<std::uint64_t, std::string> unused_descriptions_;  // By hash.
  absl::flat_hash_map<std::uint64_t, std::unique_ptr<Table>> tables_;    // Likewise.
  // The last Relation message of each relation.
  absl::flat_hash_map<sql::ObjectId, const std::string*> announced_relations_;
  sql::Row stored_row_;
  sql::Row old_row_;
  sql::Row new_row_;
};

}  // namespace holdfast::logical

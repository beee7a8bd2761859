#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <functional>

#include "protocol/postgres_messages.h"
#include "subscriber/change_statements.h"

namespace holdfast::subscriber {

// Turns pgoutput messages into the PostgreSQL messages that apply them. It does no I/O. Several
// remote transactions share a local one, which also stores the position after the last of them.
class ChangeApplier {
 public:
  struct Options {
    LogPosition start_position{};    // The stored progress.
    LogPosition skipped_position{};  // Of a commit whose changes are ignored.
    std::string advance_statement;   // Stores the progress $2, which must be at $1.
    // Throws if there is no such table.
    std::function<LocalTable(const sql::QualifiedName&)> read_table;
    LogPosition ordered_end{};  // No change of an earlier commit is reordered.
  };

  explicit ChangeApplier(Options options) : options_(std::move(options)) {}

  // Throws SqlException.
  void apply_message(const pgoutput::Message& message);
  // The publisher has sent all commits before `position`.
  void apply_keepalive(LogPosition position);
  // Ends the local transaction. Precondition: no remote one is unfinished.
  void append_commit();
  // Returns the messages so far. Each request needs the reply to the previous one.
  std::vector<std::string> take_requests();

  [[nodiscard]] std::size_t get_request_size() const {
    return earlier_size_ + request_.size() + batch_.bytes.size();
  }
  // Returns the last commit whose updates or deletes have shared a statement, or 0. That changes
  // their order, and so may violate a constraint that the publisher's order satisfies.
  [[nodiscard]] LogPosition get_reordered_position() const { return reordered_position_; }
  [[nodiscard]] bool has_local_transaction() const { return has_local_transaction_; }
  // They must not see the changes of a later remote transaction.
  [[nodiscard]] bool has_deferred_triggers() const { return has_deferred_triggers_; }
  // Returns the position at which the unfinished remote transaction commits.
  [[nodiscard]] std::optional<LogPosition> find_remote_transaction() const {
    return commit_position_;
  }
  // Returns the progress that append_commit() would store.
  [[nodiscard]] LogPosition get_end_position() const { return end_position_; }

 private:
  struct PreparedChange {
    std::string statement_name;
    std::vector<ChangeStatement::Parameter> parameters;
    std::vector<std::string>
        batch_statement_names;  // Element N takes 2^N changes. Empty until needed.
  };

  struct Target {
    pgoutput::Relation relation;
    std::optional<LocalTable> table;
    std::optional<ChangeTranslator> translator;
    absl::flat_hash_map<std::string, PreparedChange> statements_by_shape;
  };

  // Changes of one shape that are not yet in the request. Each statement keeps memory until its
  // transaction ends, so one for each row would not apply all that one remote statement can write.
  struct ChangeBatch {
    std::vector<std::string> statement_names;  // As in PreparedChange.
    std::size_t row_count = 0;
    std::vector<std::pair<pgoutput::Field::Kind, std::size_t>> kinds_and_sizes;
    std::string bytes;
    absl::flat_hash_set<std::string> keys;  // See ChangeTranslator::list_keys().
  };

  void apply_content(const pgoutput::Begin& begin);
  void apply_content(const pgoutput::Commit& commit);
  void apply_content(const pgoutput::Relation& relation) { targets_[relation.id] = {relation}; }
  void apply_content(const pgoutput::RowChange& change);
  void apply_content(const pgoutput::Truncation& truncation);
  void apply_content(const pgoutput::Annotation& /*annotation*/) {}

  // Returns null if the remote transaction's changes of the relation are not to be applied.
  Target* find_target(pgoutput::RelationId id);
  [[nodiscard]] bool can_batch(const Target& target, const pgoutput::RowChange& change) const;
  void append_change(const Target& target, const PreparedChange& statement,
                     const pgoutput::RowChange& change);
  void end_request();
  void add_to_batch(const Target& target, PreparedChange& statement,
                    const pgoutput::RowChange& change);
  void flush_batch();
  // Returns the name of the statement. Its parameters get the types of a table with `table_hash`.
  std::string prepare_statement(const std::string& text, std::int64_t table_hash = 0);
  void add_parameter(const pgoutput::Field& field);
  void append_execution(std::string_view statement_name);
  void begin_local_transaction();
  void set_constraints(const std::set<std::string>& names, std::string_view mode);
  void append_statement(const std::string& text, const std::vector<std::string>& parameters = {});

  Options options_;
  LogPosition stored_position_ = options_.start_position;
  LogPosition end_position_ = options_.start_position;
  std::optional<LogPosition> commit_position_;
  LogPosition reordered_position_{};
  bool has_local_transaction_ = false;
  bool has_deferred_triggers_ = false;
  absl::flat_hash_map<pgoutput::RelationId, Target> targets_;
  absl::flat_hash_map<std::pair<std::string, std::int64_t>, std::string> statement_names_by_text_;
  absl::flat_hash_set<std::int64_t> locked_table_hashes_;  // In the local transaction.
  std::size_t change_count_ = 0;                           // Likewise.
  ChangeBatch batch_;
  postgres::Bind bind_;  // Has the parameters of the next execution.
  std::vector<std::string> earlier_requests_;
  std::size_t earlier_size_ = 0;
  std::string request_;
};

}  // namespace holdfast::subscriber

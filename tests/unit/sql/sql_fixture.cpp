#include "sql_fixture.h"

#include <fmt/format.h>

#include "common/overloaded.h"
#include "sql/catalog/standard_functions.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

constexpr std::uint64_t kNoRowLimit = std::numeric_limits<std::uint64_t>::max();
// Virtual time in which every script that is not waiting for a lock finishes.
constexpr Duration kSettlingTime = std::chrono::seconds(10);

class TextSink final : public RowSink {
 public:
  TextSink(QueryResult& result, std::uint64_t row_limit, ExecutionContext& context)
      : result_(result), row_limit_(row_limit), context_(context) {}

  void start_result(const std::shared_ptr<const StatementDescription>& description) override {
    result_.columns = description->columns;
  }

  bool write_row(std::span<const Value> row) override {
    if (!result_.columns) {
      for (const Value& content : row) {
        if (!content.is_null()) result_.rows.emplace_back(content.get_string());
      }
      return true;
    }
    std::string text;
    for (std::size_t index = 0; index < row.size(); ++index) {
      if (index > 0) text += '|';
      if (row[index].is_null()) {
        text += "NULL";
      } else {
        get_function_registry().append_output_text(text, (*result_.columns)[index].type_id,
                                                   row[index], context_);
      }
    }
    result_.rows.push_back(std::move(text));
    return result_.rows.size() < row_limit_;
  }

 private:
  QueryResult& result_;
  std::uint64_t row_limit_;
  ExecutionContext& context_;
};

}  // namespace

TestDatabase::TestDatabase(std::size_t buffer_pool_size, std::uint64_t seed) : TaskRunner(seed) {
  run_task([&] {
    pages.emplace(scheduler, disk, PageStoreOptions{.buffer_pool_size = buffer_pool_size});
    transactions.emplace(scheduler, *pages, "");
    processor.emplace(transactions->scheduler, transactions->memory_budget);
    transactions->set_record_writer(record_writer);
    transactions->wait_for_stream_capacity = [this] { seal_frame(); };
  });
}

void TestDatabase::seal_frame() {
  transactions->versions.finish_frame();
  record_writer.start_frame(get_successor(record_writer.get_lsn()));
}

void TestDatabase::commit_transaction(SessionId session_id) {
  VersionStore& versions = transactions->versions;
  if (versions.get_table().find_transaction(session_id) != nullptr) {
    const Lsn lsn = record_writer.get_lsn();
    versions.append_commit(session_id);
    seal_frame();
    versions.publish_commits(lsn);
  }
  transactions->locks.release_transaction_locks(session_id);
  seal_frame();
}

std::string QueryResult::format_outcome() const {
  if (error) return fmt::format("ERROR {}: {}", error->sqlstate.code, error->message);
  return columns || !rows.empty() ? fmt::format("{}", fmt::join(rows, "\n")) : command_tag;
}

void TestSegmentStorage::write_segment(SegmentId id, SharedBytes bytes) {
  written_size_ += bytes->size();
  segments_[id] = std::move(bytes);
}

std::vector<SharedBytes> TestSegmentStorage::read_segments(std::span<const SegmentRange> ranges) {
  std::vector<SharedBytes> segments;
  for (const SegmentRange& range : ranges) {
    for (std::uint64_t index = range.begin_index; index < range.end_index; ++index)
      segments.push_back(segments_.at({range.store_id, index}));
  }
  return segments;
}

std::size_t TestSegmentStorage::finish_step(const QueryState& state) {
  std::erase_if(segments_, [&](const auto& segment) {
    const SegmentId id = segment.first;
    const auto range =
        std::ranges::find(state.segment_ranges, id.store_id, &SegmentRange::store_id);
    return range == state.segment_ranges.end() || id.index < range->begin_index ||
           id.index >= range->end_index;
  });
  return std::exchange(written_size_, 0);
}

TestSession::TestSession(TestDatabase& database)
    : database_(database),
      id_(database.last_session_id = get_successor(database.last_session_id)),
      interrupts_(database.scheduler) {}

QueryResult TestSession::run_script(std::string text) {
  database_.run_task([&, script = std::move(text)] { execute_script(script); });
  return result_;
}

void TestSession::start_script(std::string text) {
  task_ =
      database_.scheduler.start_task([this, script = std::move(text)] { execute_script(script); });
  std::ignore = is_waiting();
}

bool TestSession::is_waiting() {
  return !database_.loop.run_until([this] { return !task_.is_active(); }, kSettlingTime);
}

QueryResult TestSession::finish_script() {
  if (is_waiting()) throw std::runtime_error("the script is still waiting");
  return result_;
}

QueryResult TestSession::execute_script(std::string_view text) {
  result_ = {};
  try {
    for (const Statement& statement : database_.processor->parse_script(text)) {
      result_ = {.notices = std::move(result_.notices)};
      execute_statement(statement);
    }
  } catch (const SqlException& exception) {
    result_.error = exception.get_error();
  }
  return result_;
}

void TestSession::execute_statement(const Statement& statement) {
  const StatementKind kind = statement.get_kind();
  if (kind == StatementKind::kSessionCommand) return execute_session_command(statement);
  run_as_statement(kind == StatementKind::kReadOnlyQuery, [&](ExecutionContext& context) {
    if (kind != StatementKind::kCopyIn) {
      execute_query(statement, context);
      return;
    }
    SqlProcessor& processor = *database_.processor;
    processor.describe_statement(statement, {}, context);
    std::string state;
    for (const std::string& piece : copy_input) {
      processor.load_copy_data(statement, state, piece, false, context);
      context.access.advance_command();
    }
    result_.command_tag =
        fmt::format("COPY {}", processor.load_copy_data(statement, state, {}, true, context));
  });
}

void TestSession::execute_query(const Statement& statement, ExecutionContext& context) {
  SqlProcessor& processor = *database_.processor;
  std::vector<TypeId> types;
  std::vector<Value> values;
  if (!parameters.empty()) {
    types = processor.describe_statement(statement, {}, context)->parameter_types;
  }
  for (std::size_t index = 0; index < types.size(); ++index) {
    const std::optional<std::string>& text = parameters.at(index);
    values.push_back(text ? parse_text_value(types[index], *text, format_settings) : Value());
  }
  TextSink sink(result_, pauses_after_each_row ? 1 : kNoRowLimit, context);
  TestSegmentStorage segments;
  const PauseOptions pause{&segments, /*has_row_limit=*/true};
  ExecutionResult result =
      processor.execute_statement(statement, types, values, pause, context, sink);
  std::optional<std::uint64_t> row_count = result.row_count;
  for (const OpenQuery query = result.query; result.state; *row_count += *result.row_count) {
    result.state->executor = {};
    segments.finish_step(*result.state);
    result =
        processor.continue_query(statement, query, values, *result.state, pause, context, sink);
  }
  result_.command_tag = result.command_tag;
  if (row_count) result_.command_tag += fmt::format(" {}", *row_count);
}

void TestSession::execute_session_command(const Statement& statement) {
  VersionStore& versions = database_.transactions->versions;
  const auto begin_block = [&](const BeginCommand& command) {
    block_.emplace(TransactionBlock{command.modes.isolation_level.value_or(default_isolation_level),
                                    command.modes.is_read_only.value_or(false)});
    return "BEGIN";
  };
  const auto change_savepoint = [&](const SavepointCommand& command) {
    if (command.action == SavepointCommand::Action::kCreate) {
      block_.value().savepoints[command.name] = versions.get_next_write_id();
      return "SAVEPOINT";
    }
    if (command.action == SavepointCommand::Action::kRelease) return "RELEASE";
    versions.roll_back_writes(id_, block_.value().savepoints.at(command.name));
    return "ROLLBACK";
  };
  const auto declare_cursor = [&](const DeclareCursorCommand& command) {
    run_as_statement(false, [&](ExecutionContext& context) {
      OpenQuery query =
          database_.processor->open_select(statement.get_inner_statement(), {}, {}, context).query;
      block_.value().cursors.emplace(
          command.name,
          Cursor{std::string(statement.get_text()),
                 versions.restore_snapshot(context.access.get_reader().get_snapshot_sequence()),
                 context.access.get_reader().get_write_id_limit(), std::move(query)});
    });
    return "DECLARE CURSOR";
  };
  result_.command_tag = std::visit<std::string>(
      Overloaded{begin_block, change_savepoint, declare_cursor,
                 [&](const CommitCommand&) { return commit_transaction(), "COMMIT"; },
                 [&](const RollbackCommand&) { return roll_back_transaction(), "ROLLBACK"; },
                 [&](const FetchCommand& command) {
                   fetch_rows(block_.value().cursors.at(command.name),
                              command.row_count.value_or(kNoRowLimit));
                   return fmt::format("FETCH {}", result_.rows.size());
                 },
                 [](const auto&) -> std::string { throw_unsupported("this command in a test"); }},
      statement.get_session_command());
}

void TestSession::fetch_rows(Cursor& cursor, std::uint64_t row_count) {
  result_.columns.emplace();
  if (!cursor.state) return;
  const Statement statement =
      database_.processor->parse_script(cursor.text).at(0).get_inner_statement();
  run_in_view(false, {cursor.snapshot.get_sequence(), cursor.write_id_limit},
              [&](ExecutionContext& context) {
                TextSink sink(result_, row_count, context);
                cursor.state = database_.processor
                                   ->continue_query(statement, cursor.query, {}, *cursor.state,
                                                    {&cursor.segments, row_count != kNoRowLimit},
                                                    context, sink)
                                   .state;
              });
  if (!cursor.state) return;
  if (!retains_executors) cursor.state->executor = {};
  mirrored_cursor_size +=
      encode_value(*cursor.state).size() + cursor.segments.finish_step(*cursor.state);
}

void TestSession::run_as_statement(bool is_read_only_query,
                                   const std::function<void(ExecutionContext&)>& body) {
  run_in_view(is_read_only_query, {}, body);
  if (!block_) commit_transaction();
}

void TestSession::run_in_view(bool is_read_only_query, AccessOptions options,
                              const std::function<void(ExecutionContext&)>& body) {
  TransactionManager& transactions = *database_.transactions;
  const IsolationLevel level = block_ ? block_->isolation_level : default_isolation_level;
  ConcurrencyMode mode = ConcurrencyMode::kTwoPhaseLocking;
  if (level == IsolationLevel::kReadCommitted) {
    mode = ConcurrencyMode::kStatementSnapshot;
  } else if (level == IsolationLevel::kRepeatableRead ||
             (block_ ? block_->is_read_only : is_read_only_query)) {
    mode = ConcurrencyMode::kTransactionSnapshot;
    if (block_ && !block_->snapshot) block_->snapshot = transactions.versions.take_snapshot();
    options.snapshot_sequence =
        block_ ? block_->snapshot->get_sequence() : transactions.versions.get_published_sequence();
  } else {
    options.snapshot_sequence.reset();
  }

  const WriteId first_write_id = transactions.versions.get_next_write_id();
  try {
    DataAccess access(transactions, id_, interrupts_, options);
    const WallTime time = database_.loop.get_wall_time();
    format_settings.transaction_time = time;
    ExecutionContext context{.access = access,
                             .session = *this,
                             .authorizer = database_.processor->get_authorizer(),
                             .random = database_.random,
                             .loop = database_.loop,
                             .format_settings = format_settings,
                             .concurrency_mode = mode,
                             .is_read_only = block_ && block_->is_read_only,
                             .transaction_time = time,
                             .statement_time = time,
                             .role_id = kInitialRoleId,
                             .user_name = "holdfast",
                             .database_name = "holdfast",
                             .memory_limit = memory_limit};
    body(context);
    transactions.finish_step(id_);
  } catch (const SqlException&) {
    transactions.finish_step(id_);
    transactions.versions.roll_back_writes(id_, first_write_id);
    if (!block_) roll_back_transaction();
    throw;
  }
}

void TestSession::commit_transaction() {
  if (database_.transactions->versions.has_written_system_tree(id_, kDeferredCheckTree)) {
    try {
      run_in_view(false, {}, [this](ExecutionContext& context) {
        database_.processor->check_deferred_constraints(context);
      });
    } catch (const SqlException&) {
      roll_back_transaction();
      throw;
    }
  }
  block_.reset();
  database_.commit_transaction(id_);
}

void TestSession::roll_back_transaction() {
  block_.reset();
  database_.transactions->roll_back_transaction(id_);
  database_.seal_frame();
}

std::optional<std::string> TestSession::get_setting(std::string_view name) const {
  const auto setting = settings_.find(name);
  return setting == settings_.end() ? std::nullopt : std::optional(setting->second);
}

void TestSession::set_setting(const ExecutionContext& /*caller*/, std::string_view name,
                              std::optional<std::string> value, bool /*is_local*/) {
  settings_[std::string(name)] = value.value_or("");
}

std::optional<std::int64_t> TestSession::get_sequence_value(TreeId sequence_id) const {
  const auto value = sequence_values_.find(sequence_id);
  return value == sequence_values_.end() ? std::nullopt : std::optional(value->second);
}

void TestSession::set_sequence_value(TreeId sequence_id, std::int64_t value, bool is_nextval) {
  sequence_values_[sequence_id] = value;
  if (is_nextval) last_sequence_id_ = sequence_id;
}

bool TestSession::acquire_advisory_lock(std::string_view /*key*/, LockMode /*mode*/,
                                        WaitPolicy /*policy*/) {
  throw_unsupported("a session-level advisory lock in a test");
}

bool TestSession::release_advisory_lock(std::string_view /*key*/, LockMode /*mode*/) {
  return false;
}

void TestSession::release_all_advisory_locks() {}

void TestSession::send_notice(std::string_view /*severity*/, const SqlError& notice) {
  result_.notices.push_back(notice);
}

void SqlTest::set_up_database(std::string text) {
  const QueryResult result = session.run_script(std::move(text));
  ASSERT_FALSE(result.error) << result.format_outcome();
}

SqlError SqlTest::get_sql_error(const std::string& text) {
  const QueryResult result = session.run_script(text);
  EXPECT_TRUE(result.error) << "no error from: " << text;
  return result.error.value_or(SqlError{});
}

}  // namespace holdfast::sql

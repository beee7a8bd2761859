#include "subscriber/change_applier.h"

#include <fmt/format.h>

#include <bit>

#include "sql/types/pg_lsn.h"
#include "subscriber/value_staging.h"

namespace holdfast::subscriber {
namespace {

constexpr std::size_t kMaxStatementCount = 4096;
// Shorter transactions need no statements for batches.
constexpr std::size_t kMinBatchedChangeCount = 1024;
constexpr std::size_t kMaxBatchParameterCount = 1024;
constexpr std::size_t kMaxBatchedRowSize = std::size_t{64} << 10;

std::size_t get_tuple_size(const std::optional<pgoutput::Tuple>& tuple) {
  if (!tuple) return 0;
  std::size_t size = 0;
  for (const pgoutput::Field& field : *tuple) size += field.bytes.size();
  return size;
}

void check_order(bool is_valid) {
  if (!is_valid)
    throw_sql_error(sqlstate::kProtocolViolation, "a pgoutput message is out of order");
}

}  // namespace

void ChangeApplier::apply_message(const pgoutput::Message& message) {
  if (statement_names_by_text_.size() >= kMaxStatementCount) {
    flush_batch();
    for (const auto& [text, name] : std::exchange(statement_names_by_text_, {}))
      postgres::append_close(request_, {postgres::ObjectKind::kStatement, name});
    for (auto& [id, target] : targets_) target.statements_by_shape.clear();
  }
  std::visit([this](const auto& content) { apply_content(content); }, message);
}

void ChangeApplier::apply_keepalive(LogPosition position) {
  if (!commit_position_) end_position_ = std::max(end_position_, position);
}

void ChangeApplier::apply_content(const pgoutput::Begin& begin) {
  check_order(!commit_position_);
  commit_position_ = begin.commit_position;
}

void ChangeApplier::apply_content(const pgoutput::Commit& commit) {
  check_order(std::exchange(commit_position_, std::nullopt) == commit.commit_position);
  end_position_ = std::max(end_position_, commit.end_position);
}

ChangeApplier::Target* ChangeApplier::find_target(pgoutput::RelationId id) {
  const auto entry = targets_.find(id);
  check_order(commit_position_ && entry != targets_.end());
  if (commit_position_ == options_.skipped_position || commit_position_ < options_.start_position)
    return nullptr;
  Target& target = entry->second;
  if (!target.table)
    target.table = options_.read_table({target.relation.schema, target.relation.name});
  // The decision to skip the change also depends on which table has the name.
  begin_local_transaction();
  if (locked_table_hashes_.insert(target.table->hash).second) {
    append_statement(format_table_lock(*target.table));
    // One remote statement may pass through states that violate a deferrable key.
    set_constraints(target.table->deferrable_keys, "DEFERRED");
    has_deferred_triggers_ |= !target.table->deferred_triggers.empty();
  }
  // A table that is copied later gets this commit from its snapshot.
  const LogPosition copy_position = target.table->progress.value_or(LogPosition{});
  if (copy_position == LogPosition{} || commit_position_ < copy_position) return nullptr;
  return &target;
}

void ChangeApplier::apply_content(const pgoutput::RowChange& change) {
  Target* target = find_target(change.relation_id);
  if (target == nullptr) return;
  if (!target->translator) target->translator.emplace(target->relation, *target->table);
  PreparedChange& statement =
      target->statements_by_shape[target->translator->compute_shape(change)];
  if (statement.statement_name.empty()) {
    auto [text, parameters] = target->translator->make_statement(change);
    statement = {prepare_statement(text, target->table->hash), std::move(parameters)};
  }
  if (++change_count_ > kMinBatchedChangeCount && !statement.parameters.empty() &&
      can_batch(*target, change))
    return add_to_batch(*target, statement, change);
  append_change(*target, statement, change);
}

bool ChangeApplier::can_batch(const Target& target, const pgoutput::RowChange& change) const {
  return (change.kind == pgoutput::RowChange::Kind::kInsert ||
          commit_position_ >= options_.ordered_end) &&
         get_tuple_size(change.old_tuple) + get_tuple_size(change.new_tuple) <=
             kMaxBatchedRowSize &&
         target.translator->can_batch(change);
}

void ChangeApplier::append_change(const Target& target, const PreparedChange& statement,
                                  const pgoutput::RowChange& change) {
  flush_batch();
  std::vector<std::string> buffers(statement.parameters.size());
  std::vector<pgoutput::Field> fields(buffers.size());
  for (std::size_t index = 0; index < buffers.size(); ++index)
    fields[index] = encode_parameter(statement.parameters[index], change, buffers[index]);
  const StatementForm form{.staged_indexes = select_staged_indexes(fields)};
  for (const std::size_t index : form.staged_indexes) {
    if (!request_.empty()) end_request();
    append_staging_requests(
        earlier_requests_, index,
        target.translator->get_column(statement.parameters[index].index).type_name, fields[index]);
    earlier_size_ += std::exchange(fields[index], {pgoutput::Field::Kind::kNull, {}}).bytes.size();
  }
  for (const pgoutput::Field& field : fields) add_parameter(field);
  if (form.staged_indexes.empty()) return append_execution(statement.statement_name);
  postgres::append_parse(request_, {"", target.translator->make_statement(change, form).text});
  append_execution("");
  for (const std::size_t index : form.staged_indexes)
    append_statement("DROP TABLE " + format_staging_table(index));
}

void ChangeApplier::add_to_batch(const Target& target, PreparedChange& statement,
                                 const pgoutput::RowChange& change) {
  std::vector<std::string>& names = statement.batch_statement_names;
  if (names.empty()) {
    names.push_back(statement.statement_name);
    for (std::size_t count = 2; count * statement.parameters.size() <= kMaxBatchParameterCount;
         count *= 2) {
      names.push_back(prepare_statement(target.translator->make_statement(change, {count}).text,
                                        target.table->hash));
    }
  }
  if (batch_.row_count > 0 && batch_.statement_names.front() != names.front()) flush_batch();
  if (change.kind != pgoutput::RowChange::Kind::kInsert) {
    const std::vector<std::string> keys = target.translator->list_keys(change);
    if (std::ranges::any_of(keys, [&](const auto& key) { return batch_.keys.contains(key); }))
      flush_batch();
    batch_.keys.insert(keys.begin(), keys.end());
    if (batch_.row_count > 0) reordered_position_ = *commit_position_;
  }
  if (batch_.row_count++ == 0) batch_.statement_names = names;
  for (const ChangeStatement::Parameter& parameter : statement.parameters) {
    const auto [kind, bytes] =
        (parameter.is_old ? *change.old_tuple : *change.new_tuple)[parameter.index];
    batch_.kinds_and_sizes.emplace_back(kind, bytes.size());
    batch_.bytes += bytes;
  }
  if (std::bit_width(batch_.row_count) == names.size()) flush_batch();
}

void ChangeApplier::flush_batch() {
  if (batch_.row_count == 0) return;
  const ChangeBatch batch = std::exchange(batch_, {});
  const std::size_t column_count = batch.kinds_and_sizes.size() / batch.row_count;
  auto field = batch.kinds_and_sizes.begin();
  std::string_view bytes = batch.bytes;
  for (std::size_t exponent = 0; exponent < batch.statement_names.size(); ++exponent) {
    if ((batch.row_count >> exponent) % 2 == 0) continue;
    for (std::size_t count = 0; count < column_count << exponent; ++count, ++field) {
      add_parameter({field->first, bytes.substr(0, field->second)});
      bytes.remove_prefix(field->second);
    }
    append_execution(batch.statement_names[exponent]);
  }
}

// As in PostgreSQL, CASCADE reaches no table that the publisher has not listed.
void ChangeApplier::apply_content(const pgoutput::Truncation& truncation) {
  std::vector<std::string> names;
  std::set<std::string> deferred_names;
  for (const pgoutput::RelationId id : truncation.relation_ids) {
    const Target* target = find_target(id);
    if (target == nullptr) continue;
    const LocalTable& table = *target->table;
    names.push_back(format_target(table));
    deferred_names.insert(table.deferrable_keys.begin(), table.deferrable_keys.end());
    deferred_names.insert(table.deferred_triggers.begin(), table.deferred_triggers.end());
  }
  if (names.empty()) return;
  // A table with pending checks or triggers cannot be truncated.
  set_constraints(deferred_names, "IMMEDIATE");
  append_statement(fmt::format("TRUNCATE {}{}", fmt::join(names, ", "),
                               truncation.is_restart_identity ? " RESTART IDENTITY" : ""));
  set_constraints(deferred_names, "DEFERRED");
}

void ChangeApplier::set_constraints(const std::set<std::string>& names, std::string_view mode) {
  if (!names.empty())
    append_statement(fmt::format("SET CONSTRAINTS {} {}", fmt::join(names, ", "), mode));
}

void ChangeApplier::append_commit() {
  begin_local_transaction();
  append_statement(options_.advance_statement,
                   {sql::format_lsn(stored_position_), sql::format_lsn(end_position_)});
  append_statement("COMMIT");
  stored_position_ = end_position_;
  has_local_transaction_ = false;
  locked_table_hashes_.clear();
  change_count_ = 0;
  has_deferred_triggers_ = false;
}

void ChangeApplier::end_request() {
  postgres::append_message(request_, postgres::FrontendType::kSync);
  earlier_requests_.push_back(std::exchange(request_, {}));
}

std::vector<std::string> ChangeApplier::take_requests() {
  flush_batch();
  end_request();
  earlier_size_ = 0;
  return std::exchange(earlier_requests_, {});
}

std::string ChangeApplier::prepare_statement(const std::string& text, std::int64_t table_hash) {
  const auto [entry, is_new] = statement_names_by_text_.try_emplace(
      {text, table_hash}, std::to_string(statement_names_by_text_.size()));
  if (is_new) postgres::append_parse(request_, {entry->second, text});
  return entry->second;
}

void ChangeApplier::begin_local_transaction() {
  if (!std::exchange(has_local_transaction_, true)) append_statement("BEGIN");
}

void ChangeApplier::add_parameter(const pgoutput::Field& field) {
  using enum pgoutput::Field::Kind;
  bind_.parameters.push_back(field.kind == kNull ? std::nullopt : std::optional(field.bytes));
  bind_.parameter_formats.push_back(field.kind == kBinary ? postgres::Format::kBinary
                                                          : postgres::Format::kText);
}

void ChangeApplier::append_execution(std::string_view statement_name) {
  bind_.statement_name = statement_name;
  postgres::append_bind(request_, bind_);
  postgres::append_execute(request_, {});
  bind_.parameters.clear();
  bind_.parameter_formats.clear();
}

void ChangeApplier::append_statement(const std::string& text,
                                     const std::vector<std::string>& parameters) {
  flush_batch();
  for (const std::string& parameter : parameters)
    add_parameter({pgoutput::Field::Kind::kText, parameter});
  append_execution(prepare_statement(text));
}

}  // namespace holdfast::subscriber

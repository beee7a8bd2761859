#include "subscriber/change_applier.h"

#include <fmt/format.h>

#include "sql/types/pg_lsn.h"

namespace holdfast::subscriber {
namespace {

constexpr std::size_t kMaxStatementCount = 4096;

void check_order(bool is_valid) {
  if (!is_valid)
    throw_sql_error(sqlstate::kProtocolViolation, "a pgoutput message is out of order");
}

}  // namespace

void ChangeApplier::apply_message(const pgoutput::Message& message) {
  if (statement_names_by_text_.size() >= kMaxStatementCount) {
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
  // A table that is copied later gets this commit from its snapshot.
  const LogPosition copy_position = target.table->progress.value_or(LogPosition{});
  if (copy_position == LogPosition{} || commit_position_ < copy_position) return nullptr;
  begin_local_transaction();
  return &target;
}

void ChangeApplier::apply_content(const pgoutput::RowChange& change) {
  Target* target = find_target(change.relation_id);
  if (target == nullptr) return;
  if (!target->translator) target->translator.emplace(target->relation, *target->table);
  const auto [entry, is_new] =
      target->statements_by_shape.try_emplace(target->translator->compute_shape(change));
  if (is_new) {
    for (ChangeStatement& statement : target->translator->make_statements(change))
      entry->second.push_back({prepare_statement(statement.text), std::move(statement.parameters)});
  }
  for (const PreparedChange& statement : entry->second) {
    change_bind_.parameters.clear();
    change_bind_.parameter_formats.clear();
    for (const auto [is_old, index] : statement.parameters) {
      using enum pgoutput::Field::Kind;
      const pgoutput::Field& field = (is_old ? *change.old_tuple : *change.new_tuple)[index];
      change_bind_.parameters.push_back(field.kind == kNull ? std::nullopt
                                                            : std::optional(field.bytes));
      change_bind_.parameter_formats.push_back(field.kind == kBinary ? postgres::Format::kBinary
                                                                     : postgres::Format::kText);
    }
    append_execution(change_bind_, statement.statement_name);
  }
}

// As in PostgreSQL, CASCADE reaches no table that the publisher has not listed.
void ChangeApplier::apply_content(const pgoutput::Truncation& truncation) {
  std::vector<std::string> names;
  for (const pgoutput::RelationId id : truncation.relation_ids) {
    if (const Target* target = find_target(id)) names.push_back(format_target(*target->table));
  }
  if (names.empty()) return;
  append_statement(fmt::format("TRUNCATE {}{}", fmt::join(names, ", "),
                               truncation.is_restart_identity ? " RESTART IDENTITY" : ""));
}

void ChangeApplier::append_commit() {
  begin_local_transaction();
  append_statement(options_.advance_statement,
                   {sql::format_lsn(stored_position_), sql::format_lsn(end_position_)});
  append_statement("COMMIT");
  stored_position_ = end_position_;
  has_local_transaction_ = false;
}

std::string ChangeApplier::take_request() {
  postgres::append_message(request_, postgres::FrontendType::kSync);
  return std::exchange(request_, {});
}

std::string ChangeApplier::prepare_statement(const std::string& text) {
  const auto [entry, is_new] =
      statement_names_by_text_.try_emplace(text, std::to_string(statement_names_by_text_.size()));
  if (is_new) postgres::append_parse(request_, {entry->second, text});
  return entry->second;
}

void ChangeApplier::begin_local_transaction() {
  if (std::exchange(has_local_transaction_, true)) return;
  append_statement("BEGIN");
  // One remote statement may pass through states that violate a deferrable key.
  append_statement("SET CONSTRAINTS ALL DEFERRED");
}

void ChangeApplier::append_execution(postgres::Bind& bind, std::string_view statement_name) {
  bind.statement_name = statement_name;
  postgres::append_bind(request_, bind);
  postgres::append_execute(request_, {});
}

void ChangeApplier::append_statement(const std::string& text,
                                     std::vector<postgres::FieldValue> parameters) {
  postgres::Bind bind{.parameters = std::move(parameters)};
  append_execution(bind, prepare_statement(text));
}

}  // namespace holdfast::subscriber

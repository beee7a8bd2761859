#include "subscriber/change_statements.h"

#include <fmt/format.h>

#include "sql/types/value_errors.h"
#include "subscriber/quoting.h"

namespace holdfast::subscriber {
namespace {

using pgoutput::RowChange;
using enum pgoutput::Field::Kind;

// Returns whether an update is known to keep the value of the relation's column `index`.
bool keeps_value(const pgoutput::Relation& relation, const RowChange& change, std::size_t index) {
  const pgoutput::Field& field = (*change.new_tuple)[index];
  return field.kind == kUnchanged || (relation.columns[index].is_identity &&
                                      (!change.old_tuple || (*change.old_tuple)[index] == field));
}

}  // namespace

// Makes one statement.
class ChangeTranslator::Builder {
 public:
  Builder(const ChangeTranslator& translator, const RowChange& change)
      : translator_(translator), change_(change) {}

  ChangeStatement make_insert() {
    std::vector<std::string> names;
    std::vector<std::string> values;
    for (std::size_t index = 0; index < change_.new_tuple->size(); ++index) {
      if ((*change_.new_tuple)[index].kind == kUnchanged) continue;
      names.push_back(quote_identifier(get_column(index).name));
      values.push_back(add_parameter(/*is_old=*/false, index));
    }
    const std::string name = quote_name(translator_.table_.name);
    if (names.empty()) return finish_statement(fmt::format("INSERT INTO {} DEFAULT VALUES", name));
    return finish_statement(fmt::format("INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE VALUES ({})",
                                        name, fmt::join(names, ", "), fmt::join(values, ", ")));
  }

  ChangeStatement make_delete() {
    return finish_statement(fmt::format("DELETE FROM {} WHERE {}", target_, format_search()));
  }

  // It skips a row that has other values in the columns `kept_indexes`.
  ChangeStatement make_update(std::span<const std::size_t> assigned_indexes,
                              std::span<const std::size_t> kept_indexes) {
    const std::string assignments = format_new_values(assigned_indexes, ", ");
    std::string condition = format_search();
    if (!kept_indexes.empty()) condition += " AND " + format_new_values(kept_indexes, " AND ");
    return finish_statement(
        fmt::format("UPDATE {} SET {} WHERE {}", target_, assignments, condition));
  }

  // Updates the row that make_update() skips. Only an INSERT can set such columns.
  ChangeStatement make_replacement(std::span<const std::size_t> kept_indexes) {
    std::vector<std::string> names;
    std::vector<std::string> values;
    const std::vector<pgoutput::Column>& columns = translator_.relation_.columns;
    for (const LocalColumn& column : translator_.table_.columns) {
      if (column.is_generated) continue;
      names.push_back(quote_identifier(column.name));
      const std::size_t index =
          std::ranges::find(columns, column.name, &pgoutput::Column::name) - columns.begin();
      const bool is_sent = index < columns.size() && (*change_.new_tuple)[index].kind != kUnchanged;
      values.push_back(is_sent ? add_parameter(/*is_old=*/false, index) + "::" + column.type_name
                               : names.back());
    }
    const std::string search = format_search();
    const std::string condition = format_new_values(kept_indexes, " AND ");
    return finish_statement(
        fmt::format("WITH deleted AS (DELETE FROM {} WHERE {} AND NOT ({}) RETURNING *) "
                    "INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE SELECT {} FROM deleted",
                    target_, search, condition, quote_name(translator_.table_.name),
                    fmt::join(names, ", "), fmt::join(values, ", ")));
  }

 private:
  [[nodiscard]] const LocalColumn& get_column(std::size_t index) const {
    return translator_.table_.columns[translator_.local_indexes_[index]];
  }

  std::string add_parameter(bool is_old, std::size_t index) {
    parameters_.push_back({is_old, index});
    return fmt::format("${}", parameters_.size());
  }

  ChangeStatement finish_statement(std::string text) {
    return {std::move(text), std::move(parameters_)};
  }

  std::string format_new_values(std::span<const std::size_t> indexes, std::string_view separator) {
    std::vector<std::string> terms;
    for (const std::size_t index : indexes)
      terms.push_back(quote_identifier(get_column(index).name) + " = " +
                      add_parameter(/*is_old=*/false, index));
    return fmt::to_string(fmt::join(terms, separator));
  }

  // Returns a condition that holds for at most one row.
  std::string format_search() {
    if (translator_.search_indexes_.empty() && !translator_.relation_.columns.empty()) {
      sql::throw_formatted_error(sqlstate::kObjectNotInPrerequisiteState,
                                 "the publisher sent no replica identity of table {}",
                                 quote_name(translator_.table_.name));
    }
    const bool is_old = change_.old_tuple.has_value();
    std::string condition = "true";
    for (const std::size_t index : translator_.search_indexes_) {
      const LocalColumn& column = get_column(index);
      condition += " AND " + quote_identifier(column.name);
      if ((is_old ? *change_.old_tuple : *change_.new_tuple)[index].kind == kNull) {
        condition += " IS NOT DISTINCT FROM NULL";
        continue;
      }
      condition +=
          fmt::format("{0} = {1}::{2}{0}", column.has_equality || column.is_key ? "" : "::text",
                      add_parameter(is_old, index), column.type_name);
    }
    if (translator_.has_unique_search_) return condition;
    return fmt::format("{0} = (SELECT {0} FROM {1} WHERE {2} LIMIT 1 FOR UPDATE)",
                       translator_.table_.is_partitioned ? "tableoid::text || ctid::text" : "ctid",
                       target_, condition);
  }

  const ChangeTranslator& translator_;
  const RowChange& change_;
  std::string target_ = format_target(translator_.table_);
  std::vector<ChangeStatement::Parameter> parameters_;
};

ChangeTranslator::ChangeTranslator(pgoutput::Relation relation, LocalTable table)
    : relation_(std::move(relation)), table_(std::move(table)) {
  std::vector<std::size_t> key_indexes;
  for (const pgoutput::Column& column : relation_.columns) {
    const auto local = std::ranges::find(table_.columns, column.name, &LocalColumn::name);
    if (local == table_.columns.end() || local->is_generated) {
      sql::throw_formatted_error(sqlstate::kObjectNotInPrerequisiteState,
                                 "the replicated column \"{}\" is missing or generated in table {}",
                                 column.name, quote_name(table_.name));
    }
    if (column.is_identity) search_indexes_.push_back(local_indexes_.size());
    if (column.is_identity && local->is_key) key_indexes.push_back(local_indexes_.size());
    local_indexes_.push_back(local - table_.columns.begin());
  }
  has_unique_search_ =
      !key_indexes.empty() &&
      std::ssize(key_indexes) == std::ranges::count_if(table_.columns, &LocalColumn::is_key);
  if (has_unique_search_) search_indexes_ = std::move(key_indexes);
}

std::string ChangeTranslator::compute_shape(const RowChange& change) const {
  const std::size_t column_count = relation_.columns.size();
  if ((change.old_tuple && change.old_tuple->size() != column_count) ||
      (change.new_tuple && change.new_tuple->size() != column_count))
    throw_sql_error(sqlstate::kProtocolViolation, "a tuple has other columns than its relation");
  std::string shape{static_cast<char>(change.kind), change.old_tuple ? 'o' : '-'};
  const bool is_insert = change.kind == RowChange::Kind::kInsert;
  for (std::size_t index = 0; change.new_tuple && index < column_count; ++index) {
    const bool is_omitted = (*change.new_tuple)[index].kind == kUnchanged;
    shape += is_omitted ? 'u' : !is_insert && is_assignment_skipped(change, index) ? '=' : '-';
  }
  if (is_insert) return shape;
  for (const std::size_t index : search_indexes_) {
    const auto kind = (change.old_tuple ? *change.old_tuple : *change.new_tuple)[index].kind;
    if (kind == kUnchanged)
      throw_sql_error(sqlstate::kProtocolViolation, "a tuple lacks its replica identity");
    shape += kind == kNull ? 'n' : '-';
  }
  return shape;
}

// Skipping the other unchanged columns too would multiply the shapes.
bool ChangeTranslator::is_assignment_skipped(const RowChange& change, std::size_t index) const {
  const LocalColumn& column = table_.columns[local_indexes_[index]];
  return (*change.new_tuple)[index].kind == kUnchanged ||
         ((column.is_key || column.is_always_identity) && keeps_value(relation_, change, index));
}

std::vector<ChangeStatement> ChangeTranslator::make_statements(const RowChange& change) const {
  if (change.kind == RowChange::Kind::kInsert) return {Builder(*this, change).make_insert()};
  if (change.kind == RowChange::Kind::kDelete) return {Builder(*this, change).make_delete()};
  std::vector<std::size_t> assigned_indexes;
  std::vector<std::size_t> kept_indexes;
  for (std::size_t index = 0; index < local_indexes_.size(); ++index) {
    if (is_assignment_skipped(change, index)) continue;
    (table_.columns[local_indexes_[index]].is_always_identity ? kept_indexes : assigned_indexes)
        .push_back(index);
  }
  std::vector<ChangeStatement> statements;
  if (!assigned_indexes.empty())
    statements.push_back(Builder(*this, change).make_update(assigned_indexes, kept_indexes));
  if (!kept_indexes.empty())
    statements.push_back(Builder(*this, change).make_replacement(kept_indexes));
  return statements;
}

std::string format_target(const LocalTable& table) {
  return (table.is_partitioned ? "" : "ONLY ") + quote_name(table.name);
}

}  // namespace holdfast::subscriber

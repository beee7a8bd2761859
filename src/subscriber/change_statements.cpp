#include "subscriber/change_statements.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "common/encoding.h"
#include "protocol/digest.h"
#include "sql/trigger_kinds.h"
#include "sql/types/value_errors.h"
#include "subscriber/quoting.h"
#include "subscriber/value_staging.h"

namespace holdfast::subscriber {
namespace {

using pgoutput::RowChange;
using enum pgoutput::Field::Kind;

constexpr std::size_t kMinLargeFieldSize = std::size_t{1} << 20;

// Returns the tuple by which an update or a delete finds its row.
const pgoutput::Tuple& get_search_tuple(const RowChange& change) {
  return change.old_tuple ? *change.old_tuple : *change.new_tuple;
}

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
  Builder(const ChangeTranslator& translator, const RowChange& change, const StatementForm& form)
      : translator_(translator), change_(change), form_(form) {}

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
    return finish_statement(fmt::format(
        "INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE VALUES {}", name, fmt::join(names, ", "),
        form_.row_count > 1 ? format_rows() : fmt::format("({})", fmt::join(values, ", "))));
  }

  ChangeStatement make_delete() {
    const std::string condition = format_search();
    return finish_statement(
        fmt::format("DELETE FROM {}{} WHERE {}", target_, format_join("USING"), condition));
  }

  ChangeStatement make_update() {
    std::vector<std::string> assignments;
    for (std::size_t index = 0; index < change_.new_tuple->size(); ++index) {
      if (translator_.is_assignment_skipped(change_, index)) continue;
      assignments.push_back(quote_identifier(get_column(index).name) + " = " +
                            add_parameter(/*is_old=*/false, index));
    }
    // An update that keeps every value still fires triggers.
    if (assignments.empty())
      assignments.push_back(quote_identifier(get_column(0).name) + " = " + format_reference(0));
    const std::string condition = format_search();
    return finish_statement(fmt::format("UPDATE {} SET {}{} WHERE {}", target_,
                                        fmt::join(assignments, ", "), format_join("FROM"),
                                        condition));
  }

 private:
  [[nodiscard]] const LocalColumn& get_column(std::size_t index) const {
    return translator_.get_column(index);
  }

  [[nodiscard]] std::string format_reference(std::size_t index) const {
    return (is_join_ ? "t." : "") + quote_identifier(get_column(index).name);
  }

  std::string add_parameter(bool is_old, std::size_t index, bool is_digest = false) {
    const std::size_t parameter_index = parameters_.size();
    parameters_.push_back({is_old, index, is_digest, get_column(index).type_name == "bytea"});
    if (form_.staged_indexes.contains(parameter_index)) {
      return fmt::format("(SELECT value FROM {} WHERE ${}::bool IS NULL)",
                         format_staging_table(parameter_index), parameters_.size());
    }
    return fmt::format("{}{}", is_join_ ? "v.column" : "$", parameters_.size());
  }

  // Precondition of these two: all parameters have been added.
  [[nodiscard]] std::string format_rows() const {
    std::string rows;
    for (std::size_t count = 0; count < form_.row_count * parameters_.size(); ++count) {
      const std::size_t index = count % parameters_.size();
      rows += fmt::format("{}${}", count == 0 ? "(" : index == 0 ? "), (" : ", ", count + 1);
      if (is_join_) rows += "::" + get_column(parameters_[index].index).plain_type_name;
    }
    return rows + ")";
  }

  [[nodiscard]] std::string format_join(std::string_view keyword) const {
    return is_join_ ? fmt::format(" {} (VALUES {}) v", keyword, format_rows()) : "";
  }

  ChangeStatement finish_statement(std::string text) {
    return {std::move(text), std::move(parameters_)};
  }

  // Returns a condition on the relation's column `index`.
  std::string format_comparison(std::size_t index) {
    const bool is_old = change_.old_tuple.has_value();
    const LocalColumn& column = get_column(index);
    const std::string name = format_reference(index);
    if (get_search_tuple(change_)[index].kind == kNull) return name + " IS NOT DISTINCT FROM NULL";
    if (translator_.is_searched_by_digest(change_, index)) {
      return fmt::format(
          "sha256({}) = {}",
          column.type_name == "bytea" ? name : fmt::format("convert_to({}::text, 'UTF8')", name),
          add_parameter(is_old, index, /*is_digest=*/true));
    }
    std::string condition = fmt::format("{0}{1} = {2}::{3}{1}", name,
                                        column.has_equality || column.is_key ? "" : "::text",
                                        add_parameter(is_old, index), column.type_name);
    if (!column.unbounded_type_name.empty()) {
      condition += fmt::format(" AND {0}::{1} = {2}::{1}", name, column.unbounded_type_name,
                               add_parameter(is_old, index));
    }
    return condition;
  }

  // Returns a condition that holds for at most one row.
  std::string format_search() {
    if (translator_.search_indexes_.empty() && !translator_.relation_.columns.empty()) {
      sql::throw_formatted_error(sqlstate::kObjectNotInPrerequisiteState,
                                 "the publisher sent no replica identity of table {}",
                                 quote_name(translator_.table_.name));
    }
    std::string condition = "true";
    for (const std::size_t index : translator_.search_indexes_)
      condition += " AND " + format_comparison(index);
    if (translator_.has_unique_search_) return condition;
    // The subquery fails for several rows, of which the publisher has only one.
    if (!translator_.are_matches_interchangeable_)
      return fmt::format("{1} AND ctid = (SELECT ctid FROM {0} WHERE {1} FOR UPDATE)", target_,
                         condition);
    const std::string query = fmt::format("FROM {} WHERE {}{} LIMIT 1 FOR UPDATE", target_,
                                          condition, format_preference());
    return translator_.table_.is_partitioned
               ? fmt::format("(tableoid, ctid) IN (SELECT tableoid, ctid {})", query)
               : fmt::format("ctid = (SELECT ctid {})", query);
  }

  // Returns an ORDER BY clause that prefers the identical one among equal rows, or nothing.
  std::string format_preference() {
    std::vector<std::string> terms;
    for (const std::size_t index : translator_.search_indexes_) {
      const LocalColumn& column = get_column(index);
      if (!column.has_equal_spellings || get_search_tuple(change_)[index].kind == kNull) continue;
      // The text of a staged parameter may exceed the size of a value.
      const bool is_staged = form_.staged_indexes.contains(parameters_.size());
      const std::string parameter = add_parameter(change_.old_tuple.has_value(), index);
      terms.push_back(is_staged ? parameter + " IS NULL"
                                : fmt::format("{}::text <> {}::{}::text", format_reference(index),
                                              parameter, column.type_name));
    }
    return terms.empty() ? "" : fmt::format(" ORDER BY {}", fmt::join(terms, " OR "));
  }

  const ChangeTranslator& translator_;
  const RowChange& change_;
  const StatementForm& form_;
  // The table, as `t`, is joined with the parameters, as `v`.
  bool is_join_ = form_.row_count > 1 && change_.kind != RowChange::Kind::kInsert;
  std::string target_ = format_target(translator_.table_) + (is_join_ ? " t" : "");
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
  // Further columns of the local key may tell the rows of several publishers apart.
  are_matches_interchangeable_ = relation_.has_full_identity && key_indexes.empty();
  if (has_unique_search_) search_indexes_ = std::move(key_indexes);
}

std::string ChangeTranslator::compute_shape(const RowChange& change) const {
  const std::size_t column_count = relation_.columns.size();
  if ((change.old_tuple && change.old_tuple->size() != column_count) ||
      (change.new_tuple && change.new_tuple->size() != column_count))
    throw_sql_error(sqlstate::kProtocolViolation, "a tuple has other columns than its relation");
  if (column_count == 0 && change.kind == RowChange::Kind::kUpdate)
    throw_sql_error(sqlstate::kProtocolViolation, "an update has no columns");
  std::string shape{static_cast<char>(change.kind), change.old_tuple ? 'o' : '-'};
  const bool is_insert = change.kind == RowChange::Kind::kInsert;
  for (std::size_t index = 0; change.new_tuple && index < column_count; ++index) {
    const bool is_omitted = (*change.new_tuple)[index].kind == kUnchanged;
    shape += is_omitted ? 'u' : !is_insert && is_assignment_skipped(change, index) ? '=' : '-';
  }
  if (is_insert) return shape;
  for (const std::size_t index : search_indexes_) {
    const auto kind = get_search_tuple(change)[index].kind;
    if (kind == kUnchanged)
      throw_sql_error(sqlstate::kProtocolViolation, "a tuple lacks its replica identity");
    shape += kind == kNull ? 'n' : is_searched_by_digest(change, index) ? 'd' : '-';
  }
  return shape;
}

// Skipping the other unchanged columns too would multiply the shapes. An UPDATE OF trigger needs
// the assignment.
bool ChangeTranslator::is_assignment_skipped(const RowChange& change, std::size_t index) const {
  const LocalColumn& column = table_.columns[local_indexes_[index]];
  return (*change.new_tuple)[index].kind == kUnchanged ||
         (column.is_key && !table_.calls_routines && keeps_value(relation_, change, index));
}

// These types keep the bytes of a field, apart from the hex format of bytea.
bool ChangeTranslator::is_searched_by_digest(const RowChange& change, std::size_t index) const {
  if (get_search_tuple(change)[index].bytes.size() < kMinLargeFieldSize) return false;
  const std::string& type = table_.columns[local_indexes_[index]].type_name;
  return type == "bytea" || type == "character varying" || type == "json" || type == "text";
}

bool ChangeTranslator::can_batch(const RowChange& change) const {
  using enum sql::TriggerEvent;
  const sql::TriggerEvent event = change.kind == RowChange::Kind::kInsert   ? kInsert
                                  : change.kind == RowChange::Kind::kUpdate ? kUpdate
                                                                            : kDelete;
  if ((table_.batchable_events & to_integer(event)) == 0) return false;
  // Without a local key, a search fails for several rows. A full identity need not be unique.
  const bool finds_one_row =
      has_unique_search_ || (!relation_.has_full_identity && !search_indexes_.empty());
  return change.kind == RowChange::Kind::kInsert ||
         (finds_one_row && std::ranges::none_of(local_indexes_, [&](std::size_t index) {
            return table_.columns[index].plain_type_name.empty();
          }));
}

std::vector<std::string> ChangeTranslator::list_keys(const RowChange& change) const {
  std::string old_key;
  std::string new_key;
  for (const std::size_t index : search_indexes_) {
    const std::string_view old_bytes = get_search_tuple(change)[index].bytes;
    const bool is_sent = change.new_tuple && (*change.new_tuple)[index].kind != kUnchanged;
    append_encoded(old_key, old_bytes);
    append_encoded(new_key, is_sent ? (*change.new_tuple)[index].bytes : old_bytes);
  }
  if (old_key == new_key) return {std::move(old_key)};
  return {std::move(old_key), std::move(new_key)};
}

ChangeStatement ChangeTranslator::make_statement(const RowChange& change,
                                                 const StatementForm& form) const {
  Builder builder(*this, change, form);
  if (change.kind == RowChange::Kind::kInsert) return builder.make_insert();
  return change.kind == RowChange::Kind::kDelete ? builder.make_delete() : builder.make_update();
}

pgoutput::Field encode_parameter(const ChangeStatement::Parameter& parameter,
                                 const RowChange& change, std::string& buffer) {
  pgoutput::Field field =
      (parameter.is_old ? *change.old_tuple : *change.new_tuple)[parameter.index];
  // The hex format has twice the size, which may exceed that of a request.
  if (parameter.is_bytea && field.kind == kText && field.bytes.size() >= kMinLargeFieldSize &&
      field.bytes.starts_with("\\x") && field.bytes.size() % 2 == 0 &&
      std::ranges::all_of(field.bytes.substr(2), absl::ascii_isxdigit)) {
    buffer = absl::HexStringToBytes({field.bytes.data() + 2, field.bytes.size() - 2});
    field = {kBinary, buffer};
  }
  if (!parameter.is_digest) return field;
  buffer = compute_sha256(field.bytes);
  return {kBinary, buffer};
}

std::string format_target(const LocalTable& table) {
  return (table.is_partitioned ? "" : "ONLY ") + quote_name(table.name);
}

}  // namespace holdfast::subscriber

#include "simulation/sql_driver.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace holdfast::testing {
namespace {

using postgres::Format;
using postgres::ObjectKind;

constexpr std::uint32_t kBigintOid = 20;
constexpr std::uint32_t kIntegerOid = 23;
constexpr std::uint32_t kTextOid = 25;

std::string encode_parameter(const SqlParameter& parameter, Format format, std::uint32_t type_oid) {
  if (const auto* text = std::get_if<std::string>(&parameter)) return *text;
  const std::int64_t value = std::get<std::int64_t>(parameter);
  if (format == Format::kText) return std::to_string(value);
  std::string bytes;
  for (int shift = type_oid == kBigintOid ? 56 : 24; shift >= 0; shift -= 8) {
    bytes += static_cast<char>(value >> shift);
  }
  return bytes;
}

std::string substitute_parameters(const SqlStatement& statement) {
  std::string text = statement.text;
  for (std::size_t index = 0; index < statement.parameters.size(); ++index) {
    const SqlParameter& parameter = statement.parameters[index];
    std::string literal = encode_parameter(parameter, Format::kText, 0);
    if (std::holds_alternative<std::string>(parameter)) literal = fmt::format("'{}'", literal);
    const std::string placeholder = fmt::format("${}", index + 1);
    while (text.find(placeholder) != std::string::npos) {
      text.replace(text.find(placeholder), placeholder.size(), literal);
    }
  }
  return text;
}

std::ptrdiff_t count_statements(const SqlStatement& statement) {
  return std::ranges::count(statement.text, ';') + (statement.text.ends_with(';') ? 0 : 1);
}

}  // namespace

QueryResult SqlDriver::run_pipeline(std::span<const SqlStatement> statements) {
  checker_.emplace(known_columns_);
  statement_count_ = statements.size();
  parsed_statements_.clear();
  if (count_statements(statements.front()) > 1 || random_.generate_bool(0.25)) {
    append_simple_query(statements);
  } else {
    append_extended_query(statements);
  }
  send_request();
  // The node may have skipped these Parse messages.
  if (checker_->has_failed()) {
    for (PreparedStatement* prepared : parsed_statements_) prepared->text.clear();
  }
  is_in_transaction_ = checker_->is_in_transaction();
  return checker_->get_result();
}

void SqlDriver::append_simple_query(std::span<const SqlStatement> statements) {
  std::string text;
  for (const SqlStatement& statement : statements) {
    text += (text.empty() ? "" : "; ") + substitute_parameters(statement);
    const std::ptrdiff_t count = count_statements(statement);
    for (std::ptrdiff_t index = 0; index < count; ++index) {
      checker_->expect_reply({"C", "TD", count == 1 ? &statement : nullptr});
    }
  }
  postgres::append_query(request_, text);
  checker_->expect_reply({"Z"});
}

void SqlDriver::append_extended_query(std::span<const SqlStatement> statements) {
  for (const SqlStatement& statement : statements) {
    const PreparedStatement* prepared = prepare_statement(statement);
    if (prepared == nullptr) break;
    execute_statement(statement, *prepared);
  }
  append_sync();
}

const SqlDriver::PreparedStatement* SqlDriver::prepare_statement(const SqlStatement& statement) {
  PreparedStatement* prepared = &unnamed_statement_;
  if (random_.generate_bool(0.7)) {
    prepared = std::ranges::find(named_statements_, statement.text, &PreparedStatement::text);
    if (prepared != named_statements_.end()) return prepared;
    const std::size_t index = random_.generate_below(named_statements_.size());
    prepared = &named_statements_.at(index);
    if (!prepared->name.empty()) append_close(ObjectKind::kStatement, prepared->name);
    prepared->name = fmt::format("statement{}", index);
  }
  parsed_statements_.push_back(prepared);
  prepared->text = statement.text;
  prepared->parameter_oids.clear();
  if (random_.generate_bool(0.5)) {
    const std::uint32_t integer_oid = random_.generate_bool(0.5) ? kIntegerOid : kBigintOid;
    for (const SqlParameter& parameter : statement.parameters) {
      prepared->parameter_oids.push_back(
          std::holds_alternative<std::string>(parameter) ? kTextOid : integer_oid);
    }
  }
  postgres::append_parse(request_, {prepared->name, prepared->text, prepared->parameter_oids});
  checker_->expect_reply({"1"});
  if (random_.generate_bool(0.5)) return prepared;

  postgres::append_describe(request_, {ObjectKind::kStatement, prepared->name});
  checker_->expect_reply({.final_types = "t", .statement = &statement});
  checker_->expect_reply({.final_types = "Tn", .statement = &statement});
  if (mode_ == RequestMode::kSingleRequest || random_.generate_bool(0.3)) return prepared;
  send_intermediate_request();
  if (checker_->has_failed()) return nullptr;
  prepared->parameter_oids = checker_->get_parameter_oids();
  return prepared;
}

void SqlDriver::append_bind(const SqlStatement& statement, const PreparedStatement& prepared,
                            const std::string& portal_name, Format result_format) {
  postgres::Bind bind{.portal_name = portal_name, .statement_name = prepared.name};
  std::vector<std::string> values;
  for (const SqlParameter& parameter : statement.parameters) {
    const std::uint32_t type_oid =
        prepared.parameter_oids.empty() ? 0 : prepared.parameter_oids.at(values.size());
    const Format format =
        type_oid != 0 && random_.generate_bool(0.7) ? Format::kBinary : Format::kText;
    bind.parameter_formats.push_back(format);
    values.push_back(encode_parameter(parameter, format, type_oid));
  }
  bind.parameters.assign(values.begin(), values.end());
  if (result_format == Format::kBinary) bind.result_formats = {result_format};
  postgres::append_bind(request_, bind);
  checker_->expect_reply({"2"});
}

void SqlDriver::execute_statement(const SqlStatement& statement,
                                  const PreparedStatement& prepared) {
  // An autocommit SELECT reads a snapshot only if Sync directly follows its Execute.
  const bool is_autocommit = !is_in_transaction_ && statement_count_ == 1;
  const bool may_split = mode_ == RequestMode::kManyRequests && !is_autocommit;
  const auto max_row_count = static_cast<std::uint32_t>(
      may_split && random_.generate_bool(0.3) ? random_.generate_between(1, 4) : 0);
  const std::string portal_name = random_.generate_bool(max_row_count > 0 ? 0.8 : 0.1)
                                      ? fmt::format("portal{}", ++portal_count_)
                                      : "";
  const Format result_format = random_.generate_bool(0.5) ? Format::kBinary : Format::kText;
  append_bind(statement, prepared, portal_name, result_format);
  if (random_.generate_bool(0.7)) {
    postgres::append_describe(request_, {ObjectKind::kPortal, portal_name});
    checker_->expect_reply({"Tn", "", &statement, result_format});
  }
  if (may_split && random_.generate_bool(0.05)) {
    send_intermediate_request();
    if (checker_->has_failed()) return;
  }
  do {
    postgres::append_execute(request_, {portal_name, max_row_count});
    checker_->expect_reply({"Cs", "D", &statement, result_format, max_row_count});
    if (max_row_count > 0 || (may_split && random_.generate_bool(0.1))) send_intermediate_request();
  } while (checker_->is_portal_suspended());
  if (!portal_name.empty() && !is_autocommit) append_close(ObjectKind::kPortal, portal_name);
}

void SqlDriver::append_close(ObjectKind kind, const std::string& name) {
  postgres::append_close(request_, {kind, name});
  checker_->expect_reply({"3"});
}

void SqlDriver::append_sync() {
  postgres::append_message(request_, postgres::FrontendType::kSync);
  checker_->expect_reply({"Z"});
}

void SqlDriver::send_intermediate_request() {
  if (statement_count_ == 1 && random_.generate_bool(0.5)) {
    append_sync();
  } else {
    postgres::append_message(request_, postgres::FrontendType::kFlush);
  }
  send_request();
}

void SqlDriver::send_request() {
  const std::string request = std::exchange(request_, {});
  if (!checker_->has_session_ended()) checker_->check_payload(exchange_messages_(request));
}

}  // namespace holdfast::testing

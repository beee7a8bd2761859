#include "bench/request_encoder.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <map>

namespace holdfast::bench {

std::string_view get_begin_statement(BookingIsolation isolation) {
  return isolation == BookingIsolation::kReadCommitted ? "BEGIN ISOLATION LEVEL READ COMMITTED"
                                                       : get_definition(StatementKind::kBegin).text;
}

void append_prepared_execution(std::string& output, const postgres::Bind& bind) {
  postgres::append_bind(output, bind);
  postgres::append_describe(output, {.kind = postgres::ObjectKind::kPortal});
  postgres::append_execute(output, {});
  postgres::append_message(output, postgres::FrontendType::kSync);
}

RequestEncoder::RequestEncoder(QueryProtocol protocol, BookingIsolation isolation)
    : protocol_(protocol) {
  for (std::size_t index = 0; index < kStatementKindCount; ++index) {
    const auto kind = static_cast<StatementKind>(index);
    const std::string_view text =
        kind == StatementKind::kBegin ? get_begin_statement(isolation) : get_definition(kind).text;
    templates_.push_back(parse_template(absl::StrCat("s", index), text));
  }
}

std::string_view RequestEncoder::encode_preparation() {
  output_.clear();
  if (protocol_ == QueryProtocol::kPrepared) {
    for (const Template& statement : templates_) {
      values_.clear();
      while (values_.size() < statement.variables.size())
        values_.push_back(absl::StrCat("$", values_.size() + 1));
      statement.build_text(values_, text_);
      postgres::append_parse(output_, {.statement_name = statement.name, .text = text_});
    }
  }
  postgres::append_message(output_, postgres::FrontendType::kSync);
  return output_;
}

std::string_view RequestEncoder::encode_statement(const Transaction& transaction) {
  const Template& statement = templates_[static_cast<std::size_t>(transaction.statement)];
  values_.clear();
  for (const VariablePointer variable : statement.variables) {
    values_.push_back(absl::StrCat(transaction.variables.*variable,
                                   variable == &Variables::base_fare ? ".00" : ""));
  }
  output_.clear();
  if (protocol_ == QueryProtocol::kSimple) {
    statement.build_text(values_, text_);
    postgres::append_query(output_, text_);
    return output_;
  }
  bind_.statement_name = statement.name;
  bind_.parameters.assign(values_.begin(), values_.end());
  append_prepared_execution(output_, bind_);
  return output_;
}

void RequestEncoder::Template::build_text(const std::vector<std::string>& values,
                                          std::string& text) const {
  text = literals.front();
  for (std::size_t index = 0; index < values.size(); ++index) {
    text.append(values[index]).append(literals[index + 1]);
  }
}

RequestEncoder::Template RequestEncoder::parse_template(std::string name, std::string_view text) {
  const std::map<std::string_view, VariablePointer> variables_by_name{
      {"service_id", &Variables::service_id},
      {"coach", &Variables::coach},
      {"first_seat", &Variables::first_seat},
      {"last_seat", &Variables::last_seat},
      {"seat", &Variables::seat},
      {"leg", &Variables::leg},
      {"leg_count", &Variables::leg_count},
      {"first_leg", &Variables::first_leg},
      {"last_leg", &Variables::last_leg},
      {"customer_id", &Variables::customer_id},
      {"base_fare", &Variables::base_fare},
      {"booking_id", &Variables::booking_id}};
  Template result{.name = std::move(name)};
  for (;;) {
    const std::size_t colon_index = text.find(':');
    result.literals.emplace_back(text.substr(0, colon_index));
    if (colon_index == std::string_view::npos) return result;
    text.remove_prefix(colon_index + 1);
    const std::string_view variable_name = text.substr(0, text.find_first_of(" ,)"));
    result.variables.push_back(variables_by_name.at(variable_name));
    text.remove_prefix(variable_name.size());
  }
}

}  // namespace holdfast::bench

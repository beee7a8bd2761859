// Converts COPY and validates its options.

#include <absl/strings/ascii.h>

#include <map>

#include "sql/parser/converter/converter.h"

namespace holdfast::sql::converter {
namespace {

using Format = ast::CopyOptions::Format;

// PostgreSQL reports most invalid combinations of options as 0A000.
void reject_option_if(bool is_invalid, const std::string& message,
                      SqlState sqlstate = sqlstate::kFeatureNotSupported) {
  if (is_invalid) throw_sql_error(sqlstate, message);
}

Format convert_format(const DefElem& option) {
  const std::string name = get_option_text(option);
  if (name == "csv") return Format::kCsv;
  if (name == "binary") return Format::kBinary;
  reject_option_if(name != "text", "COPY format \"" + name + "\" not recognized",
                   sqlstate::kInvalidParameterValue);
  return Format::kText;
}

char convert_character(const DefElem& option) {
  const std::string text = get_option_text(option);
  reject_option_if(text.size() != 1,
                   "COPY " + std::string(option.defname) + " must be a single one-byte character");
  return text.front();
}

std::vector<std::string> convert_column_names(const DefElem& option) {
  reject_option_if(
      option.arg == nullptr || get_tag(option.arg) != T_List,
      "argument to option \"" + std::string(option.defname) + "\" must be a list of column names",
      sqlstate::kInvalidParameterValue);
  return get_strings(option.arg);
}

void apply_csv_option(const DefElem& option, bool is_from, ast::CopyOptions& options) {
  const std::string name = option.defname;
  reject_option_if(options.format != Format::kCsv, "COPY " + name + " available only in CSV mode");
  if (name == "quote") {
    options.quote = convert_character(option);
  } else if (name == "escape") {
    options.escape = convert_character(option);
  } else if (name == "force_quote") {
    reject_option_if(is_from, "COPY force quote only available using COPY TO");
    options.is_force_quote_all = option.arg != nullptr && get_tag(option.arg) == T_A_Star;
    if (!options.is_force_quote_all) options.force_quote_columns = convert_column_names(option);
  } else {
    reject_option_if(!is_from, "COPY " + name + " only available using COPY FROM");
    (name == "force_null" ? options.force_null_columns : options.force_not_null_columns) =
        convert_column_names(option);
  }
}

void apply_option(const DefElem& option, bool is_from, ast::CopyOptions& options) {
  using Header = ast::CopyOptions::Header;
  const std::string name = option.defname;
  const bool is_binary = options.format == Format::kBinary;
  if (name == "delimiter" || name == "null") {
    reject_option_if(is_binary, "cannot specify " + absl::AsciiStrToUpper(name) + " in BINARY mode",
                     sqlstate::kSyntaxError);
    if (name == "null") {
      options.null_text = get_option_text(option);
    } else {
      options.delimiter = convert_character(option);
    }
  } else if (name == "header") {
    if (absl::AsciiStrToLower(get_option_text(option)) == "match") {
      reject_option_if(!is_from, "cannot use \"match\" with HEADER in COPY TO");
      options.header = Header::kMatch;
    } else if (get_option_flag(option)) {
      options.header = Header::kPresent;
    }
    reject_option_if(is_binary && options.header != Header::kAbsent,
                     "cannot specify HEADER in BINARY mode");
  } else if (name == "encoding") {
    const std::string encoding = absl::AsciiStrToUpper(get_option_text(option));
    reject_feature_if(encoding != "UTF8" && encoding != "UTF-8", "COPY encoding " + encoding);
  } else if (name == "freeze") {
    get_option_flag(option);
  } else if (name == "quote" || name == "escape" || name == "force_quote" ||
             name == "force_not_null" || name == "force_null") {
    apply_csv_option(option, is_from, options);
  } else {
    reject_option_if(name != "format", "option \"" + name + "\" not recognized",
                     sqlstate::kSyntaxError);
  }
}

void check_special_characters(const ast::CopyOptions& options) {
  const SqlState invalid = sqlstate::kInvalidParameterValue;
  const std::string& null_text = options.null_text;
  reject_option_if(options.delimiter == '\r' || options.delimiter == '\n',
                   "COPY delimiter cannot be newline or carriage return", invalid);
  reject_option_if(null_text.find_first_of("\r\n") != std::string::npos,
                   "COPY null representation cannot use newline or carriage return", invalid);
  reject_option_if(null_text.find(options.delimiter) != std::string::npos,
                   "COPY delimiter must not appear in the NULL specification");
  if (options.format == Format::kCsv) {
    reject_option_if(options.delimiter == options.quote,
                     "COPY delimiter and quote must be different", invalid);
    reject_option_if(null_text.find(options.quote) != std::string::npos,
                     "CSV quote character must not appear in the NULL specification");
  } else {
    constexpr std::string_view kEscapeCharacters = "\\.abcdefghijklmnopqrstuvwxyz0123456789";
    reject_option_if(kEscapeCharacters.find(options.delimiter) != std::string_view::npos,
                     "COPY delimiter cannot be \"" + std::string(1, options.delimiter) + "\"",
                     invalid);
  }
}

ast::CopyOptions convert_copy_options(const CopyStmt& statement) {
  std::map<std::string_view, const DefElem*> options_by_name;
  for (const DefElem* option : get_elements<DefElem>(statement.options)) {
    reject_option_if(!options_by_name.emplace(option->defname, option).second,
                     "conflicting or redundant options", sqlstate::kSyntaxError);
  }
  ast::CopyOptions options;
  if (options_by_name.contains("format")) {
    options.format = convert_format(*options_by_name["format"]);
  }
  if (options.format == Format::kCsv) {
    options.delimiter = ',';
    options.null_text.clear();
  }
  for (const auto& [name, option] : options_by_name) {
    apply_option(*option, statement.is_from, options);
  }
  if (!options_by_name.contains("escape")) options.escape = options.quote;
  check_special_characters(options);
  return options;
}

ast::QueryPtr make_table_query(ast::RelationName table,
                               const std::vector<std::string>& column_names) {
  ast::Select select;
  for (const std::string& name : column_names) {
    select.items.push_back({ast::make_expression(ast::ColumnReference{{name}})});
  }
  if (select.items.empty()) {
    select.items.push_back({ast::make_expression(ast::ColumnReference{.is_star = true})});
  }
  select.from.push_back(std::make_shared<const ast::FromItem>(
      ast::FromItem{ast::TableReference{std::move(table), column_names}}));
  return std::make_shared<const ast::Query>(ast::Query{.body = std::move(select)});
}

}  // namespace

Converter::StatementNode Converter::convert_copy(const CopyStmt& statement) {
  if (statement.filename != nullptr) {
    throw SqlException({.sqlstate = sqlstate::kFeatureNotSupported,
                        .message = "COPY with a server-side file or program is not supported",
                        .hint = "Use COPY FROM STDIN, COPY TO STDOUT or psql's \\copy."});
  }
  reject_feature_if(statement.whereClause != nullptr, "COPY FROM with WHERE");
  ast::CopyOptions options = convert_copy_options(statement);
  if (statement.query != nullptr) {
    return ast::CopyTo{convert_query(*statement.query), std::move(options)};
  }
  ast::RelationName table = convert_relation_name(*statement.relation);
  const std::vector<std::string> column_names = get_strings(statement.attlist);
  if (!statement.is_from) {
    return ast::CopyTo{make_table_query(std::move(table), column_names), std::move(options)};
  }
  has_write_or_lock_ = true;
  ast::CopyFrom copy{.table = std::move(table), .options = std::move(options)};
  for (const std::string& name : column_names) copy.columns.push_back({name});
  return copy;
}

}  // namespace holdfast::sql::converter

#include "sql/copy/copy_to.h"
#include "sql/catalog/record_output.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/endian/buffers.hpp>

#include "common/large_strings.h"
#include "sql/catalog/standard_functions.h"
#include "sql/copy/copy_reader.h"
#include "sql/distribution/distribution_context.h"
#include "sql/functions/large_values.h"
#include "sql/types/type_info.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

using Format = ast::CopyOptions::Format;
using Int16 = boost::endian::big_int16_buf_t;
using Int32 = boost::endian::big_int32_buf_t;

template <typename Buffer>
void append_integer(std::string& output, std::int64_t value) {
  const Buffer buffer(static_cast<typename Buffer::value_type>(value));
  output.append(reinterpret_cast<const char*>(buffer.data()), sizeof(buffer));
}

void append_escaped_text(std::string& output, std::string_view text, char delimiter) {
  for (const char character : text) {
    if (character >= '\b' && character <= '\r') {
      output += '\\';
      output += "btnvfr"[character - '\b'];
      continue;
    }
    if (character == '\\' || character == delimiter) output += '\\';
    output += character;
  }
}

void append_csv_escaped_text(std::string& output, std::string_view text,
                             const ast::CopyOptions& options) {
  for (const char character : text) {
    if (character == options.quote || character == options.escape) output += options.escape;
    output += character;
  }
}

}  // namespace

CopyToSink::CopyToSink(const ast::CopyOptions& options, ExecutionContext& context, RowSink& output,
                       bool is_resumed)
    : options_(options), context_(context), output_(output), is_resumed_(is_resumed) {
  const std::string characters = options.format == Format::kText
                                     ? std::string("\b\t\n\v\f\r\\")
                                     : std::string{options.quote, '\n', '\r'};
  for (const unsigned char code : characters + options.delimiter) special_characters_[code] = true;
}

void CopyToSink::start_result(const std::shared_ptr<const StatementDescription>& description) {
  if (!description->columns) {
    throw_sql_error(sqlstate::kFeatureNotSupported, "COPY query must have a RETURNING clause");
  }
  columns_ = *description->columns;
  force_quote_flags_.assign(columns_.size(), options_.is_force_quote_all);
  for (const std::string& name : options_.force_quote_columns) {
    const auto column = std::ranges::find(columns_, name, &ResultColumn::name);
    if (column == columns_.end()) {
      throw_sql_error(sqlstate::kUndefinedColumn,
                      fmt::format("column \"{}\" does not exist", name));
    }
    force_quote_flags_[static_cast<std::size_t>(column - columns_.begin())] = true;
  }
  const bool is_binary = options_.format == Format::kBinary;
  output_.start_result(std::make_shared<const StatementDescription>(StatementDescription{
      .parameter_types = description->parameter_types,
      .copy_format = CopyFormat{is_binary, static_cast<std::uint16_t>(columns_.size())}}));
  has_oid_alias_ = std::ranges::any_of(columns_, [](const ResultColumn& column) {
    const TypeId type =
        is_array_type(column.type_id) ? get_element_type(column.type_id) : column.type_id;
    return is_record_type(type) || is_oid_alias_type(type);
  });
  // Of the pairs that copy in turn, the first one with a row sends the header, or else the last
  // one.
  if (!is_resumed_ && (context_.distribution == nullptr || !context_.distribution->has_copied_rows))
    prepare_header();
}

void CopyToSink::prepare_header() {
  // As in PostgreSQL, the binary header shares a message with the first row.
  if (options_.format == Format::kBinary) {
    message_ = kCopyBinarySignature;
    append_integer<Int32>(message_, 0);  // Flags.
    append_integer<Int32>(message_, 0);  // Size of the header extension.
  } else if (options_.header != ast::CopyOptions::Header::kAbsent) {
    for (const ResultColumn& column : columns_) {
      if (&column != columns_.data()) message_ += options_.delimiter;
      message_ += column.name;
      finish_text_field(message_.size() - column.name.size(), /*is_quote_forced=*/false);
    }
    message_ += '\n';
    move_message_to(output_row_.front());
  }
}

bool CopyToSink::write_row(std::span<const Value> row) {
  if (options_.format == Format::kBinary) {
    append_binary_row(row);
  } else {
    append_text_row(row);
  }
  if (message_.size() > kMaxValueSize) [[unlikely]]
    return write_split_message();
  move_message_to(output_row_.back());
  const bool accepts_more_rows = output_.write_row(output_row_);
  output_row_.front().assign_null();
  return accepts_more_rows;
}

bool CopyToSink::write_split_message() {
  check_row_text_size(message_.size());
  std::vector<Value> row = {std::exchange(output_row_.front(), {})};
  for (std::size_t offset = 0; offset < message_.size(); offset += kFragmentSize) {
    context_.access.check_interrupts();
    row.push_back(Value::from_string(std::string_view(message_).substr(offset, kFragmentSize)));
  }
  std::string().swap(message_);
  return output_.write_row(row);
}

void CopyToSink::finish_copy() {
  if (context_.distribution != nullptr && context_.distribution->next_copy_pair) return;
  if (options_.format == Format::kBinary) {
    append_integer<Int16>(message_, -1);
    move_message_to(output_row_.front());
  }
  output_row_.back().assign_null();
  if (!output_row_.front().is_null()) output_.write_row(output_row_);
}

void CopyToSink::append_binary_row(std::span<const Value> row) {
  append_integer<Int16>(message_, std::ssize(row));
  for (std::size_t index = 0; index < row.size(); ++index) {
    field_.clear();
    if (is_large_string(row[index])) {
      append_large_output(field_, columns_[index].type_id, row[index], InputFormat::kBinary,
                          context_);
    } else if (!row[index].is_null()) {
      append_binary_output(field_, columns_[index].type_id, row[index], context_);
    }
    append_integer<Int32>(message_, row[index].is_null() ? -1 : std::ssize(field_));
    message_ += field_;
    check_row_text_size(message_.size());
  }
}

void CopyToSink::append_text_row(std::span<const Value> row) {
  for (std::size_t index = 0; index < row.size(); ++index) {
    if (index > 0) message_ += options_.delimiter;
    if (row[index].is_null()) {
      message_ += options_.null_text;
      continue;
    }
    const std::size_t offset = message_.size();
    const TypeId type = columns_[index].type_id;
    if (is_large_string(row[index])) {
      append_large_output(message_, type, row[index], InputFormat::kText, context_);
    } else if (has_oid_alias_) {
      get_function_registry().append_output_text(message_, type, row[index], context_);
    } else {
      append_text_value(message_, type, row[index], context_.format_settings);
    }
    check_row_text_size(message_.size());
    finish_text_field(offset, force_quote_flags_[index]);
  }
  message_ += '\n';
}

void CopyToSink::finish_text_field(std::size_t offset, bool is_quote_forced) {
  const std::string_view text = std::string_view(message_).substr(offset);
  const bool is_csv = options_.format == Format::kCsv;
  bool has_special_character = false;
  for (const unsigned char code : text) has_special_character |= special_characters_[code];
  if (!has_special_character && !(is_csv && (is_quote_forced || text == options_.null_text ||
                                             (offset == 0 && text.starts_with(kByteOrderMark)) ||
                                             (columns_.size() == 1 && text == "\\.")))) {
    return;
  }
  field_ = text;
  message_.resize(offset);
  reserve_large_append(message_, 2 * field_.size());
  if (is_csv) message_ += options_.quote;
  for (std::size_t start = 0; start < field_.size(); start += kFragmentSize) {
    if (start > 0) context_.access.check_interrupts();
    const std::string_view part = std::string_view(field_).substr(start, kFragmentSize);
    is_csv ? append_csv_escaped_text(message_, part, options_)
           : append_escaped_text(message_, part, options_.delimiter);
  }
  if (is_csv) message_ += options_.quote;
}

void CopyToSink::move_message_to(Value& value) {
  value.assign_string(message_);
  message_.clear();
}

}  // namespace holdfast::sql

#include "sql/copy/copy_to.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/endian/buffers.hpp>

#include "sql/catalog/standard_functions.h"
#include "sql/copy/copy_reader.h"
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

void append_quoted_text(std::string& output, std::string_view text,
                        const ast::CopyOptions& options) {
  output += options.quote;
  for (const char character : text) {
    if (character == options.quote || character == options.escape) output += options.escape;
    output += character;
  }
  output += options.quote;
}

}  // namespace

CopyToSink::CopyToSink(const ast::CopyOptions& options, ExecutionContext& context, RowSink& output)
    : options_(options), context_(context), output_(output) {}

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

  // As in PostgreSQL, the binary header shares a message with the first row.
  if (is_binary) {
    message_ = kCopyBinarySignature;
    append_integer<Int32>(message_, 0);  // Flags.
    append_integer<Int32>(message_, 0);  // Size of the header extension.
  } else if (options_.header != ast::CopyOptions::Header::kAbsent) {
    for (const ResultColumn& column : columns_) {
      if (&column != columns_.data()) message_ += options_.delimiter;
      append_text_field(column.name, /*is_quote_forced=*/false);
    }
    message_ += '\n';
    flush_message();
  }
}

bool CopyToSink::write_row(std::span<const Value> row) {
  const bool is_binary = options_.format == Format::kBinary;
  if (is_binary) append_integer<Int16>(message_, std::ssize(row));
  for (std::size_t index = 0; index < row.size(); ++index) {
    const Value& value = row[index];
    field_.clear();
    if (is_binary) {
      if (!value.is_null()) append_binary_value(field_, columns_[index].type_id, value);
      append_integer<Int32>(message_, value.is_null() ? -1 : std::ssize(field_));
      message_ += field_;
      continue;
    }
    if (index > 0) message_ += options_.delimiter;
    if (value.is_null()) {
      message_ += options_.null_text;
    } else {
      get_function_registry().append_output_text(field_, columns_[index].type_id, value, context_);
      append_text_field(field_, force_quote_flags_[index]);
    }
  }
  if (!is_binary) message_ += '\n';
  flush_message();
  return true;
}

void CopyToSink::finish_copy() {
  if (options_.format != Format::kBinary) return;
  append_integer<Int16>(message_, -1);
  flush_message();
}

void CopyToSink::append_text_field(std::string_view text, bool is_quote_forced) {
  if (options_.format == Format::kText) {
    append_escaped_text(message_, text, options_.delimiter);
    return;
  }
  const auto is_special = [this](char character) {
    return character == options_.delimiter || character == options_.quote || character == '\n' ||
           character == '\r';
  };
  if (is_quote_forced || text == options_.null_text || std::ranges::any_of(text, is_special) ||
      (columns_.size() == 1 && text == "\\.")) {
    append_quoted_text(message_, text, options_);
  } else {
    message_ += text;
  }
}

void CopyToSink::flush_message() {
  const Value content = Value::from_string(message_);
  message_.clear();
  output_.write_row({&content, 1});
}

}  // namespace holdfast::sql

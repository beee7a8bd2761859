#include "session/reply_writer.h"

#include <fmt/core.h>

#include "protocol/data_row_builder.h"
#include "sql/catalog/standard_functions.h"
#include "sql/types/type_info.h"
#include "sql/types/wire_format.h"

namespace holdfast {
namespace {

using postgres::Format;

void check_format_count(std::span<const Format> formats, std::size_t column_count) {
  if (formats.size() <= 1 || formats.size() == column_count) return;
  throw_sql_error(sqlstate::kProtocolViolation,
                  fmt::format("bind message has {} result formats but query has {} columns",
                              formats.size(), column_count));
}

// Appends `value`, which is not NULL, if its type is one that the builder formats itself.
bool try_append_plain_field(postgres::DataRowBuilder& builder, sql::TypeId type, Format format,
                            const sql::Value& value) {
  using enum sql::TypeId;
  if (format == Format::kText && (type == kInt2 || type == kInt4 || type == kInt8)) {
    builder.append_decimal(value.get_integer());
    return true;
  }
  if (type == kText || type == kVarchar) {
    builder.append_bytes(value.get_string());
    return true;
  }
  return false;
}

}  // namespace

void append_notice(Session& session, postgres::Severity severity, const SqlError& notice) {
  const std::string level = *session.settings->find_value("client_min_messages");
  if (level == "error" || (level == "warning" && severity == postgres::Severity::kNotice)) return;
  // A function can raise a notice for each row, and a step cannot pause for them.
  if (session.reply.get_output().size() >= 2 * kChunkSize) return;
  std::string message;
  postgres::append_error(message, notice, severity);
  session.reply.append_notice(message);
}

void append_result_description(std::string& output, const sql::StatementDescription& description,
                               std::span<const Format> formats) {
  if (!description.columns) {
    postgres::append_message(output, postgres::BackendType::kNoData);
    return;
  }
  check_format_count(formats, description.columns->size());
  std::vector<postgres::FieldDescription> fields;
  fields.reserve(description.columns->size());
  for (const sql::ResultColumn& column : *description.columns) {
    fields.push_back({.name = column.name,
                      .table_oid = column.table_oid,
                      .column_number = column.column_number,
                      .type_oid = to_integer(column.type_id),
                      .type_size = sql::get_type_info(column.type_id).length,
                      .type_modifier = column.type_modifier,
                      .format = postgres::get_format(formats, fields.size())});
  }
  postgres::append_row_description(output, fields);
}

ReplyWriter::ReplyWriter(Session& session, std::vector<Format> formats)
    : output_(session.reply.get_output()),
      formats_(std::move(formats)),
      max_row_count_(session.progress->execution.max_row_count),
      row_count_(session.progress->execution.delivered_row_count),
      needs_copy_header_(!session.progress->execution.has_started),
      needs_row_description_(needs_copy_header_ && session.progress->statement_index) {}

void ReplyWriter::start_result(const DescriptionPointer& description,
                               sql::ExecutionContext& context) {
  description_ = description;
  context_ = &context;
  if (const std::optional<sql::CopyFormat>& copy = description->copy_format) {
    max_row_count_ = 0;
    if (!std::exchange(needs_copy_header_, false)) return;
    postgres::append_copy_out_response(output_, copy->is_binary ? Format::kBinary : Format::kText,
                                       copy->column_count);
  } else if (description->columns) {
    check_format_count(formats_, description->columns->size());
    if (std::exchange(needs_row_description_, false)) {
      append_result_description(output_, *description, formats_);
    }
    has_oid_alias_ = std::ranges::any_of(*description->columns, sql::is_oid_alias_type,
                                         &sql::ResultColumn::type_id);
  }
}

void ReplyWriter::add_row(std::span<const sql::Value> row) {
  ++row_count_;
  has_added_row_ = true;
  if (description_->copy_format) {
    postgres::append_message(output_, postgres::BackendType::kCopyData, row.front().get_string());
    return;
  }
  postgres::DataRowBuilder builder(output_, row.size());
  for (std::size_t index = 0; index < row.size(); ++index) {
    if (row[index].is_null()) {
      builder.append_null();
      continue;
    }
    const sql::TypeId type = (*description_->columns)[index].type_id;
    const Format format = postgres::get_format(formats_, index);
    if (try_append_plain_field(builder, type, format, row[index])) continue;
    builder.append_field([&](std::string& field) {
      if (format == Format::kBinary) {
        sql::append_binary_value(field, type, row[index]);
      } else if (has_oid_alias_) {
        sql::get_function_registry().append_output_text(field, type, row[index], *context_);
      } else {
        sql::append_text_value(field, type, row[index], context_->format_settings);
      }
    });
  }
  builder.finish();
  if (output_.size() > kChunkSize + MemoryBudget::kSmallConsumerSize) {
    context_->access.get_memory_budget().check_growth("reply", output_.size());
  }
}

}  // namespace holdfast

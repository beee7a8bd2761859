#include "request/reply_writer.h"

#include <fmt/core.h>

#include "protocol/data_row_builder.h"
#include "request/string_staging.h"
#include "sql/catalog/record_output.h"
#include "sql/catalog/standard_functions.h"
#include "sql/functions/large_values.h"
#include "sql/types/datetime.h"
#include "sql/types/numeric.h"
#include "sql/types/type_info.h"
#include "sql/types/type_oid.h"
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

static_assert(sql::kMaxRowTextSize < kMaxBackendMessageSize);
static_assert(std::max(sql::kMaxDateTimeSize, sql::kMaxSmallNumericSize) <=
              postgres::DataRowBuilder::kShortFieldSize);

}  // namespace

void append_notice(Session& session, const Settings& settings, postgres::Severity severity,
                   const SqlError& notice) {
  const std::string level = *settings.find_value("client_min_messages");
  using enum postgres::Severity;
  postgres::Severity max_severity = kDebug;
  for (const auto& [name, value] : {std::pair{"error", kError},
                                    {"warning", kWarning},
                                    {"notice", kNotice},
                                    {"info", kInfo},
                                    {"log", kLog}}) {
    if (level == name) max_severity = value;
  }
  if (severity > max_severity && severity != kInfo) return;
  // A function can raise a notice for each row, and a step cannot pause for them.
  constexpr std::size_t kMaxNoticeSize = std::size_t{64} << 20;
  const std::size_t old_size = session.reply.get_notice_size();
  if (old_size >= kMaxNoticeSize) return;
  std::string message;
  postgres::append_error(message, notice, severity);
  if (old_size + message.size() >= kMaxNoticeSize) {
    postgres::append_error(
        message,
        {sqlstate::kWarning,
         "further notices of this statement are omitted, because it has raised 64 MiB of them"},
        kWarning);
  }
  // The output and the list of its notices each have a copy.
  if (needs_fragments(old_size + message.size()))
    session.handle->get_link().get_manager().memory_budget.check_reply_growth(
        2 * (old_size + message.size()));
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
                      .type_oid = sql::get_type_oid(column.type_id),
                      .type_size = sql::get_type_info(column.type_id).length,
                      .type_modifier = column.type_modifier,
                      .format = postgres::get_format(formats, fields.size())});
  }
  postgres::append_row_description(output, fields);
}

ReplyWriter::ReplyWriter(SessionEnvironment& environment, Session& session, ReplyBuffer& reply,
                         const Execution& execution, std::span<const Format> formats)
    : environment_(environment),
      session_(session),
      reply_(reply),
      output_(reply.get_output()),
      earlier_size_(reply.get_accepted_bytes().size()),
      formats_(formats),
      max_row_count_(execution.max_row_count),
      row_count_(execution.delivered_row_count),
      needs_copy_header_(!execution.has_started),
      pending_description_(execution.has_started ? DescriptionKind::kNone : execution.description) {
}

void ReplyWriter::finish_description() {
  if (std::exchange(pending_description_, DescriptionKind::kNone) ==
      DescriptionKind::kColumnsOrNoData) {
    postgres::append_message(output_, postgres::BackendType::kNoData);
  }
}

void ReplyWriter::start_result(const DescriptionPointer& description,
                               sql::ExecutionContext& context) {
  description_ = description;
  context_ = &context;
  const DescriptionKind kind = std::exchange(pending_description_, DescriptionKind::kNone);
  if (kind == DescriptionKind::kColumnsOrNoData) {
    append_result_description(output_, *description, formats_);
    reply_.keep_output_on_error();
  } else if (kind == DescriptionKind::kColumns && description->columns &&
             !description->copy_format) {
    append_result_description(output_, *description, formats_);
  }
  if (const std::optional<sql::CopyFormat>& copy = description->copy_format) {
    max_row_count_ = 0;
    if (!std::exchange(needs_copy_header_, false)) return;
    postgres::append_copy_out_response(output_, copy->is_binary ? Format::kBinary : Format::kText,
                                       copy->column_count);
  } else if (description->columns) {
    check_format_count(formats_, description->columns->size());
    rows_offset_ = earlier_size_ + output_.size();
    encodings_.clear();
    for (const sql::ResultColumn& column : *description->columns) {
      encodings_.push_back(
          choose_encoding(column.type_id, postgres::get_format(formats_, encodings_.size())));
    }
  }
}

ReplyWriter::Encoding ReplyWriter::choose_encoding(sql::TypeId type, Format format) {
  using enum sql::TypeId;
  const bool is_text = format == Format::kText;
  switch (type) {
    case kText:
    case kVarchar:
    case kBpchar:
    case kName:
      return Encoding::kString;
    case kInt2:
      return is_text ? Encoding::kDecimal : Encoding::kOtherBinary;
    case kInt4:
      return is_text ? Encoding::kDecimal : Encoding::kBinaryInt32;
    case kInt8:
      return is_text ? Encoding::kDecimal : Encoding::kBinaryInt64;
    case kDate:
      return is_text ? Encoding::kDateTimeText : Encoding::kBinaryInt32;
    case kTime:
    case kTimestamp:
    case kTimestampTz:
      return is_text ? Encoding::kDateTimeText : Encoding::kBinaryInt64;
    case kNumeric:
      return is_text ? Encoding::kNumericText : Encoding::kOtherBinary;
    default:
      return is_text ? Encoding::kOtherText : Encoding::kOtherBinary;
  }
}

[[gnu::always_inline]] inline void ReplyWriter::append_data_row(std::span<const sql::Value> row) {
  postgres::DataRowBuilder::Buffer buffer;
  postgres::DataRowBuilder builder(output_, buffer, row.size());
  const Encoding* encodings = encodings_.data();
  for (std::size_t index = 0; index < row.size(); ++index) {
    const sql::Value& value = row[index];
    const Encoding encoding = encodings[index];
    const auto get_type = [&] { return (*description_->columns)[index].type_id; };
    if (value.is_null()) {
      builder.append_null();
    } else if (encoding == Encoding::kDecimal) {
      builder.append_decimal(value.get_integer());
    } else if (encoding == Encoding::kString &&
               value.get_string().size() < sql::Value::kLargeSize) {
      builder.append_bytes(value.get_string());
    } else if (encoding == Encoding::kDateTimeText) {
      builder.append_short_field([&](char* field) {
        return sql::write_datetime(field, get_type(), value.get_integer(),
                                   context_->format_settings.time_zone);
      });
    } else if (encoding == Encoding::kNumericText &&
               value.get_kind() == sql::Value::Kind::kSmallNumeric) {
      builder.append_short_field(
          [&](char* field) { return sql::write_small_numeric(field, value.get_small_numeric()); });
    } else if (encoding == Encoding::kBinaryInt32) {
      builder.append_short_field([&](char* field) {
        return postgres::store_integer(field, static_cast<std::int32_t>(value.get_integer()));
      });
    } else if (encoding == Encoding::kBinaryInt64) {
      builder.append_short_field(
          [&](char* field) { return postgres::store_integer(field, value.get_integer()); });
    } else {
      builder.append_field([&](std::string& field) {
        if (sql::is_large_string(value)) {
          sql::append_large_output(field, get_type(), value,
                                   encoding == Encoding::kOtherBinary ? sql::InputFormat::kBinary
                                                                      : sql::InputFormat::kText,
                                   *context_);
        } else if (encoding == Encoding::kOtherBinary) {
          sql::append_binary_output(field, get_type(), value, *context_);
        } else {
          sql::get_function_registry().append_output_text(field, get_type(), value, *context_);
        }
      });
    }
  }
  builder.finish();
}

void ReplyWriter::append_copy_data(std::span<const sql::Value> row) {
  for (const std::span<const sql::Value> parts : {row.first(1), row.subspan(1)}) {
    if (parts.front().is_null()) continue;
    std::size_t size = 0;
    for (const sql::Value& part : parts) size += part.get_string().size();
    reserve_large_append(output_, size);
    postgres::build_message(output_, postgres::BackendType::kCopyData, [&] {
      for (const sql::Value& part : parts) output_ += part.get_string();
    });
  }
  if (!row.back().is_null()) ++row_count_;
}

bool ReplyWriter::add_row(std::span<const sql::Value> row) {
  has_added_row_ = true;
  const std::size_t previous_size = earlier_size_ + output_.size();
  if (description_->copy_format) {
    append_copy_data(row);
  } else {
    ++row_count_;
    append_data_row(row);
  }
  constexpr std::size_t kSizePerCheck = MemoryBudget::kSmallReplySize;
  if (const std::size_t size = earlier_size_ + output_.size();
      size / kSizePerCheck != previous_size / kSizePerCheck) [[unlikely]] {
    context_->access.get_memory_budget().check_reply_growth(size);
  }
  if (needs_fragments(output_.size())) [[unlikely]] {
    stage_parts(environment_, session_, {reply_.get_accepted_bytes(), output_}, &context_->access);
  }
  return !is_full();
}

}  // namespace holdfast

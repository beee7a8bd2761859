#include <fmt/format.h>

#include <array>
#include <utility>

#include "common/ids.h"
#include "protocol/postgres_fields.h"
#include "protocol/postgres_messages.h"
#include "protocol/session_messages.h"

namespace holdfast::postgres {
namespace {

// An error may quote input of any size, but its reply must fit in an envelope.
constexpr std::size_t kMaxErrorFieldSize = std::size_t{32} << 10;

constexpr std::array<std::string_view, 7> kSeverityNames = {"FATAL", "ERROR", "WARNING", "NOTICE",
                                                            "INFO",  "LOG",   "DEBUG"};

constexpr auto kErrorFieldCodes = std::to_array<std::pair<char, std::string_view ErrorFields::*>>({
    {'S', &ErrorFields::severity},
    {'V', &ErrorFields::severity},
    {'C', &ErrorFields::sqlstate},
    {'M', &ErrorFields::message},
    {'D', &ErrorFields::detail},
    {'H', &ErrorFields::hint},
    {'P', &ErrorFields::position},
    {'W', &ErrorFields::context},
    {'s', &ErrorFields::schema_name},
    {'t', &ErrorFields::table_name},
    {'c', &ErrorFields::column_name},
    {'n', &ErrorFields::constraint_name},
    {'R', &ErrorFields::routine},
});

// Cuts `text` at a UTF-8 character boundary.
std::string_view truncate_error_field(std::string_view text) {
  if (text.size() <= kMaxErrorFieldSize) return text;
  std::size_t size = kMaxErrorFieldSize;
  while (size > 0 && (static_cast<std::uint8_t>(text[size]) & 0xC0U) == 0x80U) --size;
  return text.substr(0, size);
}

void append_copy_response(std::string& output, BackendType type, Format format,
                          std::uint16_t column_count) {
  build_message(output, type, [&] {
    append_integer(output, to_integer(format));
    append_integer(output, column_count);
    for (std::uint16_t index = 0; index < column_count; ++index) {
      append_integer<std::uint16_t>(output, to_integer(format));
    }
  });
}

}  // namespace

void append_message(std::string& output, BackendType type, std::string_view body) {
  build_message(output, type, [&] { output.append(body); });
}

void append_error(std::string& output, const SqlError& error, Severity severity) {
  const std::string position = error.position > 0 ? std::to_string(error.position) : "";
  const ErrorFields fields{
      .severity = kSeverityNames[to_integer(severity)],
      .sqlstate = error.sqlstate.code,
      .message = error.message,
      .detail = error.detail,
      .hint = error.hint,
      .context = error.context,
      .position = position,
      .schema_name = error.schema_name,
      .table_name = error.table_name,
      .column_name = error.column_name,
      .constraint_name = error.constraint_name,
      .routine = error.routine,
  };
  const bool is_error = severity == Severity::kFatal || severity == Severity::kError;
  build_message(output, is_error ? BackendType::kErrorResponse : BackendType::kNoticeResponse, [&] {
    for (const auto& [code, field] : kErrorFieldCodes) {
      if ((fields.*field).empty() && field != &ErrorFields::message) continue;
      output.push_back(code);
      append_string(output, truncate_error_field(fields.*field));
    }
    output.push_back('\0');
  });
}

void append_row_description(std::string& output, std::span<const FieldDescription> fields) {
  build_message(output, BackendType::kRowDescription, [&] {
    append_integer<std::uint16_t>(output, fields.size());
    for (const FieldDescription& field : fields) {
      append_string(output, field.name);
      append_integers(output, field.table_oid, field.column_number, field.type_oid, field.type_size,
                      field.type_modifier, static_cast<std::uint16_t>(field.format));
    }
  });
}

void append_parameter_description(std::string& output, std::span<const std::uint32_t> type_oids) {
  build_message(output, BackendType::kParameterDescription, [&] {
    append_integer<std::uint16_t>(output, type_oids.size());
    for (const std::uint32_t oid : type_oids) append_integer(output, oid);
  });
}

void append_command_complete(std::string& output, std::string_view tag,
                             std::optional<std::uint64_t> row_count) {
  build_message(output, BackendType::kCommandComplete, [&] {
    output.append(tag);
    if (row_count) {
      const fmt::format_int digits(*row_count);
      output.push_back(' ');
      output.append(digits.data(), digits.size());
    }
    output.push_back('\0');
  });
}

void append_ready_for_query(std::string& output, TransactionStatus status) {
  const std::array<char, 6> message = {
      to_integer(BackendType::kReadyForQuery), 0, 0, 0, 5, to_integer(status)};
  output.append(message.data(), message.size());
}

void append_parameter_status(std::string& output, std::string_view name, std::string_view value) {
  build_message(output, BackendType::kParameterStatus, [&] {
    append_string(output, name);
    append_string(output, value);
  });
}

void append_backend_key_data(std::string& output, const BackendKeyData& key) {
  build_message(output, BackendType::kBackendKeyData, [&] {
    append_integer(output, key.process_id);
    append_integer(output, key.secret_key);
  });
}

void append_copy_in_response(std::string& output, Format format, std::uint16_t column_count) {
  append_copy_response(output, BackendType::kCopyInResponse, format, column_count);
}

void append_copy_out_response(std::string& output, Format format, std::uint16_t column_count) {
  append_copy_response(output, BackendType::kCopyOutResponse, format, column_count);
}

void decode_data_row(std::string_view body, std::vector<FieldValue>& fields) {
  FieldReader reader("DataRow", body);
  fields.resize(reader.read_integer<std::uint16_t>());
  for (FieldValue& field : fields) field = reader.read_value();
  reader.check_end();
}

std::vector<FieldDescription> decode_row_description(std::string_view body) {
  FieldReader reader("RowDescription", body);
  std::vector<FieldDescription> fields(reader.read_integer<std::uint16_t>());
  for (FieldDescription& field : fields) {
    field = {.name = reader.read_string(),
             .table_oid = reader.read_integer<std::uint32_t>(),
             .column_number = reader.read_integer<std::int16_t>(),
             .type_oid = reader.read_integer<std::uint32_t>(),
             .type_size = reader.read_integer<std::int16_t>(),
             .type_modifier = reader.read_integer<std::int32_t>(),
             .format = reader.read_format()};
  }
  reader.check_end();
  return fields;
}

std::string_view decode_command_complete(std::string_view body) {
  return decode_string_body("CommandComplete", body);
}

ErrorFields decode_error(std::string_view body) {
  FieldReader reader("ErrorResponse", body);
  ErrorFields fields;
  while (const char field_code = reader.read_bytes(1)[0]) {
    const std::string_view value = reader.read_string();
    for (const auto& [code, field] : kErrorFieldCodes) {
      if (code == field_code) fields.*field = value;
    }
  }
  reader.check_end();
  return fields;
}

TransactionStatus decode_ready_for_query(std::string_view body) {
  FieldReader reader("ReadyForQuery", body);
  const auto code = reader.read_integer<std::uint8_t>();
  reader.check_end();
  const auto status = static_cast<TransactionStatus>(code);
  if (status != TransactionStatus::kIdle && status != TransactionStatus::kInTransaction &&
      status != TransactionStatus::kFailed) {
    reader.throw_malformed(fmt::format("unknown transaction status {}", code));
  }
  return status;
}

ParameterStatus decode_parameter_status(std::string_view body) {
  FieldReader reader("ParameterStatus", body);
  const ParameterStatus status{reader.read_string(), reader.read_string()};
  reader.check_end();
  return status;
}

BackendKeyData decode_backend_key_data(std::string_view body) {
  FieldReader reader("BackendKeyData", body);
  const BackendKeyData key{reader.read_integer<std::uint32_t>(),
                           reader.read_integer<std::uint32_t>()};
  reader.check_end();
  return key;
}

}  // namespace holdfast::postgres

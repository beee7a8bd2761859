#include <fmt/format.h>

#include "common/ids.h"
#include "protocol/postgres_fields.h"
#include "protocol/postgres_messages.h"

namespace holdfast::postgres {
namespace {

void read_formats(FieldReader& reader, std::vector<Format>& formats) {
  formats.resize(reader.read_integer<std::uint16_t>());
  for (Format& format : formats) format = reader.read_format();
}

void append_formats(std::string& output, std::span<const Format> formats) {
  append_integer<std::uint16_t>(output, formats.size());
  for (const Format format : formats) append_integer<std::uint16_t>(output, to_integer(format));
}

ObjectReference decode_object_reference(std::string_view message_name, std::string_view body) {
  FieldReader reader(message_name, body);
  const auto code = reader.read_integer<std::uint8_t>();
  const auto kind = static_cast<ObjectKind>(code);
  if (kind != ObjectKind::kStatement && kind != ObjectKind::kPortal) {
    reader.throw_malformed(fmt::format("unknown subtype {}", code));
  }
  const std::string_view name = reader.read_string();
  reader.check_end();
  return {kind, name};
}

void append_object_reference(std::string& output, FrontendType type,
                             const ObjectReference& object) {
  build_message(output, type, [&] {
    output.push_back(to_integer(object.kind));
    append_string(output, object.name);
  });
}

}  // namespace

std::string_view decode_query(std::string_view body) { return decode_string_body("Query", body); }

Parse decode_parse(std::string_view body) {
  FieldReader reader("Parse", body);
  Parse parse{.statement_name = reader.read_string(), .text = reader.read_string()};
  parse.parameter_oids.resize(reader.read_integer<std::uint16_t>());
  for (std::uint32_t& oid : parse.parameter_oids) oid = reader.read_integer<std::uint32_t>();
  reader.check_end();
  return parse;
}

void decode_bind(std::string_view body, Bind& bind) {
  FieldReader reader("Bind", body);
  bind.portal_name = reader.read_string();
  bind.statement_name = reader.read_string();
  read_formats(reader, bind.parameter_formats);
  bind.parameters.resize(reader.read_integer<std::uint16_t>());
  const std::size_t format_count = bind.parameter_formats.size();
  if (format_count > 1 && format_count != bind.parameters.size()) {
    reader.throw_malformed(fmt::format("{} parameter formats but {} parameters", format_count,
                                       bind.parameters.size()));
  }
  for (FieldValue& parameter : bind.parameters) parameter = reader.read_value();
  read_formats(reader, bind.result_formats);
  reader.check_end();
}

std::optional<std::string_view> peek_bound_statement_name(std::string_view messages) {
  if (messages.size() <= kHeaderSize || messages[0] != static_cast<char>(FrontendType::kBind) ||
      messages[kHeaderSize] != '\0') {
    return std::nullopt;
  }
  messages.remove_prefix(kHeaderSize + 1);
  return messages.substr(0, messages.find('\0'));
}

ObjectReference decode_describe(std::string_view body) {
  return decode_object_reference("Describe", body);
}

ObjectReference decode_close(std::string_view body) {
  return decode_object_reference("Close", body);
}

Execute decode_execute(std::string_view body) {
  FieldReader reader("Execute", body);
  const std::string_view portal_name = reader.read_string();
  const auto max_row_count = reader.read_integer<std::int32_t>();
  reader.check_end();
  // As in PostgreSQL, a negative count means no limit.
  return {portal_name, static_cast<std::uint32_t>(std::max(max_row_count, 0))};
}

std::string_view decode_copy_fail(std::string_view body) {
  return decode_string_body("CopyFail", body);
}

void check_empty_body(const FrontendMessage& message) {
  if (message.body.empty()) return;
  throw_sql_error(sqlstate::kProtocolViolation,
                  fmt::format("invalid message of type '{}': expected no body, but got {} bytes",
                              to_integer(message.type), message.body.size()));
}

void append_message(std::string& output, FrontendType type, std::string_view body) {
  build_message(output, type, [&] { output.append(body); });
}

void append_query(std::string& output, std::string_view text) {
  build_message(output, FrontendType::kQuery, [&] { append_string(output, text); });
}

void append_parse(std::string& output, const Parse& parse) {
  build_message(output, FrontendType::kParse, [&] {
    append_string(output, parse.statement_name);
    append_string(output, parse.text);
    append_integer<std::uint16_t>(output, parse.parameter_oids.size());
    for (const std::uint32_t oid : parse.parameter_oids) append_integer(output, oid);
  });
}

void append_bind(std::string& output, const Bind& bind) {
  build_message(output, FrontendType::kBind, [&] {
    append_string(output, bind.portal_name);
    append_string(output, bind.statement_name);
    append_formats(output, bind.parameter_formats);
    append_integer<std::uint16_t>(output, bind.parameters.size());
    for (const FieldValue& parameter : bind.parameters) append_value(output, parameter);
    append_formats(output, bind.result_formats);
  });
}

void append_describe(std::string& output, const ObjectReference& object) {
  append_object_reference(output, FrontendType::kDescribe, object);
}

void append_close(std::string& output, const ObjectReference& object) {
  append_object_reference(output, FrontendType::kClose, object);
}

void append_execute(std::string& output, const Execute& execute) {
  build_message(output, FrontendType::kExecute, [&] {
    append_string(output, execute.portal_name);
    append_integer(output, execute.max_row_count);
  });
}

void append_copy_fail(std::string& output, std::string_view message) {
  build_message(output, FrontendType::kCopyFail, [&] { append_string(output, message); });
}

}  // namespace holdfast::postgres

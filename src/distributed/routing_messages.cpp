#include "distributed/routing_messages.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <boost/endian/conversion.hpp>

#include "common/encoding.h"

namespace holdfast {
namespace {

template <typename Type, typename Message>
void append_framed(std::string& output, Type type, const Message& message) {
  output += static_cast<char>(type);
  const std::size_t length_offset = output.size();
  output.append(sizeof(std::uint32_t), '\0');
  append_encoded(output, message);
  boost::endian::store_big_u32(reinterpret_cast<unsigned char*>(&output[length_offset]),
                               static_cast<std::uint32_t>(output.size() - length_offset));
}

}  // namespace

std::string format_sponsor(const Sponsor& sponsor) {
  return absl::Base64Escape(encode_value(sponsor));
}

std::optional<Sponsor> parse_sponsor(const std::string& text) try {
  std::string bytes;
  if (!absl::Base64Unescape(text, &bytes)) return std::nullopt;
  return decode_value<Sponsor>(bytes);
} catch (const DecodeError&) {
  return std::nullopt;
}

SqlError make_transfer_size_error() {
  return {.sqlstate = sqlstate::kProgramLimitExceeded,
          .message =
              fmt::format("statement moves more than {} MiB between pairs", kMaxTransferSize >> 20),
          .hint = "Split it by the shard key. COPY FROM has no such limit."};
}

void append_routing_input(std::string& output, const RoutingInput& input) {
  append_framed(output, kRoutingInputType, input);
}

void append_directive(std::string& output, const Directive& directive) {
  append_framed(output, kDirectiveType, directive);
}

RoutingInput decode_routing_input(std::string_view body) try {
  return decode_value<RoutingInput>(body);
} catch (const DecodeError& error) {
  throw_sql_error(sqlstate::kProtocolViolation,
                  fmt::format("invalid routing message: {}", error.what()));
}

std::optional<std::string_view> decode_work_answer(std::string_view body) try {
  const auto directive = decode_value<Directive>(body);
  const auto* answer = std::get_if<WorkAnswer>(&directive);
  return answer != nullptr ? std::optional(answer->bytes) : std::nullopt;
} catch (const DecodeError&) {
  return std::nullopt;
}

std::string_view split_directives(std::string_view payload, std::vector<Directive>& directives,
                                  std::string& buffer) {
  std::size_t prefix_size = 0;  // Of the messages before the first directive.
  for (std::string_view rest = payload; !rest.empty();) {
    const std::size_t offset = payload.size() - rest.size();
    const postgres::BackendMessage message = postgres::take_backend_message(rest);
    const std::size_t size = postgres::kHeaderSize + message.body.size();
    if (message.type == kDirectiveType) {
      directives.push_back(decode_value<Directive>(message.body));
    } else if (offset == prefix_size) {
      prefix_size += size;
    } else {
      if (buffer.empty()) buffer = payload.substr(0, prefix_size);
      buffer += payload.substr(offset, size);
    }
  }
  return buffer.empty() ? payload.substr(0, prefix_size) : buffer;
}

}  // namespace holdfast

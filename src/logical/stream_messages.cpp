#include "logical/stream_messages.h"

namespace holdfast::logical {
namespace {

constexpr WallTime kPostgresEpoch{std::chrono::seconds(946'684'800)};

WallTime read_time(postgres::FieldReader& reader) {
  return decode_time(reader.read_integer<std::int64_t>());
}

bool read_flag(postgres::FieldReader& reader) { return reader.read_integer<std::uint8_t>() != 0; }

}  // namespace

std::int64_t encode_time(WallTime time) { return Duration(time - kPostgresEpoch).count(); }

WallTime decode_time(std::int64_t microseconds) {
  constexpr std::int64_t kMaxOffset = std::int64_t{1} << 55;  // About 1,100 years.
  return kPostgresEpoch + Duration(std::clamp(microseconds, -kMaxOffset, kMaxOffset));
}

LogPosition read_position(postgres::FieldReader& reader) {
  return LogPosition{reader.read_integer<std::uint64_t>()};
}

void append_log_data(std::string& output, const LogData& data) {
  postgres::append_integers(output, 'w', to_integer(data.position), to_integer(data.position),
                            encode_time(data.send_time));
  output += data.payload;
}

void append_keepalive(std::string& output, const Keepalive& keepalive) {
  postgres::append_integers(output, 'k', to_integer(keepalive.position),
                            encode_time(keepalive.send_time),
                            static_cast<std::uint8_t>(keepalive.requests_reply));
}

void append_status_update(std::string& output, const StatusUpdate& update) {
  postgres::append_integers(output, 'r', to_integer(update.written_position),
                            to_integer(update.flushed_position),
                            to_integer(update.applied_position), encode_time(update.send_time),
                            static_cast<std::uint8_t>(update.requests_reply));
}

std::variant<LogData, Keepalive> decode_sender_message(std::string_view body) {
  constexpr std::size_t kDataHeaderSize = 25;
  postgres::FieldReader reader("replication", body);
  const char type = reader.read_integer<char>();
  if (type == 'k') return Keepalive{read_position(reader), read_time(reader), read_flag(reader)};
  if (type != 'w') reader.throw_malformed("the type is unknown");
  const LogPosition position = read_position(reader);
  read_position(reader);
  return LogData{position, read_time(reader), body.substr(kDataHeaderSize)};
}

std::optional<StatusUpdate> decode_receiver_message(std::string_view body) {
  postgres::FieldReader reader("standby status", body);
  const char type = reader.read_integer<char>();
  if (type == 'h') return std::nullopt;
  if (type != 'r') reader.throw_malformed("the type is unknown");
  return StatusUpdate{read_position(reader), read_position(reader), read_position(reader),
                      read_time(reader), read_flag(reader)};
}

}  // namespace holdfast::logical

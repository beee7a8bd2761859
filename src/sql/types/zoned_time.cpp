#include "sql/types/zoned_time.h"

#include <cstdlib>

#include "sql/types/datetime.h"
#include "sql/types/try_compute.h"
#include "sql/types/type_codec.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

constexpr std::int64_t kOffsetLimit = std::int64_t{16} * 3600;

// The offset of a named zone depends on the date, which defaults to the current one.
Value parse_zoned_time(TypeId /*type*/, std::string_view text, const FormatSettings& settings) {
  const std::int64_t time = parse_datetime(TypeId::kTime, text, settings);
  const auto parse_offset = [&](std::string_view timestamp) {
    return (parse_datetime(TypeId::kTimestamp, timestamp, settings) -
            parse_datetime(TypeId::kTimestampTz, timestamp, settings)) /
           kMicrosecondsPerSecond;
  };
  const std::string dated_text =
      fmt::format("{} {}", settings.transaction_time ? "today" : "2000-01-01", text);
  const auto offset = try_compute([&] { return Value::from_integer(parse_offset(dated_text)); });
  return encode_zoned_time({time, offset ? offset->get_integer() : parse_offset(text)});
}

void append_zoned_time(std::string& output, TypeId /*type*/, const Value& value,
                       const FormatSettings& /*settings*/) {
  const auto [time, offset] = decode_zoned_time(value);
  append_time_of_day(output, time);
  append_zone_offset(output, static_cast<int>(offset));
}

Value read_binary_zoned_time(TypeId type, BinaryInput& input) {
  const auto time = input.read_number<std::int64_t>();
  if (time < 0 || time > kMicrosecondsPerDay) throw_out_of_range(type);
  return encode_zoned_time({time, -std::int64_t{input.read_number<std::int32_t>()}});
}

void append_binary_zoned_time(std::string& output, TypeId /*type*/, const Value& value) {
  const auto [time, offset] = decode_zoned_time(value);
  append_big_endian(output, time, 8);
  append_big_endian(output, -offset, 4);
}

}  // namespace

const TypeCodec kZonedTimeCodec{parse_zoned_time, append_zoned_time, read_binary_zoned_time,
                                append_binary_zoned_time};

Value encode_zoned_time(ZonedTime value) {
  if (std::abs(value.offset) >= kOffsetLimit)
    throw_sql_error(SqlState{"22009"}, "time zone displacement out of range");
  const std::int64_t biased_offset = kOffsetLimit - value.offset;
  std::string bytes;
  append_big_endian(bytes, value.time + biased_offset * kMicrosecondsPerSecond, 8);
  append_big_endian(bytes, biased_offset, 4);
  return Value::from_string(bytes);
}

ZonedTime decode_zoned_time(const Value& value) {
  BinaryInput input(TypeId::kTimeTz, value.get_string());
  const auto biased_time = input.read_number<std::int64_t>();
  const auto biased_offset = input.read_number<std::int32_t>();
  return {biased_time - biased_offset * kMicrosecondsPerSecond, kOffsetLimit - biased_offset};
}

}  // namespace holdfast::sql

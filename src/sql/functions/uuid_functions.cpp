#include <array>

#include <openssl/evp.h>
#include "sql/execution_context.h"
#include "sql/functions/builtin_functions.h"
#include "sql/types/binary_io.h"
#include "sql/types/datetime.h"
#include "sql/types/value_errors.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

constexpr std::int64_t kGregorianEpochTimestamp = -152'384 * kMicrosecondsPerDay;

std::string generate_bytes(const CallContext& context) {
  const auto bytes = context.execution->random.generate_value<std::array<char, 16>>();
  return {bytes.begin(), bytes.end()};
}

// The 12 bits after the milliseconds hold their fraction.
Value generate_time_uuid(Arguments arguments, const CallContext& context) {
  std::int64_t time = convert_wall_time_to_timestamp(context.execution->loop.get_wall_time());
  if (!arguments.empty())
    time = add_interval_to_timestamp(time, arguments[0].get_interval(),
                                     context.get_format_settings().time_zone);
  const auto microseconds =
      static_cast<std::uint64_t>(subtract_checked(time, kUnixEpochTimestamp, kTimestampTz));
  // A time before 1970 has wrapped around.
  if (microseconds / 1000 >> 48 != 0) {
    throw_sql_error(sqlstate::kDatetimeFieldOverflow,
                    "timestamp is out of range for UUID version 7");
  }
  std::string prefix;
  append_big_endian(
      prefix,
      static_cast<std::int64_t>(microseconds / 1000 << 16 | microseconds % 1000 * 4096 / 1000), 8);
  return make_uuid(generate_bytes(context).replace(0, prefix.size(), prefix), 7);
}

// The node is a random multicast address.
Value generate_gregorian_uuid(const CallContext& context) {
  const auto ticks = static_cast<std::uint64_t>(
                         convert_wall_time_to_timestamp(context.execution->loop.get_wall_time()) -
                         kGregorianEpochTimestamp) *
                     10;
  std::string bytes;
  append_big_endian(
      bytes, static_cast<std::int64_t>(ticks << 32 | (ticks >> 32 & 0xFFFF) << 16 | ticks >> 48),
      8);
  bytes.append(generate_bytes(context))[10] |= 1;
  return make_uuid(bytes, 1);
}

template <int kVersion>
Value compute_name_uuid(std::string_view name_space, std::string_view name) {
  const std::string input = std::string(name_space).append(name);
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  HOLDFAST_CHECK(EVP_Digest(input.data(), input.size(), digest.data(), nullptr,
                            kVersion == 3 ? EVP_md5() : EVP_sha1(), nullptr) == 1);
  return make_uuid({digest.begin(), digest.end()}, kVersion);
}

template <int kNumber>
Value get_namespace_uuid() {
  return parse_text_value(kUuid, fmt::format("6ba7b81{}-9dad-11d1-80b4-00c04fd430c8", kNumber), {});
}

std::optional<int> get_uuid_version(std::string_view bytes) {
  return (bytes[8] & 0xC0) == 0x80 ? std::optional(bytes[6] >> 4 & 0xF) : std::nullopt;
}

std::optional<std::int64_t> get_uuid_time(std::string_view bytes) {
  const auto bits = BinaryInput(kUuid, bytes).read_number<std::uint64_t>();
  if (get_uuid_version(bytes) == 7)
    return static_cast<std::int64_t>(bits >> 16) * 1000 + kUnixEpochTimestamp;
  if (get_uuid_version(bytes) != 1) return std::nullopt;
  return static_cast<std::int64_t>(
             (bits >> 32 | (bits >> 16 & 0xFFFF) << 32 | (bits & 0xFFF) << 48) / 10) +
         kGregorianEpochTimestamp;
}

}  // namespace

Value make_uuid(std::string bytes, int version) {
  bytes.resize(16);
  bytes[6] = static_cast<char>((bytes[6] & 0x0F) | version << 4);
  bytes[8] = static_cast<char>((bytes[8] & 0x3F) | 0x80);
  return Value::from_string(bytes);
}

void add_uuid_functions(FunctionBuilder& builder) {
  for (const std::string_view name : {"gen_random_uuid", "uuid_generate_v4", "uuidv4"}) {
    builder.add_function(
        name, {}, kUuid,
        [](const CallContext& context) { return make_uuid(generate_bytes(context), 4); },
        Volatility::kVolatile);
  }
  builder.add_with_optional_parameter("uuidv7", {kInterval}, kUuid, generate_time_uuid,
                                      Volatility::kVolatile);
  for (const std::string_view name : {"uuid_generate_v1", "uuid_generate_v1mc"})
    builder.add_function(name, {}, kUuid, call_adapted<generate_gregorian_uuid>,
                         Volatility::kVolatile);
  builder.add_function("uuid_nil", {}, kUuid, [] { return std::string(16, '\0'); });
  builder.add_function("uuid_generate_v3", {kUuid, kText}, kUuid,
                       call_adapted<compute_name_uuid<3>>);
  builder.add_function("uuid_generate_v5", {kUuid, kText}, kUuid,
                       call_adapted<compute_name_uuid<5>>);
  builder.add_function("uuid_ns_dns", {}, kUuid, call_adapted<get_namespace_uuid<0>>);
  builder.add_function("uuid_ns_url", {}, kUuid, call_adapted<get_namespace_uuid<1>>);
  builder.add_function("uuid_ns_oid", {}, kUuid, call_adapted<get_namespace_uuid<2>>);
  builder.add_function("uuid_ns_x500", {}, kUuid, call_adapted<get_namespace_uuid<4>>);
  builder.add_function("uuid_extract_version", {kUuid}, kInt2, call_adapted<get_uuid_version>);
  builder.add_function("uuid_extract_timestamp", {kUuid}, kTimestampTz,
                       call_adapted<get_uuid_time>);
}

}  // namespace holdfast::sql

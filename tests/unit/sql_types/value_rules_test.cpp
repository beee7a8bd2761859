// Rules that the recorded results do not reach: session time zones, assignment and limits.
#include <gtest/gtest.h>

#include "common/sql_error.h"
#include "sql/functions/function_registry.h"
#include "sql/types/datetime.h"
#include "sql/types/json.h"
#include "sql/types/type_info.h"
#include "sql/types/type_modifier.h"
#include "sql/types/utf8.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

template <typename Action>
std::string_view get_sqlstate(Action action) {
  try {
    action();
  } catch (const SqlException& exception) {
    return exception.get_error().sqlstate.code;
  }
  return sqlstate::kSuccessfulCompletion.code;
}

TEST(TimeZoneTest, ReturnsCanonicalNamesThatYieldTheSameZone) {
  struct TestCase {
    std::string_view input;
    std::string_view expected_name;
    std::string_view expected_epoch;
  };
  const TestCase test_cases[] = {
      {"utc", "UTC", "2000-01-01 00:00:00+00"},
      {"europe/BERLIN", "Europe/Berlin", "2000-01-01 01:00:00+01"},
      {"-7", "<-07>+07", "1999-12-31 17:00:00-07"},
      {"5.5", "<+05:30>-05:30", "2000-01-01 05:30:00+05:30"},
      {"INTERVAL '+02:00'", "<+02>-02", "2000-01-01 02:00:00+02"},
      {"gmt+03:00", "GMT+03:00", "1999-12-31 21:00:00-03"},
  };
  for (const auto& [input, expected_name, expected_epoch] : test_cases) {
    for (const std::string_view name : {input, expected_name}) {
      const NamedTimeZone zone = find_time_zone(name).value();
      EXPECT_EQ(zone.name, expected_name);
      EXPECT_EQ(format_text_value(kTimestampTz, Value::from_integer(0), {zone.time_zone}),
                expected_epoch);
    }
  }
  for (const std::string_view name : {"", "Mars/Olympus", "../zoneinfo/UTC", "25", "nan"}) {
    EXPECT_FALSE(find_time_zone(name)) << name;
  }
}

TEST(TimeZoneTest, AddsDaysInLocalTimeAndHoursInUtc) {
  const absl::TimeZone zone = find_time_zone("Europe/Berlin")->time_zone;
  const auto parse_local = [&](std::string_view text) {
    return parse_datetime(kTimestampTz, text, {.time_zone = zone});
  };
  const std::int64_t start = parse_local("2030-03-30 12:00");
  EXPECT_EQ(add_interval_to_timestamp(start, {.days = 1}, zone),
            parse_local("2030-03-31 12:00+02"));
  EXPECT_EQ(add_interval_to_timestamp(start, {kMicrosecondsPerDay}, zone),
            parse_local("2030-03-31 13:00+02"));
}

TEST(TypeModifierTest, AssignmentTruncatesOnlySpaces) {
  const TypeModifier modifier = pack_type_modifier(kVarchar, std::array{2});
  EXPECT_EQ(apply_type_modifier(kVarchar, modifier, Value::from_string("éb  ")).get_string(), "éb");
  EXPECT_EQ(
      get_sqlstate([&] { apply_type_modifier(kVarchar, modifier, Value::from_string("abc")); }),
      "22001");
}

TEST(Utf8Test, RejectsInvalidSequences) {
  EXPECT_EQ(get_sqlstate([] { validate_utf8("aé€😀"); }), "00000");
  for (const std::string_view text : std::initializer_list<std::string_view>{
           {"\0", 1}, "\x80", "\xC0\x80", "\xE2\x82", "\xED\xA0\x80", "\xF4\x90\x80\x80", "\xFF"}) {
    EXPECT_EQ(get_sqlstate([&] { validate_utf8(text); }), "22021");
  }
}

TEST(LimitTest, RefusesOversizedValues) {
  const auto make_nested_json = [](int depth) {
    return std::string(depth, '[') + std::string(depth, ']');
  };
  EXPECT_EQ(get_sqlstate([&] { normalize_jsonb(make_nested_json(kMaxJsonDepth)); }), "00000");
  EXPECT_EQ(get_sqlstate([&] { normalize_jsonb(make_nested_json(kMaxJsonDepth + 1)); }), "54001");
  EXPECT_EQ(get_sqlstate([] { parse_text_value(kNumeric, "1e16383", {}); }), "00000");
  EXPECT_EQ(get_sqlstate([] { parse_text_value(kNumeric, "1e16384", {}); }), "22003");
  EXPECT_EQ(get_sqlstate([] { Value::from_string(std::string(kMaxValueSize + 1, 'a')); }), "54000");
  EXPECT_EQ(get_sqlstate([] { parse_text_value(kInt4Array, "{{1},{2}}", {}); }), "0A000");
}

TEST(FunctionRegistryTest, SelectsCommonTypes) {
  const FunctionRegistry registry;
  EXPECT_EQ(registry.find_common_type(std::array{kInt2, kUnknown, kNumeric, kInt8}), kNumeric);
  EXPECT_EQ(registry.find_common_type(std::array{kDate, kTimestampTz}), kTimestampTz);
  EXPECT_EQ(registry.find_common_type(std::array{kInt4Array, kInt8Array}), kInt8Array);
  EXPECT_EQ(registry.find_common_type(std::array{kUnknown}), kText);
  EXPECT_EQ(
      get_sqlstate([&] { return registry.resolve_common_type(std::array{kInt4, kText}, "CASE"); }),
      "42804");
  EXPECT_EQ(
      get_sqlstate([&] { return registry.resolve_common_type(std::array{kDate, kTime}, "CASE"); }),
      "42846");
}

}  // namespace
}  // namespace holdfast::sql

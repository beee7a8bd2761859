#include <fmt/format.h>
#include <gtest/gtest.h>

#include <bit>

#include "common/sql_error.h"
#include "sql/types/comparison.h"
#include "sql/types/datetime.h"
#include "sql/types/key_encoding.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/type_info.h"
#include "sql/types/utf8.h"
#include "sql/types/wire_format.h"
#include "support/seeded_random.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

constexpr int kIterationCount = 2000;

class EncodingPropertyTest : public ::testing::TestWithParam<TypeId> {
 protected:
  // Small magnitudes are frequent, so that equal values and common prefixes occur.
  std::int64_t generate_integer(int max_bit_count) {
    const auto bit_count =
        random_.generate_between(1, random_.generate_bool(0.4) ? 3 : max_bit_count);
    return random_.generate_value<std::int64_t>() >> (64 - bit_count);
  }

  std::string select_text(std::initializer_list<std::string_view> texts) {
    return std::string(texts.begin()[random_.generate_below(texts.size())]);
  }

  std::string generate_string(std::initializer_list<std::string_view> alphabet) {
    std::string text;
    for (auto length = std::abs(generate_integer(8)); length > 0; --length)
      text += select_text(alphabet);
    return text;
  }

  std::string generate_decimal() {
    return fmt::format("{}{}e{}", generate_integer(64),
                       select_text({"", ".0", ".50", ".000000000000000000001"}),
                       generate_integer(7));
  }

  std::string generate_json(int depth) {
    switch (random_.generate_below(depth == 0 ? 2 : 4)) {
      case 0:
        return select_text(
            {"null", "true", "false", "[]", "{}", R"("")", R"("a\n\u0001")", R"("]")"});
      case 1:
        return generate_decimal();
      case 2:
        return fmt::format("[{},{}]", generate_json(depth - 1), generate_json(depth - 1));
      default:
        return fmt::format(R"({{"{}":{},"b":{}}})", select_text({"a", "b", "aa"}),
                           generate_json(depth - 1), generate_json(depth - 1));
    }
  }

  Value generate_value(TypeId type) {
    switch (type) {
      case kInt8:
        return Value::from_integer(generate_integer(64));
      case kDate:
        return Value::from_integer(generate_integer(22));
      case kTimestampTz:
        return Value::from_integer(generate_integer(58));
      case kFloat8:
        if (random_.generate_bool(0.8))
          return Value::from_float(std::bit_cast<double>(generate_integer(64)));
        return parse_text_value(type, select_text({"0", "-0", "NaN", "inf", "-inf", "1.5"}), {});
      case kNumeric:
        return parse_text_value(
            type,
            random_.generate_bool(0.9) ? generate_decimal() : select_text({"NaN", "inf", "-inf"}),
            {});
      case kBytea:
        return Value::from_string(
            generate_string({std::string_view("\0", 1), "\x01", "\x02", "\xFF"}));
      case kText:
      case kBpchar:
        return Value::from_string(
            generate_string({" ", "a", "\x01", "é", "\"", "\\", ",", "NULL"}));
      case kInterval:
        return Value::from_interval({generate_integer(62),
                                     static_cast<std::int32_t>(generate_integer(32)),
                                     static_cast<std::int32_t>(generate_integer(32))});
      case kJsonb:
        return parse_text_value(type, generate_json(3), {});
      default: {
        std::vector<Value> elements(random_.generate_below(4));
        for (Value& element : elements) element = generate_nullable_value(get_element_type(type));
        return Value::from_array(std::move(elements));
      }
    }
  }

  Value generate_nullable_value(TypeId type) {
    return random_.generate_bool(0.1) ? Value() : generate_value(type);
  }

  static std::string format_value(const Value& value) {
    return value.is_null() ? "NULL" : format_text_value(GetParam(), value, {});
  }

  testing::SeededRandom random_{static_cast<std::uint64_t>(GetParam())};
};

TEST_P(EncodingPropertyTest, KeyOrderEqualsValueOrder) {
  const TypeId type = GetParam();
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const KeyOrder order{random_.generate_bool(0.5), random_.generate_bool(0.5)};
    const Value left = generate_nullable_value(type);
    const Value right = generate_nullable_value(type);
    SCOPED_TRACE(format_value(left) + " and " + format_value(right));
    std::string left_key;
    std::string right_key;
    append_key_value(left_key, type, left, order);
    append_key_value(right_key, type, right, order);
    const bool is_reversed =
        left.is_null() || right.is_null() ? order.is_nulls_first : order.is_descending;
    const int expected_order = compare_values(type, left, right) * (is_reversed ? -1 : 1);
    ASSERT_EQ(left_key <=> right_key, expected_order <=> 0);
    ASSERT_EQ(left_key.starts_with(right_key), expected_order == 0);

    const std::string both_keys = left_key + right_key;
    std::string_view input = both_keys;
    const Value decoded = read_key_value(input, type, order);
    ASSERT_EQ(input, right_key);
    ASSERT_EQ(compare_values(type, decoded, left), 0);
    ASSERT_TRUE(!is_key_decoding_exact(type) || format_value(decoded) == format_value(left));
  }
}

TEST_P(EncodingPropertyTest, StorageEncodingIsExact) {
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const Value value = generate_nullable_value(GetParam());
    std::string bytes;
    append_stored_value(bytes, generate_nullable_value(GetParam()));
    append_stored_value(bytes, value);
    std::string_view input = bytes;
    skip_stored_value(input);
    ASSERT_EQ(format_value(read_stored_value(input)), format_value(value));
    ASSERT_TRUE(input.empty());
  }
}

TEST_P(EncodingPropertyTest, WireFormatsRoundTrip) {
  const TypeId type = GetParam();
  const FormatSettings settings{find_time_zone("America/St_Johns")->time_zone};
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const Value value = generate_value(type);
    const std::string text = format_text_value(type, value, settings);
    ASSERT_EQ(format_value(parse_text_value(type, text, settings)), format_value(value));
    std::string bytes;
    append_binary_value(bytes, type, value);
    ASSERT_EQ(format_value(parse_binary_value(type, bytes)), format_value(value));
  }
}

TEST_P(EncodingPropertyTest, CorruptedInputIsRejectedOrYieldsAPrintableValue) {
  const TypeId type = GetParam();
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    const bool is_binary = random_.generate_bool(0.5);
    std::string input = is_binary ? "" : format_value(generate_value(type));
    if (is_binary) append_binary_value(input, type, generate_value(type));
    input.replace(random_.generate_below(input.size() + 1), random_.generate_below(3),
                  select_text({"", "\x7F", "\xFF", "9", "99999999999", "-", ":", ".", " ", "\\",
                               "\"", "}", "e"}));
    Value value;
    try {
      if (!is_binary) validate_utf8(input);
      value = is_binary ? parse_binary_value(type, input) : parse_text_value(type, input, {});
    } catch (const SqlException& exception) {
      ASSERT_NE(exception.get_error().sqlstate, sqlstate::kInternalError);
      continue;
    }
    ASSERT_EQ(compare_values(type, parse_text_value(type, format_value(value), {}), value), 0)
        << input;
  }
}

INSTANTIATE_TEST_SUITE_P(Types, EncodingPropertyTest,
                         ::testing::Values(kInt8, kDate, kTimestampTz, kFloat8, kNumeric, kBytea,
                                           kText, kBpchar, kInterval, kJsonb, kTextArray,
                                           kNumericArray, kInt8Array),
                         [](const auto& parameter) {
                           return "Type" + std::string(get_type_info(parameter.param).name);
                         });

}  // namespace
}  // namespace holdfast::sql

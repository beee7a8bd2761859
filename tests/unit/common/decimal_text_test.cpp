#include "common/decimal_text.h"

#include <gtest/gtest.h>

#include <array>
#include <string>

namespace holdfast {
namespace {

std::string format_decimal(std::int64_t number) {
  std::array<char, kMaxDecimalSize> buffer{};
  return {buffer.data(), write_decimal(buffer.data(), number)};
}

TEST(DecimalTextTest, AgreesWithTheStandardLibrary) {
  // Every value of each four-digit half, since the halves are converted independently.
  for (std::int64_t half = 0; half <= 10'000; ++half) {
    for (const std::int64_t number : {half, -half, half * 10'000, half * 10'000 + 9'999}) {
      ASSERT_EQ(format_decimal(number), std::to_string(number));
    }
  }
  EXPECT_EQ(format_decimal(INT64_MIN), "-9223372036854775808");
  EXPECT_EQ(format_decimal(INT64_MAX), "9223372036854775807");
}

}  // namespace
}  // namespace holdfast

#include <gtest/gtest.h>

#include "sql/types/datetime.h"

namespace holdfast::sql {
namespace {

TEST(CivilDayTest, DateConversionRoundTripsOnBothSidesOfTheChronoRange) {
  for (std::int64_t date = -2'451'545; date < 13'000'000; date += 97) {
    ASSERT_EQ(convert_civil_day_to_date(convert_date_to_civil_day(date)), date);
  }
}

}  // namespace
}  // namespace holdfast::sql

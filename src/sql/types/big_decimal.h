#pragma once

#include <boost/multiprecision/gmp.hpp>

#include "sql/types/numeric.h"

// The general case of numeric arithmetic. Slow to compile, so only that arithmetic includes it.
namespace holdfast::sql {

using BigInteger =
    boost::multiprecision::number<boost::multiprecision::gmp_int, boost::multiprecision::et_off>;

// A number equal to coefficient / 10^scale.
struct BigDecimal {
  BigInteger coefficient;
  int scale = 0;
};

BigInteger get_big_power_of_ten(int exponent);
// Precondition: `value` is finite.
BigDecimal convert_to_big_decimal(const Value& value);
Value convert_to_numeric(const BigDecimal& number);
// Returns the coefficient that `number` has at `scale`.
BigInteger rescale_coefficient(const BigDecimal& number, int scale,
                               RoundingMode mode = RoundingMode::kHalfAwayFromZero);

}  // namespace holdfast::sql

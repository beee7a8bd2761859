#include "common/check_comparison.h"

#include <gtest/gtest.h>

#include "common/ids.h"

namespace holdfast {
namespace {

TEST(CheckComparisonTest, EvaluatesEachOperandOnce) {
  int call_count = 0;
  HOLDFAST_CHECK_EQ(++call_count, 1);
  EXPECT_EQ(call_count, 1);
}

TEST(CheckComparisonDeathTest, PrintsBothOperands) {
  EXPECT_DEATH(HOLDFAST_CHECK_GT(Epoch{3}, Epoch{7}), "left: 3, right: 7");
}

}  // namespace
}  // namespace holdfast

#include "fleet/name_claim.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

using std::chrono::microseconds;

TEST(NameClaimTest, NameThatWasReleasedAfterTheClaimIsNotRestored) {
  FleetDirectory directory{.pairs = {{"sales", {.name_time = microseconds(10)}}}};
  const NameClaim claim{.pair_name = "bookings", .name_time = microseconds(20)};
  EXPECT_TRUE(can_restore_name(directory, "sales", claim));
  directory.release_counts["bookings"] = 1;
  EXPECT_FALSE(can_restore_name(directory, "sales", claim));
}

}  // namespace
}  // namespace holdfast

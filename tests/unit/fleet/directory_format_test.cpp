#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <stdexcept>

#include "fleet/directory.h"

namespace holdfast::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

TEST(DirectoryFormatTest, RejectsNumbersThatAreNoIntegers) {
  const auto is_rejected = ThrowsMessage<std::runtime_error>(HasSubstr("is no 64-bit integer"));
  FleetDirectory directory;
  for (const std::string number : {"18446744073709551616", "1e300", "-0.5"}) {
    SCOPED_TRACE(number);
    EXPECT_THAT([&] { parse_directory(R"({"format_version": )" + number + "}"); }, is_rejected);
    const EntryChanges changes{{"nodes/a", R"({"machine_capacity": )" + number + "}"}};
    EXPECT_THAT([&] { apply_entry_changes(directory, changes); }, is_rejected);
  }
}

}  // namespace
}  // namespace holdfast::testing

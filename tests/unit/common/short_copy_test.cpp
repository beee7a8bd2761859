#include "common/short_copy.h"

#include <gtest/gtest.h>

#include <string>

namespace holdfast {
namespace {

TEST(ShortCopyTest, CopiesExactlyTheGivenBytes) {
  std::string source;
  for (char byte = 'A'; byte <= 'z'; ++byte) {
    std::string destination(source.size() + 2, '#');
    copy_short_bytes(source, &destination[1]);
    EXPECT_EQ(destination, '#' + source + '#');
    source.push_back(byte);
  }
}

}  // namespace
}  // namespace holdfast

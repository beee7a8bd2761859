#include "sql/types/enum_type.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <random>
#include <vector>

namespace holdfast::sql {
namespace {

TEST(EnumTypeTest, NewValuesSortAtTheirPosition) {
  std::mt19937 random(1);
  const std::vector<std::function<std::size_t(std::size_t)>> strategies = {
      [](std::size_t /*size*/) { return 0; }, [](std::size_t size) { return size; },
      [](std::size_t size) { return size / 2; },
      [&](std::size_t size) { return random() % (size + 1); }};
  for (const auto& choose_index : strategies) {
    std::vector<std::string> values;
    while (values.size() < 500) {
      const std::size_t index = choose_index(values.size());
      const std::string value = make_enum_value(" a b", index == 0 ? "" : values[index - 1],
                                                index == values.size() ? "" : values[index]);
      ASSERT_EQ(get_enum_label(value), " a b");
      values.insert(values.begin() + static_cast<std::ptrdiff_t>(index), value);
    }
    EXPECT_EQ(std::ranges::adjacent_find(values, std::greater_equal()), values.end());
  }
}

}  // namespace
}  // namespace holdfast::sql

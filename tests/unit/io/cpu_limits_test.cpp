#include "io/cpu_limits.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace holdfast {
namespace {

TEST(CpuLimitsTest, ReadsTheQuotaInWholeCores) {
  const std::filesystem::path path =
      std::filesystem::temp_directory_path() / fmt::format("holdfast-cpu-max-{}", getpid());
  const std::pair<const char*, std::optional<std::size_t>> test_cases[] = {
      {"max 100000\n", std::nullopt},
      {"200000 100000\n", 2},
      {"250000 100000\n", 3},
      {"5000 100000\n", 1},
      {"", std::nullopt}};
  for (const auto& [content, expected_quota] : test_cases) {
    std::ofstream(path) << content;
    EXPECT_EQ(read_cpu_quota(path), expected_quota) << content;
  }
  std::filesystem::remove(path);
  EXPECT_EQ(read_cpu_quota(path), std::nullopt);
}

}  // namespace
}  // namespace holdfast

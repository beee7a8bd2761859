#include <gtest/gtest.h>

#include "common/disk.h"
#include "io/system_temporary_file.h"

namespace holdfast {
namespace {

TEST(TemporaryFileTest, LeavesTheSpaceOfPendingWrites) {
  const std::filesystem::path directory = std::filesystem::temp_directory_path();
  std::atomic<std::uint64_t> pending_size = 0;
  const auto file = make_temporary_file_factory(directory, 0, pending_size)();
  file->write_at(0, "row");
  pending_size = std::filesystem::space(directory).capacity;
  EXPECT_THROW(file->write_at(3, "row"), DiskError);
}

}  // namespace
}  // namespace holdfast

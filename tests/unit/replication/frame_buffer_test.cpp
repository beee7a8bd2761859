#include "replication/frame_buffer.h"

#include <gtest/gtest.h>

#include "common/encoding.h"

namespace holdfast {
namespace {

FramePointer make_frame(std::uint64_t lsn, std::string_view records) {
  return std::make_shared<const StoredFrame>(Frame{{.position = {Epoch{1}, Lsn{lsn}}}, records});
}

TEST(FrameBufferTest, KeepsFramesAfterTheTrimLsnBeyondItsCapacity) {
  FrameBuffer buffer(25'000);
  for (std::uint64_t lsn = 1; lsn <= 10; ++lsn) {
    buffer.append_frame(make_frame(lsn, std::string(10'000, 'x')));
  }
  buffer.trim_frames(Lsn{5});
  EXPECT_EQ(buffer.get_base_lsn(), Lsn{3});
  EXPECT_EQ(buffer.get_frame(Lsn{4}).get_frame().header.position.lsn, Lsn{4});
  EXPECT_GT(buffer.get_size_after(Lsn{5}), 50'000U);
  buffer.trim_frames(Lsn{10});
  EXPECT_EQ(buffer.get_base_lsn(), Lsn{8});
  EXPECT_EQ(buffer.get_size_after(Lsn{10}), 0U);
}

TEST(FrameBufferTest, StoredFrameRejectsADamagedEncoding) {
  const FramePointer frame = make_frame(7, "records");
  EXPECT_EQ(frame->get_frame().records, "records");
  std::string bytes(frame->get_bytes());
  EXPECT_EQ(StoredFrame(bytes).get_frame().records, "records");
  bytes[bytes.size() / 2] ^= 1;
  EXPECT_THROW(StoredFrame{bytes}, DecodeError);
}

}  // namespace
}  // namespace holdfast

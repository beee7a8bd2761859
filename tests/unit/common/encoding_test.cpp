#include "common/encoding.h"

#include <gtest/gtest.h>

#include "stream/frame.h"
#include "stream/record_writer.h"

namespace holdfast {
namespace {

using namespace std::string_literals;

struct Sample {
  std::uint32_t count;
  std::int64_t offset;
  std::optional<std::string> name;
  std::variant<bool, std::vector<std::uint16_t>> content;

  friend bool operator==(const Sample&, const Sample&) = default;
};

const Sample kSample{300, -2, "ab", std::vector<std::uint16_t>{1, 128}};
const std::string kSampleBytes = "\xAC\x02\x03\x01\x02\x61\x62\x01\x02\x01\x80\x01"s;

TEST(EncodingTest, MatchesTheDocumentedFormat) {
  EXPECT_EQ(encode_value(kSample), kSampleBytes);
  EXPECT_EQ(decode_value<Sample>(kSampleBytes), kSample);
}

TEST(EncodingTest, RejectsEveryTruncationAndTrailingBytes) {
  for (std::size_t size = 0; size < kSampleBytes.size(); ++size) {
    EXPECT_THROW(decode_value<Sample>(kSampleBytes.substr(0, size)), DecodeError) << size;
  }
  EXPECT_THROW(decode_value<Sample>(kSampleBytes + '\0'), DecodeError);
}

TEST(EncodingTest, RejectsValuesThatDoNotFitTheType) {
  EXPECT_THROW(decode_value<std::uint16_t>(encode_value(70000U)), DecodeError);
  EXPECT_THROW((decode_value<std::variant<bool, int>>("\x02\x00"s)), DecodeError);
  EXPECT_THROW(decode_value<std::vector<int>>(encode_value(std::uint64_t{1} << 60)), DecodeError);
}

TEST(FrameTest, DetectsAChangeInAnyByte) {
  std::string bytes;
  append_frame(bytes, {{.position = {Epoch{3}, Lsn{900}}, .flushed_lsn = Lsn{7}}, "records"});
  const Frame frame = decode_frame(bytes);
  EXPECT_EQ(frame.header.position, (Position{Epoch{3}, Lsn{900}}));
  EXPECT_EQ(frame.header.flushed_lsn, Lsn{7});
  EXPECT_EQ(frame.records, "records");
  for (char& byte : bytes) {
    byte ^= 1;
    EXPECT_THROW(decode_frame(bytes), DecodeError);
    byte ^= 1;
  }
}

TEST(RecordWriterTest, KeepsOnlyDataRecordsForTheWal) {
  RecordWriter writer([] {});
  writer.append_record(RecordClass::kLock, "lock"s);
  writer.append_record(RecordClass::kData, "data"s);
  writer.append_record(RecordClass::kSession, "session"s);
  EXPECT_EQ(extract_durable_records(writer.get_records()), "\x00\x05\x04"s + "data");
}

}  // namespace
}  // namespace holdfast

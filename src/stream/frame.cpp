#include "stream/frame.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <boost/endian/conversion.hpp>

#include "common/encoding.h"
#include "common/versions.h"

namespace holdfast {

void append_frame(std::string& output, const Frame& frame) {
  const std::size_t start = output.size();
  append_encoded(output, kFormatVersions.written);
  append_encoded(output, frame.header);
  output.append(frame.records);
  const std::size_t end = output.size();
  output.resize(end + kFrameChecksumSize);
  boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(&output[end]),
                                  XXH3_64bits(&output[start], end - start));
}

Frame decode_frame(std::string_view bytes) {
  if (bytes.size() < kFrameChecksumSize) throw DecodeError("frame is truncated");
  const std::string_view content = bytes.substr(0, bytes.size() - kFrameChecksumSize);
  const std::uint64_t checksum =
      boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(content.end()));
  if (checksum != XXH3_64bits(content.data(), content.size())) {
    throw DecodeError("frame checksum does not match");
  }
  Decoder decoder(content);
  if (const auto version = decoder.read_value<std::uint32_t>();
      !kFormatVersions.can_read(version)) {
    throw DecodeError(
        fmt::format("frame has format version {}, expected {}", version, kFormatVersions.written));
  }
  const auto header = decoder.read_value<FrameHeader>();
  return {header, decoder.get_remaining_bytes()};
}

}  // namespace holdfast

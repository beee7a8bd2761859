#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/ids.h"

namespace holdfast {

inline constexpr std::size_t kFrameChecksumSize = 8;

struct FrameHeader {
  // The epoch is that of the latest epoch start record. An admit does not change it.
  Position position;
  // The flush marker: the primary's WAL was durable up to this LSN when it sealed the frame.
  Lsn flushed_lsn{};
  // The frame holds a commit or an epoch start, so each node syncs its WAL without delay.
  bool requires_sync = false;
  // The frame comes from a WAL: its volatile records, and frames that had no others, are missing.
  bool is_durable_only = false;
};

// The records of one or more whole engine steps. A node applies all of a frame or none of it.
struct Frame {
  FrameHeader header;
  std::string_view records;  // See stream/record_writer.h.
};

// Appends the format version, the header, the records and a checksum.
void append_frame(std::string& output, const Frame& frame);

// Throws DecodeError if the version is unknown or the checksum differs. The result points into
// `bytes`, which must hold exactly one frame.
Frame decode_frame(std::string_view bytes);

}  // namespace holdfast

#pragma once

// The stored form of a voter's state, on disk and in continuity memory: two slots that are written
// in turn, so that an interrupted write leaves the previous state. A slot is lines of text: a
// header, the record, the accepted successor if there is one, and their checksum. A zero byte ends
// it.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "failover/disk_generation.h"
#include "failover/membership_protocol.h"

namespace holdfast {

inline constexpr std::size_t kVoterSlotSize = std::size_t{32} << 10;

struct StoredVoter {
  std::uint64_t sequence_number = 0;  // The slot with the higher one is current.
  VoterState state;
  Position last_commit;  // The highest published position that the voter has been told of.
  // The last member on this disk that has exited in order, or 0. See RecordMaintainer.
  Incarnation exited_incarnation{};
  DiskGeneration generation;
};

std::string make_voter_file_name(PairId pair_id);
// Returns nothing unless `file_name` is a result of make_voter_file_name().
std::optional<PairId> parse_voter_file_name(std::string_view file_name);

// The result includes the zero byte, and has at most kVoterSlotSize bytes.
std::string format_voter_slot(const StoredVoter& voter);

// Returns nothing if `slot` is unused or its checksum is wrong. Throws std::runtime_error if it has
// an unknown format.
std::optional<StoredVoter> parse_voter_slot(std::string_view slot);

}  // namespace holdfast

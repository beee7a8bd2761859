#include "failover/voter_format.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "common/check.h"

namespace holdfast {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kFormatVersion = 1;
constexpr std::string_view kFileNamePrefix = "voter-";
constexpr std::size_t kChecksumLineSize = 17;

std::string format_checksum_line(std::string_view text) {
  return fmt::format("{:016x}\n", XXH3_64bits(text.data(), text.size()));
}

std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find('\n'));
  text.remove_prefix(std::min(line.size() + 1, text.size()));
  return line;
}

Configuration parse_record(std::string_view line) {
  Configuration record = parse_configuration(line);
  if (const std::optional<std::string> error = find_record_error(record))
    throw std::runtime_error("a voter's file is invalid: " + *error);
  return record;
}

Json format_ballot(const Ballot& ballot) { return {ballot.round, ballot.proposer_id}; }

Ballot parse_ballot(const Json& json) { return {json.at(0), json.at(1)}; }

}  // namespace

std::string make_voter_file_name(PairId pair_id) {
  return fmt::format("{}{:016x}", kFileNamePrefix, to_integer(pair_id));
}

std::optional<PairId> parse_voter_file_name(std::string_view file_name) {
  if (!file_name.starts_with(kFileNamePrefix)) return std::nullopt;
  std::uint64_t number = 0;
  std::from_chars(file_name.data() + kFileNamePrefix.size(), file_name.data() + file_name.size(),
                  number, 16);
  if (make_voter_file_name(PairId{number}) != file_name) return std::nullopt;
  return PairId{number};
}

std::string format_voter_slot(const StoredVoter& voter) {
  const std::optional<Proposal>& accepted = voter.state.accepted_proposal;
  Json header{{"format_version", kFormatVersion},
              {"sequence_number", voter.sequence_number},
              {"creation_id", voter.state.creation_id},
              {"promised_ballot", format_ballot(voter.state.promised_ballot)},
              {"accepted_ballot", accepted ? format_ballot(accepted->ballot) : Json()},
              {"last_commit_epoch", voter.last_commit.epoch},
              {"last_commit_lsn", voter.last_commit.lsn}};
  if (voter.exited_incarnation != Incarnation{})
    header["exited_incarnation"] = voter.exited_incarnation;
  if (const DiskGeneration& generation = voter.generation; generation.number != 0)
    header["generation"] = {generation.epoch, generation.number, generation.is_unwitnessed};
  std::string slot =
      fmt::format("{}\n{}\n", header.dump(), format_configuration(voter.state.record));
  if (accepted) slot += format_configuration(accepted->successor) + '\n';
  slot += format_checksum_line(slot) + '\0';
  HOLDFAST_CHECK(slot.size() <= kVoterSlotSize);
  return slot;
}

std::optional<StoredVoter> parse_voter_slot(std::string_view slot) try {
  slot = slot.substr(0, slot.find('\0'));
  if (slot.size() < kChecksumLineSize) return std::nullopt;
  std::string_view text = slot.substr(0, slot.size() - kChecksumLineSize);
  if (!slot.ends_with(format_checksum_line(text))) return std::nullopt;
  const Json header = Json::parse(take_line(text));
  if (const int version = header.at("format_version"); version != kFormatVersion) {
    throw std::runtime_error(
        fmt::format("a voter's file has format version {}, expected {}", version, kFormatVersion));
  }
  StoredVoter voter{.sequence_number = header.at("sequence_number"),
                    .state = {.record = parse_record(take_line(text)),
                              .promised_ballot = parse_ballot(header.at("promised_ballot")),
                              .creation_id = header.at("creation_id")},
                    .last_commit = {header.at("last_commit_epoch"), header.at("last_commit_lsn")},
                    .exited_incarnation = header.value("exited_incarnation", Incarnation{})};
  if (const auto generation = header.find("generation"); generation != header.end())
    voter.generation = {generation->at(0), generation->at(1), generation->at(2)};
  if (const Json& ballot = header.at("accepted_ballot"); !ballot.is_null())
    voter.state.accepted_proposal = {parse_ballot(ballot), parse_record(take_line(text))};
  return voter;
} catch (const Json::exception& error) {
  throw std::runtime_error(fmt::format("a voter's file is invalid: {}", error.what()));
}

}  // namespace holdfast

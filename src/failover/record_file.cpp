#include "failover/record_file.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

namespace holdfast {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PeerAddress, node_name, address)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StoredAssignment, pair_name, self, peers)

namespace {

// Longer than all timeouts of `holdfast promote` between its inspection and its write.
constexpr Duration kMaxPromotionDuration = std::chrono::minutes(2);

// The file is one block: a line with the record and one with the assignment, each followed by a
// line with its checksum, and zeros.
struct alignas(kDiskBlockSize) Block {
  std::array<char, kDiskBlockSize> text{};
};

std::string add_checksum(std::string_view line) {
  return fmt::format("{}\n{:016x}\n", line, XXH3_64bits(line.data(), line.size()));
}

// Removes a line and its checksum from `text`. Returns nothing if they do not match.
std::optional<std::string_view> take_checked_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find('\n'));
  const std::string checked_line = add_checksum(line);
  if (!text.starts_with(checked_line)) return std::nullopt;
  text.remove_prefix(checked_line.size());
  return line;
}

// Returns "" if the file is absent.
std::string read_file_text(Disk& disk) {
  if (std::ranges::count(disk.list_files(), kRecordFileName) == 0) return {};
  const auto block = std::make_unique<Block>();
  disk.open_file(kRecordFileName)->read_at(0, std::as_writable_bytes(std::span(block->text)));
  return {block->text.data(), block->text.size()};
}

// An assignment that does not fit is cut off, and then reads as absent.
void write_record_file(Disk& disk, const Configuration& record,
                       const std::optional<StoredAssignment>& assignment) {
  const auto block = std::make_unique<Block>();
  std::string text = add_checksum(format_configuration(record));
  if (assignment) text += add_checksum(nlohmann::json(*assignment).dump());
  text.copy(block->text.data(), block->text.size());
  disk.open_file(kRecordFileName)->write_and_sync_at(0, std::as_bytes(std::span(block->text)));
  disk.sync_directory();
}

std::optional<StoredAssignment> parse_assignment(std::string_view text) {
  const auto line = take_checked_line(text) ? take_checked_line(text) : std::nullopt;
  if (!line) return std::nullopt;
  return nlohmann::json::parse(*line).get<StoredAssignment>();
}

StoredAssignment make_assignment(const ReplicaOptions& options) {
  return {options.pair_name, {options.node_name, options.peer_address}, options.peers};
}

// A restored store may have the same epoch with fewer node_names.
bool is_copy_outdated(const std::optional<Configuration>& copy, const Configuration& record) {
  if (!copy) return true;
  if (record.epoch != copy->epoch) return record.epoch > copy->epoch;
  return !record.node_names.empty() &&
         std::ranges::count(copy->node_names, record.node_names.back()) == 0;
}

}  // namespace

std::optional<Configuration> parse_record_file(std::string_view text) {
  const std::optional<std::string_view> line = take_checked_line(text);
  return line ? std::optional(parse_configuration(*line)) : std::nullopt;
}

std::optional<Configuration> read_record_file(Disk& disk) {
  return parse_record_file(read_file_text(disk));
}

std::optional<StoredAssignment> read_stored_assignment(Disk& disk) {
  return parse_assignment(read_file_text(disk));
}

RecordFile::RecordFile(NodeContext& context, const ReplicaResources& resources,
                       const ConfigurationTracker& tracker)
    : context_(context),
      tracker_(tracker),
      task_(context.scheduler.start_task([this, &resources] { write_changes(resources); })) {}

void RecordFile::suspend_assignment() {
  suspension_end_time_ = context_.loop.get_time() + kMaxPromotionDuration;
  context_.role_event.notify_all();
  context_.role_event.wait_until([this] { return !may_have_assignment_; });
}

bool RecordFile::is_assignment_suspended() const {
  return suspension_end_time_ &&
         !tracker_.was_writable_within(context_.loop.get_time() - *suspension_end_time_);
}

void RecordFile::write_changes(const ReplicaResources& resources) {
  const std::string text = read_file_text(context_.disk);
  record_ = parse_record_file(text);
  std::optional<StoredAssignment> assignment = parse_assignment(text);
  const auto is_removal_due = [&] { return assignment && is_assignment_suspended(); };
  const auto is_update_due = [&] {
    if (!tracker_.get_latest()) return false;
    const ReplicaOptions& options = context_.options;
    const bool is_assignment_current =
        is_assignment_suspended() ||
        (assignment && assignment->pair_name == options.pair_name &&
         assignment->self.address == options.peer_address && assignment->peers == options.peers);
    if (is_assignment_current && !is_copy_outdated(record_, tracker_.get_latest()->configuration)) {
      return false;
    }
    const LogDescription log = resources.describe_log();
    // A directory without data stays empty, so that its node can return to the pool.
    return log.condition == DataCondition::kIntact && log.data_id == tracker_.get_data_id();
  };
  while (true) {
    may_have_assignment_ = assignment.has_value();
    context_.role_event.wait_until([&] { return is_removal_due() || is_update_due(); });
    // The write must not delay the syncs of an admission, which usually follows at once.
    const TimePoint deadline = context_.loop.get_time() + context_.options.failure_timeout;
    while (!is_removal_due() && tracker_.get_latest() &&
           !tracker_.get_latest()->configuration.standby &&
           context_.role_event.wait_until_deadline(deadline)) {
    }
    if (is_update_due()) {
      const Configuration& latest = tracker_.get_latest()->configuration;
      if (is_copy_outdated(record_, latest)) record_ = latest;
    } else if (!is_removal_due()) {
      continue;
    }
    assignment.reset();
    if (!is_assignment_suspended()) {
      assignment = make_assignment(context_.options);
      may_have_assignment_ = true;
    }
    write_record_file(context_.disk, *record_, assignment);
  }
}

}  // namespace holdfast

#include "failover/record_file.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <array>

namespace holdfast {
namespace {

constexpr const char* kFileName = "record";

// The file is one block: a line with the record, a line with its checksum, and zeros.
struct alignas(kDiskBlockSize) Block {
  std::array<char, kDiskBlockSize> text{};
};

std::string add_checksum(std::string_view line) {
  return fmt::format("{}\n{:016x}\n", line, XXH3_64bits(line.data(), line.size()));
}

void write_record_file(Disk& disk, const Configuration& record) {
  const auto block = std::make_unique<Block>();
  add_checksum(format_configuration(record)).copy(block->text.data(), block->text.size());
  disk.open_file(kFileName)->write_and_sync_at(0, std::as_bytes(std::span(block->text)));
  disk.sync_directory();
}

}  // namespace

std::optional<Configuration> read_record_file(Disk& disk) {
  if (std::ranges::count(disk.list_files(), kFileName) == 0) return std::nullopt;
  const auto block = std::make_unique<Block>();
  disk.open_file(kFileName)->read_at(0, std::as_writable_bytes(std::span(block->text)));
  const std::string_view text(block->text.data(), block->text.size());
  const std::string_view line = text.substr(0, text.find('\n'));
  if (!text.starts_with(add_checksum(line))) return std::nullopt;
  return parse_configuration(line);
}

RecordFile::RecordFile(NodeContext& context, const ReplicaResources& resources,
                       const ConfigurationTracker& tracker)
    : task_(context.scheduler.start_task([this, &context, &resources, &tracker] {
        record_ = read_record_file(context.disk);
        while (true) {
          context.scheduler.sleep_for(context.options.failure_timeout);
          if (tracker.get_epoch() <= (record_ ? record_->epoch : Epoch{})) continue;
          const LogDescription log = resources.describe_log();
          const Configuration& latest = tracker.get_latest()->configuration;
          // A directory without data stays empty, so that its node can return to the pool.
          if (log.condition != DataCondition::kIntact || log.data_id != latest.data_id) continue;
          record_ = latest;
          write_record_file(context.disk, *record_);
        }
      })) {}

}  // namespace holdfast

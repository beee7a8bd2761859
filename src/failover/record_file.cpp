#include "failover/record_file.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <array>

namespace holdfast {
namespace {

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
  disk.open_file(kRecordFileName)->write_and_sync_at(0, std::as_bytes(std::span(block->text)));
  disk.sync_directory();
}

// A restored store may have the same epoch with fewer node_names.
bool is_copy_outdated(const std::optional<Configuration>& copy,
                      const std::optional<VersionedConfiguration>& latest) {
  if (!latest || !copy) return latest.has_value();
  const Configuration& record = latest->configuration;
  if (record.epoch != copy->epoch) return record.epoch > copy->epoch;
  return !record.node_names.empty() &&
         std::ranges::count(copy->node_names, record.node_names.back()) == 0;
}

}  // namespace

std::optional<Configuration> parse_record_file(std::string_view text) {
  const std::string_view line = text.substr(0, text.find('\n'));
  if (!text.starts_with(add_checksum(line))) return std::nullopt;
  return parse_configuration(line);
}

std::optional<Configuration> read_record_file(Disk& disk) {
  if (std::ranges::count(disk.list_files(), kRecordFileName) == 0) return std::nullopt;
  const auto block = std::make_unique<Block>();
  disk.open_file(kRecordFileName)->read_at(0, std::as_writable_bytes(std::span(block->text)));
  return parse_record_file({block->text.data(), block->text.size()});
}

RecordFile::RecordFile(NodeContext& context, const ReplicaResources& resources,
                       const ConfigurationTracker& tracker)
    : task_(context.scheduler.start_task([this, &context, &resources, &tracker] {
        record_ = read_record_file(context.disk);
        const auto is_write_due = [&] {
          if (!is_copy_outdated(record_, tracker.get_latest())) return false;
          const LogDescription log = resources.describe_log();
          // A directory without data stays empty, so that its node can return to the pool.
          return log.condition == DataCondition::kIntact && log.data_id == tracker.get_data_id();
        };
        const auto has_standby = [&] { return tracker.get_latest()->configuration.standby; };
        while (true) {
          context.role_event.wait_until(is_write_due);
          // The write must not delay the syncs of an admission, which usually follows at once.
          const TimePoint deadline = context.loop.get_time() + context.options.failure_timeout;
          while (!has_standby() && context.role_event.wait_until_deadline(deadline)) {
          }
          if (!is_write_due()) continue;
          record_ = tracker.get_latest()->configuration;
          write_record_file(context.disk, *record_);
        }
      })) {}

}  // namespace holdfast

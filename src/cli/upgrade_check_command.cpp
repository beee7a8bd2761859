#include "cli/upgrade_check_command.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <exception>
#include <filesystem>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "cli/backup_commands.h"
#include "cli/option_builders.h"
#include "io/file_descriptor.h"
#include "io/system_disk.h"
#include "io/system_event_loop.h"
#include "replication/checkpoint_scheduler.h"
#include "sql/migration/refused_definitions.h"

namespace holdfast::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kBufferPoolSize = std::size_t{256} << 20;

// Replays the WAL of a restored backup, and converts its catalog in memory. Suspends.
std::vector<sql::RefusedDefinition> read_refused_definitions(Scheduler& scheduler, Disk& disk) {
  PageStore store(scheduler, disk, {.buffer_pool_size = kBufferPoolSize});
  const std::string head = take_checkpoint_head(store);
  const CheckpointMetadata checkpoint = decode_checkpoint_metadata(head);
  TransactionManager transactions(scheduler, store, checkpoint.state);
  WriteAheadLog wal(scheduler, disk, {});
  WalReader reader(wal, checkpoint.position.lsn);
  while (const std::optional<WalEntry> entry = reader.read_entry()) {
    for (Decoder decoder(entry->payload); !decoder.is_at_end();) {
      const auto record = decoder.read_value<Record>();
      if (record.record_class != RecordClass::kData) continue;
      transactions.versions.apply_record(decode_value<DataRecord>(record.body),
                                         entry->position.lsn);
    }
  }
  const RestorePoint& end = checkpoint.restore_point.value();
  transactions.versions.apply_record(
      EpochStartRecord{.published_lsn = end.published_lsn, .is_recovery = true},
      get_successor(end.position.lsn));
  Interrupts interrupts(scheduler);
  DataAccess access(transactions, SessionId{}, interrupts);
  sql::CatalogReader catalog(access, ReadMode::kLatest);
  std::vector<sql::RefusedDefinition> definitions = sql::list_refused_definitions(catalog);
  std::ranges::move(sql::list_reserved_names(catalog), std::back_inserter(definitions));
  std::ranges::move(sql::list_changed_zone_checks(catalog), std::back_inserter(definitions));
  return definitions;
}

std::vector<sql::RefusedDefinition> check_node_directory(const fs::path& directory) {
  SystemEventLoop loop;
  std::exception_ptr failure;
  Scheduler scheduler(loop, [&](const std::exception_ptr& exception) {
    failure = exception;
    loop.request_stop();
  });
  SystemDisk disk(loop, scheduler, directory);
  std::vector<sql::RefusedDefinition> definitions;
  const Task task = scheduler.start_task([&] {
    definitions = read_refused_definitions(scheduler, disk);
    loop.request_stop();
  });
  loop.run_until_stopped();
  if (failure) std::rethrow_exception(failure);
  return definitions;
}

void check_upgrade(const fs::path& backup_path) {
  std::string directory = fs::temp_directory_path() / "holdfast-check-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) throw_system_error("cannot create " + directory);
  const absl::Cleanup remove_directory = [&] {
    std::error_code ignored;
    fs::remove_all(directory, ignored);
  };
  const fs::path node_directory = fs::path(directory) / "node";
  restore_node_directory(backup_path, node_directory);
  const std::vector<sql::RefusedDefinition> definitions = check_node_directory(node_directory);
  for (const sql::RefusedDefinition& definition : definitions) {
    const std::string line =
        fmt::format("{}.{}: {} {}: {}", definition.schema_name, definition.relation_name,
                    definition.kind, definition.name, definition.refusal.detail);
    fmt::print("{}\n",
               absl::StrReplaceAll(absl::Utf8SafeCEscape(line), {{"\\\"", "\""}, {"\\'", "'"}}));
  }
  if (!definitions.empty()) {
    throw std::runtime_error(
        fmt::format("{} definitions must be recreated, renamed or validated again for this release",
                    definitions.size()));
  }
  fmt::print("no definition needs to be recreated\n");
}

}  // namespace

void add_upgrade_check_command(CLI::App& parent) {
  const auto backup_path = std::make_shared<fs::path>();
  add_command(parent, "check-upgrade",
              "List the definitions in a backup that this release would refuse to evaluate",
              {mark_required(define_path("input", "The backup file, which is unpacked in $TMPDIR",
                                         *backup_path))},
              [backup_path] { check_upgrade(*backup_path); });
}

}  // namespace holdfast::cli

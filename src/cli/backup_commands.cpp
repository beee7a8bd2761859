#include "cli/backup_commands.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdio>
#include <fstream>
#include <future>
#include <iostream>
#include <thread>

#include "cli/admin_command.h"
#include "cli/admin_session.h"
#include "cli/common_end_time.h"
#include "cli/database_commands.h"
#include "cli/option_builders.h"
#include "cli/option_values.h"
#include "cli/pair_access.h"
#include "cli/progress_printer.h"
#include "io/directory.h"
#include "io/system_disk.h"
#include "io/text_file.h"
#include "node/data_directory.h"
#include "protocol/handshake.h"
#include "replication/backup_restore.h"

namespace holdfast::cli {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kProgressTimeout{15};
constexpr const char* kPartialSuffix = ".partial";

struct BackupCommand {
  std::string pair_name;
  std::string node_name;  // Empty: the best follower.
  fs::path output_path;
  std::string database_name;  // Empty for the backup of one pair.
  std::string user = "holdfast";
  SecretRing password;
  CommonEndTime* end_time = nullptr;
};

struct BackupOrigin {
  Voter node;
  Lsn min_published_lsn{};
  CommonEndTime* end_time = nullptr;
};

using BackupConsumer = std::function<BackupSummary(BackupReader&, const std::function<void()>&)>;

template <typename Consumer>
auto open_backup_file(const fs::path& path, const Consumer& consume_records) try {
  std::ifstream file;
  if (path != "-") {
    file.open(path, std::ios::binary);
    if (!file) throw_system_error("cannot open " + path.string());
  }
  BackupReader reader(file.is_open() ? file : std::cin);
  return consume_records(reader);
} catch (const InvalidBackupError& error) {
  throw std::runtime_error(
      fmt::format("cannot use the backup {}: {}", path.string(), error.what()));
}

BackupSummary read_backup(BackupReader& reader, const std::string& activity,
                          std::uint64_t total_size, const BackupConsumer& consume_backup) {
  ProgressPrinter progress(activity);
  BackupSummary summary =
      consume_backup(reader, [&] { progress.report_progress(reader.get_offset(), total_size); });
  progress.report_completion(reader.get_offset());
  return summary;
}

BackupSummary read_backup_file(const fs::path& path, const std::string& activity,
                               const BackupConsumer& consume_backup) {
  const std::uint64_t total_size =
      path != "-" && fs::is_regular_file(path) ? fs::file_size(path) : 0;
  return open_backup_file(path, [&](BackupReader& reader) {
    return read_backup(reader, activity, total_size, consume_backup);
  });
}

std::string describe_backup(const BackupSummary& summary) {
  return fmt::format("pair {} as of {} (LSN {}), taken from node {}", summary.header.pair_name,
                     format_wall_time(summary.trailer.time),
                     to_integer(summary.trailer.published_lsn), summary.header.node_name);
}

// No statement waits for a spare, so one that is ready comes first, and the primary last.
std::vector<std::string> rank_source_nodes(const ReplicaStatus& primary) {
  std::vector<std::string> node_names;
  for (const Role role : {Role::kSpare, Role::kStandby}) {
    for (const FollowerStatus& follower : primary.followers) {
      if (follower.role == role && follower.has_volatile_state) {
        node_names.push_back(follower.node_name);
      }
    }
  }
  node_names.push_back(*primary.primary_name);
  return node_names;
}

// Returns the nodes to read from, in order of preference.
std::vector<BackupOrigin> list_origins(PairAccess& pair, const BackupCommand& command) {
  const ReplicaStatus primary = pair.wait_for_primary();
  if (!command.node_name.empty() && command.node_name != primary.primary_name &&
      std::ranges::count(primary.followers, command.node_name, &FollowerStatus::node_name) == 0) {
    throw std::runtime_error(fmt::format("node {} does not follow the primary of pair {}",
                                         command.node_name, pair.get_name()));
  }
  std::vector<BackupOrigin> origins;
  for (const std::string& node_name :
       command.node_name.empty() ? rank_source_nodes(primary) : std::vector{command.node_name}) {
    if (const Voter* voter = primary.record->find_voter(node_name))
      origins.push_back({*voter, primary.published_lsn, command.end_time});
  }
  return origins;
}

// Returns false if the node has sent nothing for kProgressTimeout.
bool download_backup(PairAccess& pair, const BackupOrigin& origin, const FileDescriptor& output,
                     const fs::path& output_path) {
  BackupRequest request{.backup_id = SystemRandom().generate_value<BackupId>(),
                        .min_published_lsn = origin.min_published_lsn,
                        .has_end_time = origin.end_time != nullptr};
  if (request.has_end_time) origin.end_time->start_backup(pair.get_id());
  ProgressPrinter progress("copying from node " + origin.node.node_name);
  auto progress_time = std::chrono::steady_clock::now();
  std::optional<std::uint64_t> repeated_offset;
  for (bool is_complete = false; !is_complete;) {
    const auto request_time = std::chrono::steady_clock::now();
    const AdminReply reply = pair.send_request(origin.node.peer_address, request, kProgressTimeout);
    const auto* error = std::get_if<AdminError>(&reply);
    const auto elapsed_time = std::chrono::steady_clock::now() - request_time;
    if (error != nullptr && elapsed_time < kProgressTimeout) {
      // If this process was paused during the handshake, the node has closed the connection.
      if (elapsed_time >= HandshakeOptions().timeout &&
          std::exchange(repeated_offset, request.offset) != request.offset)
        continue;
      throw std::runtime_error(fmt::format("the backup from node {} failed after {} bytes: {}",
                                           origin.node.node_name, request.offset, error->message));
    }
    if (error != nullptr || (std::get<BackupPiece>(reply).bytes.empty() &&
                             std::chrono::steady_clock::now() - progress_time > kProgressTimeout)) {
      fmt::print(stderr, "holdfast: node {} has sent nothing for {} s\n", origin.node.node_name,
                 kProgressTimeout.count());
      return false;
    }
    const auto& piece = std::get<BackupPiece>(reply);
    write_bytes(output, output_path, piece.bytes);
    // One large sync at the end would delay the commits of any node that shares the disk.
    if (output_path != "-" &&
        sync_file_range(output.get_value(), 0, 0,
                        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE) != 0) {
      throw_system_error("cannot write " + output_path.string());
    }
    request.offset += piece.bytes.size();
    is_complete = piece.is_last;
    if (piece.awaits_end_time && origin.end_time != nullptr)
      request.end_time = origin.end_time->poll_time(pair.get_id());
    if (!piece.bytes.empty() || piece.awaits_end_time)
      progress_time = std::chrono::steady_clock::now();
    progress.report_progress(request.offset, piece.estimated_total_size);
  }
  progress.report_completion(request.offset);
  return true;
}

// A stream cannot start again from another node, and its reader verifies it.
void stream_backup(PairAccess& pair, const BackupOrigin& origin) {
  if (isatty(STDOUT_FILENO) != 0)
    throw std::runtime_error("--output - needs a pipe or a file, not a terminal");
  if (!download_backup(pair, origin, FileDescriptor(dup(STDOUT_FILENO)), "-")) {
    throw std::runtime_error("the backup is incomplete; choose another node with --node");
  }
}

void run_backup(const AdminOptions& options, const BackupCommand& command) {
  if (command.output_path != "-" && fs::exists(command.output_path) &&
      !fs::is_regular_file(command.output_path)) {
    throw std::runtime_error(command.output_path.string() + " is not a regular file");
  }
  FleetClient fleet = create_fleet_client(options);
  PairAccess pair(options, fleet, select_pair(fleet.fetch_directory(), command.pair_name));
  const std::vector<BackupOrigin> origins = list_origins(pair, command);
  if (command.output_path == "-") return stream_backup(pair, origins.at(0));

  const fs::path partial_path = command.output_path.string() + kPartialSuffix;
  const auto lock_file = [&](const FileDescriptor& file) {
    if (file.is_valid() && flock(file.get_value(), LOCK_EX | LOCK_NB) != 0) {
      throw std::runtime_error("another backup is writing " + partial_path.string());
    }
  };
  const FileDescriptor earlier_output(
      open(partial_path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  lock_file(earlier_output);
  const FileDescriptor output = create_private_file(partial_path);
  lock_file(output);
  auto remove_partial_file = absl::MakeCleanup([&] { unlink(partial_path.c_str()); });
  const auto try_origin = [&](const BackupOrigin& origin) {
    if (ftruncate(output.get_value(), 0) != 0 || lseek(output.get_value(), 0, SEEK_SET) != 0) {
      throw_system_error("cannot write " + partial_path.string());
    }
    return download_backup(pair, origin, output, partial_path);
  };
  if (std::ranges::none_of(origins, try_origin)) {
    throw std::runtime_error(fmt::format(
        "the backup of pair {} makes no progress; see `holdfast status`", pair.get_name()));
  }
  sync_path(partial_path);
  // The verification then reads the disk instead of the page cache.
  posix_fadvise(output.get_value(), 0, 0, POSIX_FADV_DONTNEED);
  const BackupSummary summary = read_backup_file(partial_path, "verifying", verify_backup);
  fs::rename(partial_path, command.output_path);
  std::move(remove_partial_file).Cancel();
  sync_path(fs::absolute(command.output_path).parent_path());
  fmt::print("{} holds {}\n", command.output_path.string(), describe_backup(summary));
}

class ChangedPairsError : public std::runtime_error {
 public:
  ChangedPairsError() : std::runtime_error("a pair was added or removed during the backup") {}
};

// Throws unless the same pairs have been active from `first_map` to `last_map`.
void check_same_pairs(const ShardMap& first_map, const ShardMap& last_map) {
  const auto count_removed = [](const ShardMap& map) {
    return std::ranges::count(map.pairs, PairState::kRemoved, &PairSlot::state);
  };
  if (first_map.list_active_pairs() != last_map.list_active_pairs() ||
      count_removed(first_map) != count_removed(last_map))
    throw ChangedPairsError();
}

// Replaces the directory of an interrupted backup. The result locks the new one.
FileDescriptor create_partial_directory(const fs::path& path) {
  const auto lock_directory = [&] {
    FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
    if (!directory.is_valid()) throw_system_error("cannot open " + path.string());
    if (flock(directory.get_value(), LOCK_EX | LOCK_NB) != 0)
      throw std::runtime_error("another backup is writing " + path.string());
    return directory;
  };
  if (fs::exists(path)) {
    const FileDescriptor lock = lock_directory();
    for (const fs::path& file : fs::directory_iterator(path)) {
      if (file.extension() != ".backup" && file.stem().extension() != ".backup")
        throw std::runtime_error(path.string() + " exists already, and holds other files");
    }
    fs::remove_all(path);
  }
  create_private_directory(path);
  return lock_directory();
}

// Writes PAIR.backup for each pair into a new directory.
void write_database_backup(const AdminOptions& options, const BackupCommand& command) {
  FleetClient fleet = create_fleet_client(options);
  const FleetDirectory& directory = fleet.fetch_directory();
  const DirectoryDatabase& entry = get_database(directory, command.database_name);
  AdminSession session(options, directory, command.database_name);
  log_in_to_database(session, command.user, command.password);
  // The directory learns of an activation or a removal after the map.
  const ShardMap map = fetch_shard_map(session);
  const std::vector<PairId> pair_ids =
      DirectoryDatabase::from_map(entry.pair_ids, map).list_active_pairs();
  if (pair_ids.size() != map.list_active_pairs().size()) throw ChangedPairsError();
  CommonEndTime end_time(pair_ids.size(), [&] {
    // That session knows only the pairs of the earlier directory.
    log_in_to_database(session, command.user, command.password);
    check_same_pairs(map, fetch_shard_map(session));
    const WallTime time(Duration(std::stoll(session.run_query(
        "SELECT (extract(epoch FROM holdfast_create_restore_time()) * 1000000)::bigint"))));
    check_same_pairs(map, fetch_shard_map(session));
    return time;
  });

  const fs::path output_directory = fs::absolute(command.output_path / "").parent_path();
  const fs::path partial_directory = output_directory.string() + kPartialSuffix;
  if (fs::exists(output_directory))
    throw std::runtime_error(output_directory.string() + " exists already");
  const FileDescriptor lock = create_partial_directory(partial_directory);
  const auto remove_partial_directory = absl::MakeCleanup([&] {
    std::error_code ignored;
    fs::remove_all(partial_directory, ignored);
  });
  const auto back_up_pair = [&](PairId pair_id) {
    try {
      run_backup(options,
                 {.pair_name = format_pair_id(pair_id),
                  .output_path = partial_directory / (directory.pairs.at(pair_id).name + ".backup"),
                  .end_time = &end_time});
    } catch (const std::exception&) {
      if (end_time.abandon_backups()) throw;
    }
  };
  std::vector<std::future<void>> backups;
  backups.reserve(pair_ids.size());
  for (const PairId pair_id : pair_ids)
    backups.push_back(std::async(std::launch::async, back_up_pair, pair_id));
  for (std::future<void>& backup : backups) backup.get();
  fs::rename(partial_directory, output_directory);
  sync_path(output_directory.parent_path());
  fmt::print("{} holds database {}\n", output_directory.string(), command.database_name);
}

void run_database_backup(const AdminOptions& options, const BackupCommand& command) {
  constexpr int kMaxAttemptCount = 3;
  if (!command.pair_name.empty() || !command.node_name.empty() || command.output_path == "-" ||
      command.password.get_current().empty()) {
    throw std::runtime_error(
        "--database needs --password-file, and excludes --pair, --node and --output -");
  }
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      return write_database_backup(options, command);
    } catch (const ChangedPairsError& error) {
      if (attempt_count == kMaxAttemptCount) throw;
      fmt::print(stderr, "holdfast: {}; starting again\n", error.what());
    }
  }
}

BackupSummary restore_files(const fs::path& directory, BackupReader& reader,
                            const std::function<void()>& on_progress) {
  SystemEventLoop loop;
  std::exception_ptr failure;
  Scheduler scheduler(loop, [&](const std::exception_ptr& exception) {
    failure = exception;
    loop.request_stop();
  });
  SystemDisk disk(loop, scheduler, directory);
  BackupSummary summary;
  const Task task = scheduler.start_task([&] {
    const auto data_id = SystemRandom().generate_value<DataId>();
    summary = restore_backup(reader, scheduler, disk, data_id, on_progress);
    loop.request_stop();
  });
  loop.run_until_stopped();
  if (failure) std::rethrow_exception(failure);
  return summary;
}

BackupSummary create_node_directory(
    const std::function<BackupSummary(const BackupConsumer&)>& read_input,
    const fs::path& node_directory) {
  fs::path directory = fs::weakly_canonical(fs::absolute(node_directory));
  if (!directory.has_filename()) directory = directory.parent_path();
  // A node of the pool may be an arbiter of other pairs, and keeps those votes.
  if (fs::exists(directory) &&
      (!fs::is_directory(directory) || std::distance(fs::directory_iterator(directory), {}) !=
                                           std::ssize(list_voter_files(directory)))) {
    throw std::runtime_error(fmt::format(
        "{} is not an empty directory; a restore never replaces data", directory.string()));
  }
  const FileDescriptor lock =
      fs::exists(directory) ? try_lock_directory(directory) : FileDescriptor();
  if (fs::exists(directory) && !lock.is_valid()) {
    throw std::runtime_error(
        fmt::format("a running node uses {}; stop it first", directory.string()));
  }
  const fs::path partial_directory = directory.string() + kPartialSuffix;
  if (fs::exists(partial_directory)) {
    throw std::runtime_error(fmt::format("{} exists; remove it, unless another restore is running",
                                         partial_directory.string()));
  }
  const auto remove_partial_directory = absl::MakeCleanup([&] {
    std::error_code ignored;
    fs::remove_all(partial_directory, ignored);
  });
  const BackupSummary summary = read_input(std::bind_front(restore_files, partial_directory));
  // The votes are in the node's directory at every moment.
  const std::vector<fs::path> voter_paths = list_voter_files(directory);
  for (const fs::path& path : voter_paths)
    fs::create_hard_link(path, partial_directory / path.filename());
  sync_path(partial_directory);
  if (voter_paths.empty()) {
    fs::rename(partial_directory, directory);
  } else if (renameat2(AT_FDCWD, partial_directory.c_str(), AT_FDCWD, directory.c_str(),
                       RENAME_EXCHANGE) != 0) {
    throw_system_error("cannot replace " + directory.string());
  }
  sync_path(directory.parent_path());
  fmt::print(stderr, "restored {}\n", describe_backup(summary));
  return summary;
}

}  // namespace

BackupHeader read_backup_header(const fs::path& path) {
  return open_backup_file(
      path, [](BackupReader& reader) { return std::get<BackupHeader>(reader.read_record()); });
}

BackupSummary restore_node_directory(const fs::path& input_path, const fs::path& node_directory) {
  return create_node_directory(std::bind_front(read_backup_file, input_path, "restoring"),
                               node_directory);
}

void restore_node_directory(std::istream& input, const fs::path& node_directory) {
  BackupReader reader(input);
  create_node_directory(std::bind_front(read_backup, std::ref(reader), "restoring", 0),
                        node_directory);
}

void add_backup_commands(CLI::App& parent) {
  const auto backup = std::make_shared<BackupCommand>();
  std::vector<OptionDefinition> login_options =
      define_login_options(backup->user, backup->password);
  for (OptionDefinition& option : login_options) option.is_required = false;
  add_admin_command(
      parent, "backup", "Write a consistent backup of a running pair to a file",
      {mark_required(define_path(
           "output", "The backup file, which is replaced atomically, or - for standard output",
           backup->output_path)),
       define_pair_option(backup->pair_name),
       define_name("node",
                   "The node to read from (default: a spare, else the standby, else the primary)",
                   backup->node_name),
       define_name("database", "Back up every pair of this database to the new directory --output",
                   backup->database_name),
       login_options.at(0), login_options.at(1)},
      [backup](const AdminOptions& options) {
        backup->database_name.empty() ? run_backup(options, *backup)
                                      : run_database_backup(options, *backup);
      });

  const auto input_path = std::make_shared<fs::path>();
  const OptionDefinition input_option =
      mark_required(define_path("input", "The backup file, or - for standard input", *input_path));
  add_command(parent, "verify-backup", "Verify the checksums of a backup file", {input_option},
              [input_path] {
                const BackupSummary summary =
                    read_backup_file(*input_path, "verifying", verify_backup);
                fmt::print("{} holds {}\n", input_path->string(), describe_backup(summary));
              });

  const auto node_directory = std::make_shared<fs::path>();
  add_command(
      parent, "restore", "Create the data directory of a new pair's first node from a backup",
      {input_option, mark_required(define_path("node_dir", "The node's data_dir; absent or empty",
                                               *node_directory))},
      [input_path, node_directory] { restore_node_directory(*input_path, *node_directory); });
}

}  // namespace holdfast::cli

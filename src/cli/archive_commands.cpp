#include "cli/archive_commands.h"

#include <fmt/format.h>

#include <chrono>
#include <limits>
#include <nlohmann/json.hpp>
#include <thread>

#include "archive/backup_builder.h"
#include "archive/base_check.h"
#include "cli/admin_command.h"
#include "cli/archive_drain.h"
#include "cli/backup_commands.h"
#include "cli/option_builders.h"
#include "cli/pair_access.h"
#include "cli/progress_printer.h"
#include "common/sql_error.h"
#include "io/directory.h"
#include "sql/types/datetime.h"
#include "sql/types/pg_lsn.h"
#include "txn/restore_point_label.h"

namespace holdfast::cli {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::uint64_t kMaxRetentionDayCount = 36500;
constexpr std::chrono::seconds kProgressTimeout = 20s;

// The interval of heartbeats, and the time to archive one.
constexpr std::chrono::seconds kMaxExpectedLag = 5s;

struct ArchiveCommand {
  std::string pair_name;
  ArchiveLocation location;
  Duration retention = std::chrono::days(14);
  std::string source;
  archive::RestoreTarget target;
  fs::path node_directory;
  bool is_forced = false;
};

std::string make_absolute_path(const std::string& path) { return fs::absolute(path); }

WallTime get_wall_time() { return std::chrono::floor<Duration>(std::chrono::system_clock::now()); }

WallTime get_end_time(const archive::Timeline& timeline) {
  return timeline.find_last_header().value_or(archive::LogHeader{}).last_commit.time;
}

Duration parse_retention(const std::string& text) {
  if (!text.ends_with('d')) return parse_duration(text);
  return std::chrono::days(
      parse_integer(text.substr(0, text.size() - 1), 1, kMaxRetentionDayCount));
}

WallTime parse_target_time(const std::string& text) try {
  const std::int64_t timestamp = sql::parse_datetime(
      sql::TypeId::kTimestampTz, text, sql::FormatSettings().copy_with_time(get_wall_time()));
  const std::int64_t unix_epoch = sql::convert_wall_time_to_timestamp(WallTime{});
  // The epoch is negative, so this saturates 'infinity'.
  return WallTime(Duration(
      std::min(timestamp, std::numeric_limits<std::int64_t>::max() + unix_epoch) - unix_epoch));
} catch (SqlException& exception) {
  throw std::invalid_argument(exception.get_error().message);
}

std::uint64_t parse_positive_integer(const std::string& text) {
  return parse_integer(text, 1, std::numeric_limits<std::uint64_t>::max());
}

// `text` is a decimal number or a pg_lsn. Sets `target.other_meaning`.
Lsn parse_target_lsn(const std::string& text, archive::RestoreTarget& target) try {
  target.other_meaning.reset();
  const std::size_t slash_index = text.find('/');
  if (slash_index == std::string::npos) return Lsn{parse_positive_integer(text)};
  const LogPosition position = sql::parse_lsn(text);
  const Lsn lsn = get_last_complete_frame(position);
  if (text.find_first_not_of("0123456789/") == std::string::npos) {
    const std::string frame_text = text.substr(slash_index + 1);
    // pg_current_wal_lsn() and pg_create_restore_point() return the end of a frame.
    if (position != get_frame_end_position(lsn) || text != sql::format_lsn(position)) {
      throw std::invalid_argument(fmt::format(
          "{} is ambiguous; pass {} if it is a position that holdfast has printed, or {} if it is "
          "a pg_lsn",
          text, std::stoull(frame_text), to_integer(lsn)));
    }
    if (text.front() != '0' && frame_text != "0") {
      target.other_meaning = {Epoch{parse_positive_integer(text.substr(0, slash_index))},
                              Lsn{parse_positive_integer(frame_text)}};
    }
  }
  if (position < get_commit_position(get_successor(lsn), 0)) return lsn;
  throw std::invalid_argument(
      fmt::format("{} lies among the commits of one frame, which a restore cannot divide; pass {} "
                  "to omit them, or {} to include them",
                  text, to_integer(lsn), to_integer(get_successor(lsn))));
} catch (SqlException& exception) {
  throw std::invalid_argument(exception.get_error().message);
}

std::string describe_commit(const CommitPoint& commit) {
  return fmt::format("{} (LSN {})", archive::format_commit_time(commit.time),
                     to_integer(commit.lsn));
}

// A target that has only just passed may be on its way to the archive.
void wait_for_recent_target(const archive::Timeline& timeline,
                            const archive::RestoreTarget& target) {
  const WallTime max_target_time = std::min(target.time.value_or(WallTime::max()), get_wall_time());
  const auto is_pending = [&] {
    const WallTime end_time = get_end_time(timeline);
    return end_time < max_target_time && end_time > get_wall_time() - kMaxExpectedLag;
  };
  while (target.has_limit() && is_pending()) std::this_thread::sleep_for(100ms);
}

// Returns the first commit of the newest base, if that restores a commit after `min_lsn`. `check`
// keeps what earlier calls have read.
std::optional<CommitPoint> find_first_intact_commit(const archive::Timeline& timeline, Lsn min_lsn,
                                                    std::optional<archive::BaseCheck>& check) {
  const std::vector<Lsn> base_lsns = timeline.list_bases();
  const std::optional<archive::LogHeader> head = timeline.find_last_header();
  if (base_lsns.empty() || !head || base_lsns.back() < head->chain_start_lsn ||
      head->last_commit.lsn <= std::max(base_lsns.back(), min_lsn))
    return std::nullopt;
  if (!check || check->get_base_lsn() != base_lsns.back()) check.emplace(base_lsns.back());
  while (!check->check_objects(timeline, head->end_position.lsn)) continue;
  return archive::read_first_commit(timeline, base_lsns.back());
}

void enable_archive(const AdminOptions& options, const ArchiveCommand& command) {
  FleetClient fleet = create_fleet_client(options);
  PairAccess pair(options, fleet, select_pair(fleet.fetch_directory(), command.pair_name));
  enable_pair_archive(fleet, pair, {command.location, command.retention});
}

void disable_archive(const AdminOptions& options, const ArchiveCommand& command) {
  FleetClient fleet = create_fleet_client(options);
  PairAccess pair(options, fleet, select_pair(fleet.fetch_directory(), command.pair_name));
  drain_archive(fleet, pair, pair.fetch_record(),
                command.is_forced ? DrainFailure::kWarn : DrainFailure::kThrow);
  if (const auto error = pair.change_record(ArchiveChange{})) throw std::runtime_error(*error);
  fmt::print("pair {} is not archived; its existing objects stay\n", pair.get_name());
}

std::vector<archive::ArchivedPair> list_selected_pairs(const ArchiveCommand& command) {
  auto pairs = archive::list_archived_pairs(archive::Archive(command.location));
  if (command.source.empty() && !pairs.empty()) return pairs;
  return {archive::select_archived_pair(pairs, command.source)};
}

// Returns whether there are any.
bool print_intervals(const archive::ArchivedPair& pair) {
  std::string lines;
  for (const archive::Timeline& timeline : pair.timelines) {
    const std::string suffix =
        pair.timelines.size() > 1
            ? fmt::format(" on timeline {}", to_integer(timeline.get_id().forced_epoch))
            : "";
    for (const auto& [first_commit, last_commit] : archive::list_restorable_intervals(timeline)) {
      lines += fmt::format("  from {} to {}{}\n", describe_commit(first_commit),
                           describe_commit(last_commit), suffix);
    }
  }
  fmt::print("pair {} (id {}) is {}\n{}", pair.name, pair.format_id(),
             lines.empty() ? "not restorable, for lack of a base backup" : "restorable", lines);
  for (const archive::Timeline& timeline : pair.timelines) {
    for (const auto& [label, lsn] : timeline.list_named_points()) {
      const auto [name, time] = RestorePointLabel::decode_label(label);
      fmt::print(
          "  restore point {:?} at {}\n", name,
          time ? archive::format_commit_time(*time) : fmt::format("LSN {}", to_integer(lsn)));
    }
  }
  return !lines.empty();
}

// The period ends with the archive, so a pair that no longer exists keeps its last days. It
// ends no later than now, so that a wrong commit time alone removes nothing.
void expire_archive(const ArchiveCommand& command) {
  for (archive::ArchivedPair& pair : list_selected_pairs(command)) {
    const archive::Timeline& timeline = pair.timelines.back();
    timeline.expire_objects(std::min(get_end_time(timeline), get_wall_time()) - command.retention);
    print_intervals(pair);
  }
}

void verify_archive(const ArchiveCommand& command) {
  for (const archive::ArchivedPair& pair : list_selected_pairs(command)) {
    ProgressPrinter progress("verifying pair " + pair.name);
    for (const archive::Timeline& timeline : pair.timelines) {
      archive::verify_timeline(timeline,
                               [&](std::uint64_t size) { progress.report_progress(size, 0); });
    }
    if (!print_intervals(pair)) {
      throw std::runtime_error(
          fmt::format("{} has no base backup", pair.timelines.back().describe_location()));
    }
  }
}

// A replica has no primary, and starts no chain of an archive.
ReplicaStatus wait_for_archived_primary(PairAccess& pair) try {
  return pair.wait_for_primary();
} catch (const std::runtime_error&) {
  for (const AdminReply& reply : pair.send_to_nodes(pair.get_data_nodes(), StatusRequest{})) {
    const auto* status = std::get_if<ReplicaStatus>(&reply);
    if (status == nullptr || !status->record || !status->record->is_replica()) continue;
    throw std::runtime_error(fmt::format(
        "pair {} is a replica; enable its archive once it has become the source", pair.get_name()));
  }
  throw;
}

}  // namespace

std::string parse_archive_url(const std::string& text) {
  if (text.empty()) throw std::invalid_argument("the URL is empty");
  return text;
}

OptionDefinition define_key_file(ArchiveLocation& location) {
  return define_path("key_file", "File of mode 0600 with the archive's encryption key",
                     location.key_path, make_absolute_path);
}

OptionDefinition define_s3_config_file(ArchiveLocation& location) {
  return define_path("s3_config_file", "File of mode 0600 with the S3 endpoint and credentials",
                     location.s3_config_path, make_absolute_path);
}

OptionDefinition define_target_time(archive::RestoreTarget& target) {
  return define_scalar("target_time", "TIME",
                       "Restore the commits up to this timestamptz (default: all)", target.time,
                       parse_target_time);
}

OptionDefinition define_target_lsn(archive::RestoreTarget& target) {
  return define_scalar(
      "target_lsn", "LSN", "Restore the commits up to this LSN", target.lsn,
      [&target](const std::string& text) { return parse_target_lsn(text, target); });
}

OptionDefinition define_target_name(archive::RestoreTarget& target) {
  return define_scalar("target_name", "NAME", "Restore the commits up to this restore point",
                       target.name, [](const std::string& text) { return text; });
}

OptionDefinition define_timeline(archive::RestoreTarget& target) {
  return define_scalar(
      "timeline", "NUMBER", "Restore this timeline, if several have the target", target.timeline,
      [](const std::string& text) {
        return Epoch{parse_integer(text, 0, std::numeric_limits<std::uint64_t>::max())};
      });
}

void enable_pair_archive(FleetClient& fleet, PairAccess& pair, const ArchiveSettings& settings) {
  const ArchiveLocation& location = settings.location;
  const ReplicaStatus primary = wait_for_archived_primary(pair);
  if (const auto directory = archive::find_archive_directory(location.url);
      directory && !fs::exists(*directory)) {
    create_private_directory(*directory);
  }
  const auto timeline = archive::Timeline::open_for_pair(
      archive::Archive(location), {primary.record->data_id, primary.record->forced_epoch},
      pair.get_id());
  archive::check_conditional_writes(location);
  std::ignore = archive::list_archived_pairs(timeline.get_archive());  // Fails for another key.
  // A new URL is also the way out of a lost archive, which must not prevent it.
  if (primary.record->archive && primary.record->archive->location.url != location.url)
    drain_archive(fleet, pair, *primary.record, DrainFailure::kWarn);
  if (const auto error = pair.change_record(ArchiveChange{settings}))
    throw std::runtime_error(*error);

  ProgressPrinter progress("writing the base backup");
  std::uint64_t written_size = 0;
  std::optional<archive::BaseCheck> check;
  for (auto progress_time = std::chrono::steady_clock::now();; std::this_thread::sleep_for(100ms)) {
    std::string damage;
    try {
      if (const auto commit = find_first_intact_commit(timeline, primary.published_lsn, check))
        return fmt::print("pair {} is restorable from {}\n", pair.get_name(),
                          describe_commit(*commit));
    } catch (const archive::DamagedObjectError& error) {
      damage = std::string("; ") + error.what();  // The nodes then write a new base.
    }
    if (const std::uint64_t size = timeline.measure_newest_parts(); size != written_size) {
      progress.report_progress(written_size = size, 0);
      progress_time = std::chrono::steady_clock::now();
    } else if (std::chrono::steady_clock::now() - progress_time > kProgressTimeout) {
      throw std::runtime_error(fmt::format(
          "archiving is enabled, but {} has made no progress for {} s; this machine and every node "
          "must reach it, and the pair must be in sync{}{}",
          location.url, kProgressTimeout.count(), damage, fetch_archiver_errors(fleet, pair)));
    }
  }
}

void restore_from_archive(const archive::ArchivedPair& pair, const archive::RestoreTarget& target,
                          std::span<const archive::ArchivedPair> peers,
                          const fs::path& node_directory) {
  wait_for_recent_target(pair.timelines.back(), target);
  archive::check_target_meaning(pair, target);
  restore_node_directory(*archive::open_planned_backup(archive::plan_restore(pair, target, peers)),
                         node_directory);
}

void add_archive_commands(CLI::App& parent) {
  const auto command = std::make_shared<ArchiveCommand>();
  const OptionDefinition url_option = mark_required(
      define_scalar("url", "URL", "The archive, as file:///PATH or s3://BUCKET/PREFIX",
                    command->location.url, parse_archive_url));
  const OptionDefinition key_option = define_key_file(command->location);
  const OptionDefinition s3_option = define_s3_config_file(command->location);
  const OptionDefinition source_option =
      define_name("source", "The name or the id of an archived pair", command->source);

  CLI::App& group =
      *parent.add_subcommand("archive", "Archive commits, and restore to a point in time");
  group.require_subcommand(1);
  add_admin_command(
      group, "enable", "Archive a pair's commits, and wait until it is restorable",
      {define_pair_option(command->pair_name), url_option, key_option, s3_option,
       define_scalar("retention", "DURATION", "How far back a restore can go (default: 14d)",
                     command->retention, parse_retention)},
      [command](const AdminOptions& options) { enable_archive(options, *command); });
  add_admin_command(group, "disable", "Stop archiving a pair",
                    {define_pair_option(command->pair_name)},
                    [command](const AdminOptions& options) { disable_archive(options, *command); })
      .add_flag("--force", command->is_forced,
                "Give up the commits that the archive does not accept");
  add_command(group, "status", "Show the times to which an archive can restore",
              {url_option, key_option, s3_option, source_option},
              [command] { std::ranges::for_each(list_selected_pairs(*command), print_intervals); });
  add_command(group, "verify", "Read and check every object of an archive",
              {url_option, key_option, s3_option, source_option},
              [command] { verify_archive(*command); });
  add_command(
      group, "expire", "Remove the objects that only restores to older times need",
      {url_option, key_option, s3_option, source_option,
       mark_required(define_scalar("retention", "DURATION",
                                   "The period to keep, up to each pair's last archived commit",
                                   command->retention, parse_retention))},
      [command] { expire_archive(*command); });
  add_command(group, "restore", "Create the data directory of a new pair's first node",
              {url_option, key_option, s3_option, source_option,
               define_target_time(command->target), define_target_lsn(command->target),
               define_target_name(command->target), define_timeline(command->target),
               mark_required(define_path("node_dir", "The node's data_dir; absent or empty",
                                         command->node_directory))},
              [command] {
                const auto pairs =
                    archive::list_archived_pairs(archive::Archive(command->location));
                restore_from_archive(archive::select_archived_pair(pairs, command->source),
                                     command->target, pairs, command->node_directory);
              });
}

}  // namespace holdfast::cli

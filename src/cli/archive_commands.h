#pragma once

#include <CLI/App.hpp>
#include <filesystem>
#include <string>

#include "archive/restore_plan.h"
#include "cli/option_set.h"
#include "cli/pair_access.h"

namespace holdfast::cli {

// Adds `archive` and its subcommands.
void add_archive_commands(CLI::App& parent);

// Refuses an empty `text`, which would stand for no archive.
std::string parse_archive_url(const std::string& text);
OptionDefinition define_key_file(ArchiveLocation& location);
OptionDefinition define_s3_config_file(ArchiveLocation& location);
OptionDefinition define_target_time(archive::RestoreTarget& target);
OptionDefinition define_target_lsn(archive::RestoreTarget& target);
OptionDefinition define_target_name(archive::RestoreTarget& target);
OptionDefinition define_timeline(archive::RestoreTarget& target);

// Archives the pair, and returns once it is restorable. Throws std::runtime_error.
void enable_pair_archive(FleetClient& fleet, PairAccess& pair, const ArchiveSettings& settings);

// Like restore_node_directory(), for the state of `pair` at `target`. See plan_restore().
void restore_from_archive(const archive::ArchivedPair& pair, const archive::RestoreTarget& target,
                          std::span<const archive::ArchivedPair> peers,
                          const std::filesystem::path& node_directory);

}  // namespace holdfast::cli

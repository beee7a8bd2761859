#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "archive/restore_plan.h"

namespace holdfast::cli {

// Returns the backup of each of `pair_names`, given the values of `cluster start --restore`. Their
// order is irrelevant, because a shell sorts pair10 before pair2.
//
// PAIR=PATH names the pair. Otherwise the backup's header does, and a single backup that matches no
// pair goes to the one that remains. Throws std::runtime_error if that is ambiguous.
std::map<std::string, std::filesystem::path> assign_backups(
    const std::vector<std::string>& arguments, const std::vector<std::string>& pair_names);

// The same for `--source [PAIR=]SOURCE`, whose default is every pair in `archived_pairs`.
std::map<std::string, archive::ArchivedPair> assign_archived_pairs(
    const std::vector<archive::ArchivedPair>& archived_pairs, std::vector<std::string> arguments,
    const std::vector<std::string>& pair_names);

}  // namespace holdfast::cli

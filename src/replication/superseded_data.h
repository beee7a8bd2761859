#pragma once

// Keeps the files of a history that a forced promotion has replaced, because they may hold the only
// copy of acknowledged commits. They get the prefix "superseded-EPOCH.", and no node reads or
// removes them. The functions with a disk suspend, and no store or log may be open.

#include <optional>
#include <string>
#include <string_view>

#include "common/disk.h"
#include "common/ids.h"

namespace holdfast {

// Renames the data file and the WAL, and returns the prefix. Returns nothing, and changes nothing,
// if files have already been kept for `forced_epoch`.
std::optional<std::string> set_aside_data(Disk& disk, Epoch forced_epoch);

bool is_superseded_file(std::string_view file_name);

// Completes a set_aside_data() that a crash interrupted.
void finish_setting_aside(Disk& disk);

}  // namespace holdfast

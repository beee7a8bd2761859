#pragma once

#include <filesystem>

#include "coordination/member.h"
#include "fleet/directory.h"

namespace holdfast {

// Identifies the hardware, `data_directory` and the peer address of `node`, which this process
// runs. Throws std::system_error if the directory cannot be examined.
ExclusiveResources identify_resources(const NodeRegistration& node,
                                      const std::filesystem::path& data_directory,
                                      const std::filesystem::path& hardware_id_file);

}  // namespace holdfast

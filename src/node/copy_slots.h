#pragma once

#include <memory>
#include <string>

namespace holdfast {

// Returns one of the two slots for data copies that the nodes with this `machine` and
// `cluster_secret` share, or null if both are taken. Destruction or the end of the process frees
// it.
std::shared_ptr<void> try_acquire_copy_slot(const std::string& machine,
                                            const std::string& cluster_secret);

}  // namespace holdfast

#pragma once

#include <cstdint>

namespace holdfast::sql {

// Selects how dates, times and intervals are read. Only the upgrade of stored definitions
// (catalog/definition_upgrade.h) uses the rules of a release.
enum class InputRules : std::uint8_t {
  kFirstRelease,   // Commit 4c65a43.
  kSecondRelease,  // Commit c5539ba.
  kThirdRelease,   // Commit 13ff551.
  kCurrent,
};

}  // namespace holdfast::sql

#pragma once

// Each node with data stores the name that its pair had last. A directory from a snapshot lacks the
// later renames and deletions, and would serve other data under a name. The nodes' claims show
// that, and the nodes repeat the changes that they can. No function here does I/O.

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

#include "fleet/directory.h"

namespace holdfast {

struct NameClaim {
  std::string pair_name;
  std::chrono::microseconds name_time{};  // See DirectoryPair.
  std::uint64_t release_count = 0;        // Of the name; see FleetDirectory.
  bool is_deleted = false;                // The pair was deleted under this name.

  friend bool operator==(const NameClaim&, const NameClaim&) = default;
};

std::string format_name_claim(const NameClaim& claim);
// Returns nothing if `text` is damaged.
std::optional<NameClaim> parse_name_claim(std::string_view text);

std::chrono::microseconds get_unix_time();

// Sets the name_time of a pair that has just got its name to `time`, or after that of every pair.
void set_name_time(FleetDirectory& directory, const std::string& pair_name,
                   std::chrono::microseconds time);

// Returns whether the pair `pair_name` exists without a name_time. Earlier releases drop that field
// whenever they write the directory, so no claim counts as later than such a pair's name.
bool lacks_name_time(const FleetDirectory& directory, const std::string& pair_name);

// Returns whether the pair `pair_name` has the claimed name, but got it again after its name_time.
bool has_outdated_name_time(const FleetDirectory& directory, const std::string& pair_name,
                            const NameClaim& claim);
// Writes the claim's time and count, after which no earlier claim can rename the claimed pair.
void restore_name_time(FleetDirectory& directory, const NameClaim& claim);

// Returns the claim that `node`, whose data is that of its present or former pair, should store.
std::optional<NameClaim> update_name_claim(const FleetDirectory& directory,
                                           const DirectoryNode& node,
                                           const std::optional<NameClaim>& claim);

// Returns whether the directory's pair with the claimed name had lost that name before `claim`.
bool has_outdated_holder(const FleetDirectory& directory, const NameClaim& claim);
// Returns whether the directory lacks a deletion or rename of the claimed name that `claim` counts.
bool lacks_release(const FleetDirectory& directory, const NameClaim& claim);
// Returns whether the pair `pair_name`, if it has the claim's data, was later renamed and deleted.
bool is_deleted_under_later_name(const FleetDirectory& directory, const std::string& pair_name,
                                 const NameClaim& claim);
// Returns an unused name for a pair that may have been deleted or renamed.
std::string make_outdated_name(const FleetDirectory& directory, const std::string& pair_name);

// Returns whether the pair `pair_name` got the claimed name later, and that name is free.
bool can_restore_name(const FleetDirectory& directory, const std::string& pair_name,
                      const NameClaim& claim);
// Precondition: can_restore_name().
void restore_name(FleetDirectory& directory, const std::string& pair_name, const NameClaim& claim);

}  // namespace holdfast

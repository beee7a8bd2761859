#pragma once

// Fills DistributionContext::read_setting_names. A read of a value that the recorded code has
// assigned itself does not count. Such a setting has an entry that starts with kAssignmentPrefix.

#include <absl/strings/ascii.h>

#include <set>
#include <string>
#include <string_view>

#include "sql/distribution/distribution_context.h"

namespace holdfast::sql {

inline constexpr char kAssignmentPrefix = '=';

// Returns null unless reads are being recorded.
inline std::set<std::string>* find_read_setting_names(const ExecutionContext& context) {
  return context.distribution != nullptr ? context.distribution->read_setting_names : nullptr;
}

inline std::string make_assignment_entry(std::string_view name) {
  return kAssignmentPrefix + absl::AsciiStrToLower(std::string(name));
}

inline void record_setting_read(std::string_view name, const ExecutionContext& context) {
  std::set<std::string>* names = find_read_setting_names(context);
  if (names != nullptr && !names->contains(make_assignment_entry(name)))
    names->insert(absl::AsciiStrToLower(std::string(name)));
}

// Returns whether it has added an entry.
inline bool record_setting_assignment(std::string_view name, const ExecutionContext& context) {
  std::set<std::string>* names = find_read_setting_names(context);
  return names != nullptr && names->insert(make_assignment_entry(name)).second;
}

inline void forget_setting_assignment(std::string_view name, const ExecutionContext& context) {
  if (std::set<std::string>* names = find_read_setting_names(context))
    names->erase(make_assignment_entry(name));
}

// For a rollback, which may have undone any of them.
inline void forget_setting_assignments(const ExecutionContext& context) {
  if (std::set<std::string>* names = find_read_setting_names(context))
    std::erase_if(*names,
                  [](const std::string& name) { return name.starts_with(kAssignmentPrefix); });
}

}  // namespace holdfast::sql

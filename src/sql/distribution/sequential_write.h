#pragma once

// The pairs run an UPDATE or DELETE without a shard key one after another if its routines may
// change a custom setting, so that each sees the changes of the earlier ones.
//
// AFTER triggers follow the last row of the whole statement. So a pair writes its rows with the
// custom settings that the previous pair had before its AFTER triggers, the *row phase settings*,
// and fires its own with those of that pair's end. Each pair marks the end of its row phase with an
// empty SettingOverrides among its operations. See also request/sequential_calls.h.

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "sql/cache/plan_cache.h"

namespace holdfast::sql {

// For the origin. Makes the write `plan` sequential if it needs that.
void choose_write_order(const PreparedPlan& plan, ExecutionContext& context);

// For a participant. The work of a sequential write starts with an empty SettingOverrides.
[[nodiscard]] bool is_sequential_write(std::span<const RemoteOperation> operations);

// Applies each SettingOverrides in place of the previous one.
class OverrideApplier {
 public:
  explicit OverrideApplier(SessionServices& session) : session_(session) {}

  void apply_overrides(const SettingOverrides& overrides);
  // Marks the end of the row phase, and removes the overrides of custom settings. It may point
  // DistributionContext::read_setting_names at a member, until the caller resets that.
  void finish_row_phase(ExecutionContext& context);
  // Throws 0A000 if the AFTER triggers have read a setting that both the row phase and an earlier
  // pair's AFTER triggers have changed.
  void check_after_trigger_reads() const;

 private:
  struct Replacement {
    std::string value;
    std::optional<std::string> previous_value;
    std::optional<std::string> previous_local_value;
  };

  SessionServices& session_;
  std::map<std::string, Replacement> replacements_;
  std::set<std::string> conflicting_names_;  // Those that both have changed.
  std::set<std::string> read_names_;         // Since the end of the row phase.
};

}  // namespace holdfast::sql

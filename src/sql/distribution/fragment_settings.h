#pragma once

// The fragments of a split query run first, with the settings of the statement's start. They must
// not read one that the rest of the statement changes.

#include <cstdint>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "sql/binder/bound_query.h"
#include "sql/distribution/remote_operation.h"

namespace holdfast::sql {

class CatalogReadSet;
struct StatementPlan;

using SettingNames = std::set<std::string>;

class SettingChanges {
 public:
  // `read_set` is that of the binding of `statement`.
  SettingChanges(BoundStatement& statement, const CatalogReadSet& read_set);

  // Both ignore the subqueries of `query`. Returns whether it must stay out of the fragments.
  [[nodiscard]] bool may_affect_query(BoundQuery& query) const;
  // Adds the settings that its built-in functions read, if a routine of the statement may change
  // them. That is too rare to keep every condition on a timestamp out of the fragments.
  void collect_watched_settings(BoundQuery& query, SettingNames& names) const;

 private:
  struct StableRoutine {
    std::int64_t callee = 0;  // See encode_callee().
    std::string body;         // In lower case.
    SettingNames set_names;   // The literals that it passes to set_config.
  };

  void visit_calls(const Expression& expression);

  bool may_change_setting_ = false;
  bool sets_builtin_setting_ = false;  // By a call of set_config in the statement itself.
  SettingNames routine_set_names_;     // The literals that any of its routines passes to that.
  // A stable routine rarely changes a setting. It keeps a query out of the fragments only if its
  // body has set_config and a name that the query or one of its routines reads. Other names that
  // the query passes to current_setting are watched.
  std::vector<StableRoutine> stable_routines_;
};

// Ignores the subqueries of `query`.
[[nodiscard]] bool may_read_settings(BoundQuery& query);

// Returns the settings that its built-in functions other than current_setting may read.
[[nodiscard]] SettingNames list_implicit_settings(BoundQuery& query);

// Returns the present values of `names`. That of an unknown setting is empty.
SettingOverrides read_setting_values(const SettingNames& names, const ExecutionContext& context);
// Returns the present values of the settings that the fragments have read: `names` on this pair,
// and the SettingOverrides among `returned_operations` on the others. Omits those that a fragment
// has changed on only some pairs.
SettingOverrides find_common_settings(SettingNames names,
                                      std::span<const RemoteOperation> returned_operations,
                                      const ExecutionContext& context);
// Throws 0A000 unless `settings` has the present values.
void check_fragment_settings(const SettingOverrides& settings, const ExecutionContext& context);

// Makes `merge_plan` fail with 0A000 if it changes one of those settings.
void watch_fragment_settings(const SettingNames& names, const StatementPlan& merge_plan,
                             ExecutionContext& context);

}  // namespace holdfast::sql

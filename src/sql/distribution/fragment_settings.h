#pragma once

// The fragments of a split query run first, with the settings of the statement's start. They must
// not read one that the rest of the statement changes.

#include <set>
#include <string>
#include <vector>

#include "sql/binder/bound_query.h"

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
  void visit_calls(const Expression& expression);

  bool may_change_setting_ = false;
  bool sets_builtin_setting_ = false;  // By a call of set_config in the statement itself.
  // A stable routine rarely changes a setting. It keeps a query out of the fragments only if its
  // body has set_config and a name that the query passes to current_setting. Other such names are
  // watched.
  bool has_stable_routine_ = false;
  std::vector<std::string> stable_setter_bodies_;  // In lower case.
};

// Ignores the subqueries of `query`.
[[nodiscard]] bool may_read_settings(BoundQuery& query);

// Makes `merge_plan` fail with 0A000 if it changes one of those settings.
void watch_fragment_settings(const SettingNames& names, const StatementPlan& merge_plan,
                             ExecutionContext& context);

}  // namespace holdfast::sql

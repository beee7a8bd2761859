#pragma once

// How each release read a date, a time or an interval.

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "sql/resolver/binding_context.h"
#include "sql/types/input_rules.h"

namespace holdfast::sql {

// Returns whether the input of `type` depends on InputRules.
bool has_input_rules(TypeId type);

struct LiteralMeaning {
  // An input that has this meaning under the current rules. Otherwise, if the meaning depends on
  // the clock in a way that no such input expresses, the values at two fixed times.
  std::string text;
  bool is_expressible = true;

  bool operator==(const LiteralMeaning&) const = default;
};

// Returns nothing if `rules` reject `text`.
std::optional<LiteralMeaning> read_literal(std::string_view text, ResolvedType type,
                                           InputRules rules);

// Returns whether a release accepted `text` with a meaning that it does not have now.
bool has_changed_meaning(std::string_view text, ResolvedType type,
                         std::span<const InputRules> releases);

// Returns whether the value of `text` depends on this machine's time zone files.
bool names_installed_zone(std::string_view text, TypeId type);
// For such a `text`, returns whether the files under which it was stored may have given it another
// value. Updates of the files change the future, whereas the past is taken as settled.
bool may_have_other_zone_rules(std::string_view text, TypeId type);

}  // namespace holdfast::sql

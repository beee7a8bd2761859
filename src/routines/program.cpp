#include "routines/program.h"

namespace holdfast::routines {

std::optional<Program::NameMatch> Program::find_variable(NameIndex scope,
                                                         std::span<const std::string> parts) const {
  // Both are variables of the block that is being searched.
  std::optional<VariableIndex> unqualified;
  std::optional<VariableIndex> qualified;
  for (NameIndex index = scope;; index = names[index].parent) {
    const NameEntry& entry = names[index];
    if (entry.variable) {
      if (!unqualified && entry.name == parts[0]) unqualified = entry.variable;
      if (!qualified && parts.size() > 1 && entry.name == parts[1]) qualified = entry.variable;
      continue;
    }
    if (qualified && entry.name == parts[0]) return NameMatch{*qualified, 2};
    if (unqualified) return NameMatch{*unqualified, 1};
    if (index == 0) return std::nullopt;
    qualified.reset();
  }
}

}  // namespace holdfast::routines

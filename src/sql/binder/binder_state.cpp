#include "sql/binder/binder_state.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace holdfast::sql {

void require_cte_privileges(BinderState& state, std::uint32_t cte_index) {
  if (state.open_cte != nullptr) return state.open_cte->referenced_cte_indexes.push_back(cte_index);
  for (std::vector<std::uint32_t> pending_indexes{cte_index}; !pending_indexes.empty();) {
    BoundCte& cte = *state.statement.ctes[pending_indexes.back()];
    pending_indexes.pop_back();
    for (const auto& [relation_id, privileges] : std::exchange(cte.required_privileges, {}))
      state.statement.required_privileges[relation_id] |= privileges;
    std::ranges::copy(std::exchange(cte.referenced_cte_indexes, {}),
                      std::back_inserter(pending_indexes));
  }
}

}  // namespace holdfast::sql

#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/memory_budget.h"
#include "common/scheduler.h"
#include "sql/parser/parser.h"

namespace holdfast::sql {

// What parsing needs from its node.
struct ParseResources {
  Scheduler& scheduler;
  MemoryBudget& memory_budget;
  std::size_t statement_memory_limit;
};

// The syntax trees of a script that is too large to parse, or to free, on the event loop.
class LargeScript {
 public:
  // Suspends. Throws like parse_statements(), and 53200 before parsing if the trees and their plans
  // would exceed a memory limit.
  LargeScript(std::string_view text, const ParseResources& resources);
  ~LargeScript();

  [[nodiscard]] const std::vector<ParsedStatement>& get_statements() const { return statements_; }

 private:
  EventLoop& loop_;
  MemoryCharge charge_;
  std::vector<ParsedStatement> statements_;
};

}  // namespace holdfast::sql

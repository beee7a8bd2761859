#include "sql/cache/large_script.h"

#include <fmt/core.h>

#include "common/background_job.h"
#include "common/sql_error.h"
#include "sql/parser/script_cost.h"

namespace holdfast::sql {
namespace {

// libpg_query's node, the converted node and the bound expression (journal/long-steps.md).
constexpr std::size_t kMemorySizePerToken = 400;
constexpr std::size_t kTextCopyCount = 4;

}  // namespace

LargeScript::LargeScript(std::string_view text, const ParseResources& resources)
    : loop_(resources.scheduler.get_loop()), charge_(resources.memory_budget) {
  const auto script = std::make_shared<const std::string>(text);
  const std::size_t token_count = compute_in_background(
      resources.scheduler, [script](const auto&) { return estimate_token_count(*script); });
  const std::size_t memory_size = token_count * kMemorySizePerToken + text.size() * kTextCopyCount;
  if (memory_size > resources.statement_memory_limit) {
    throw SqlException(
        {.sqlstate = sqlstate::kOutOfMemory,
         .message = "statement text exceeds the statement memory limit",
         .detail =
             fmt::format("Its {} bytes and {} tokens need about {} bytes; "
                         "statement_memory_limit is {}.",
                         text.size(), token_count, memory_size, resources.statement_memory_limit),
         .hint = "Send several smaller statements, or use COPY or an array parameter."});
  }
  charge_.set_size(memory_size);
  charge_.check_growth("statement text");
  statements_ = compute_in_background(resources.scheduler,
                                      [script](const auto&) { return parse_statements(*script); });
}

LargeScript::~LargeScript() { destroy_in_background(loop_, std::move(statements_)); }

}  // namespace holdfast::sql

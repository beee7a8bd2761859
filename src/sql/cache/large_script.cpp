#include "sql/cache/large_script.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

#include "common/background_job.h"
#include "common/sql_error.h"

namespace holdfast::sql {
namespace {

// libpg_query's node, the converted node and the bound expression (journal/long-steps.md).
constexpr std::size_t kMemorySizePerToken = 400;
constexpr std::size_t kTextCopyCount = 4;

bool is_word_character(char character) {
  const auto code = static_cast<unsigned char>(character);
  return absl::ascii_isalnum(code) || code >= 0x80 || code == '_' || code == '.' || code == '$';
}

// Returns the offset after the next `delimiter` from `offset` on, or the end.
std::size_t skip_past(std::string_view text, std::size_t offset, std::string_view delimiter) {
  const std::size_t start = text.find(delimiter, offset);
  return start == std::string_view::npos ? text.size() : start + delimiter.size();
}

// Block comments nest.
std::size_t get_block_comment_size(std::string_view text) {
  std::size_t size = 2;
  for (std::size_t depth = 1; depth > 0 && size < text.size();) {
    const std::string_view pair = text.substr(size, 2);
    if (pair == "/*") ++depth;
    if (pair == "*/") --depth;
    size += pair == "/*" || pair == "*/" ? 2 : 1;
  }
  return size;
}

// Returns the size of the token or comment at the start of `text`.
std::size_t get_token_size(std::string_view text) {
  if (text.starts_with("--")) return skip_past(text, 2, "\n");
  if (text.starts_with("/*")) return get_block_comment_size(text);
  if (text[0] == '\'' || text[0] == '"') return skip_past(text, 1, text.substr(0, 1));
  if (text.starts_with("E'") || text.starts_with("e'")) {
    std::size_t size = 2;
    while (size < text.size() && text[size] != '\'') {
      size += text[size] == '\\' ? 2 : 1;
      if (text.substr(std::min(size, text.size())).starts_with("''")) size += 2;
    }
    return std::min(size + 1, text.size());
  }
  const std::string_view word(text.begin(), std::ranges::find_if_not(text, is_word_character));
  if (const std::size_t tag_end = word.find('$', 1); text[0] == '$' && tag_end != word.npos) {
    return skip_past(text, tag_end + 1, word.substr(0, tag_end + 1));
  }
  return std::max<std::size_t>(word.size(), 1);
}

}  // namespace

std::size_t estimate_token_count(std::string_view script) {
  constexpr std::string_view kSeparators = " \t\n\r\f,;()";
  std::size_t token_count = 0;
  char previous_character = 0;
  while (!script.empty()) {
    // A doubled quote continues its literal.
    const bool is_continuation = script[0] == '\'' && previous_character == '\'';
    if (!is_continuation && kSeparators.find(script[0]) == std::string_view::npos) ++token_count;
    const std::size_t size = get_token_size(script);
    previous_character = script[size - 1];
    script.remove_prefix(size);
  }
  return token_count;
}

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

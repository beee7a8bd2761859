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
  return absl::ascii_isalnum(code) || code >= 0x80 || code == '_' || code == '$';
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

// `text` starts with the opening quote.
std::size_t get_escape_string_size(std::string_view text) {
  std::size_t size = 1;
  while (size < text.size() && text[size] != '\'') size += text[size] == '\\' ? 2 : 1;
  return std::min(size + 1, text.size());
}

// Returns the size of the token or comment at the start of `text`.
std::size_t get_token_size(std::string_view text) {
  if (text.starts_with("--")) return std::min(text.find_first_of("\n\r"), text.size());
  if (text.starts_with("/*")) return get_block_comment_size(text);
  if (text[0] == '\'' || text[0] == '"') return skip_past(text, 1, text.substr(0, 1));
  // A number includes its point; the parts of a qualified name are tokens of their own.
  if (absl::ascii_isdigit(text[0]))
    return std::min(text.find_first_not_of("0123456789."), text.size());
  const std::string_view word(text.begin(), std::ranges::find_if_not(text, is_word_character));
  if (const std::size_t tag_end = word.find('$', 1); text[0] == '$' && tag_end != word.npos) {
    return skip_past(text, tag_end + 1, word.substr(0, tag_end + 1));
  }
  return std::max<std::size_t>(word.size(), 1);
}

}  // namespace

std::size_t estimate_token_count(std::string_view script) {
  std::size_t token_count = 0;
  char previous_character = 0;  // The last one that is not white space.
  // A literal that follows an escape string continues it, also after white space and comments.
  bool is_after_escape_string = false;
  while (!script.empty()) {
    const char character = script[0];
    if (absl::ascii_isspace(character)) {
      script.remove_prefix(1);
      continue;
    }
    // A doubled quote continues its literal. An empty list is a node of the syntax tree.
    const bool is_continuation = character == '\'' && previous_character == '\'';
    const bool is_separator = std::string_view(",;().").find(character) != std::string_view::npos;
    if ((!is_continuation && !is_separator) || (character == ')' && previous_character == '('))
      ++token_count;
    const bool has_escape_prefix = script.starts_with("E'") || script.starts_with("e'");
    if (has_escape_prefix) script.remove_prefix(1);
    const bool is_escape_string =
        has_escape_prefix || (is_after_escape_string && character == '\'');
    if (!script.starts_with("--")) is_after_escape_string = is_escape_string;
    const std::size_t size =
        is_escape_string ? get_escape_string_size(script) : get_token_size(script);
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

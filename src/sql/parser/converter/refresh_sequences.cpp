#include "sql/parser/converter/refresh_sequences.h"

#include <fmt/core.h>

#include "sql/parser/tokens.h"

namespace holdfast::sql::converter {

std::string rewrite_refresh_sequences(std::string script) {
  const std::vector<Token> tokens = scan_tokens(script);
  for (std::size_t index = 0; index + 4 < tokens.size(); ++index) {
    if (tokens[index].keyword != "alter" || tokens[index + 1].keyword != "subscription" ||
        tokens[index + 3].keyword != "refresh" || tokens[index + 4].keyword != "sequences")
      continue;
    const std::size_t offset = tokens[index + 3].offset;
    const std::size_t size = tokens[index + 4].end_offset - offset;
    script.replace(
        offset, size,
        fmt::format("{:{}}", fmt::format("SKIP(\"{}\")", kRefreshSequencesOption), size));
  }
  return script;
}

}  // namespace holdfast::sql::converter

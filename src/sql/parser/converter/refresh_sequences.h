#pragma once

#include <string>
#include <string_view>

// libpg_query lacks ALTER SUBSCRIPTION ... REFRESH SEQUENCES. It is parsed as a SKIP with this
// option.
namespace holdfast::sql::converter {

inline constexpr std::string_view kRefreshSequencesOption = "SEQUENCES";

// Rewrites those statements of `script`. No offset changes.
std::string rewrite_refresh_sequences(std::string script);

}  // namespace holdfast::sql::converter

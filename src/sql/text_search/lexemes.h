#pragma once

// Converts natural text to documents and queries. Indexes hold the lexemes, so they must never
// change.

#include "sql/functions/function.h"
#include "sql/text_search/documents.h"

namespace holdfast::sql {

// The OIDs of type regconfig.
enum class SearchConfiguration : std::uint16_t { kSimple = 3748, kEnglish = 9100 };

// Throws 0A000 for the name of any other configuration.
SearchConfiguration parse_search_configuration(std::string_view name);

// Returns one lexeme for each position. That of a stop word is empty.
std::vector<std::string> list_lexemes(SearchConfiguration configuration, std::string_view text,
                                      const CallContext& context);

// Replaces each operand of `query` with its lexemes, which the operator `conjunction` joins.
SearchQuery normalize_query(SearchConfiguration configuration, const SearchQuery& query,
                            SearchQuery::Kind conjunction, const CallContext& context);
// Parses the syntax of websearch_to_tsquery(). The result is not normalized.
SearchQuery parse_web_query(std::string_view text);

}  // namespace holdfast::sql

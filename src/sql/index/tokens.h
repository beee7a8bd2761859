#pragma once

// The entries of an inverted index. A row has one for each distinct token of each key. The entry's
// key is the index of the key, the token and the row's key. It has no value.
//
// A token may be a hash, so a search finds a superset of the matching rows.

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/definitions.h"
#include "sql/index/search_operator.h"
#include "txn/key_range.h"

namespace holdfast::sql {

// Visits the part before `row_key` of each entry key of that row, in any order and with duplicates.
// `values` is parallel to `index.keys`. Throws 54000 if the entries are too many.
void visit_token_prefixes(const IndexDefinition& index, std::span<const Value> values,
                          std::string_view row_key,
                          absl::FunctionRef<void(std::string_view)> visit);
// Returns those entry keys, sorted and distinct. Calls `check_interrupts` for each.
std::vector<std::string> make_token_keys(const IndexDefinition& index,
                                         std::span<const Value> values, std::string_view row_key,
                                         absl::FunctionRef<void()> check_interrupts);
std::string_view get_token_row_key(std::string_view entry_key);

// Key ranges, one of which has an entry for each matching row.
using SearchTerm = std::vector<KeyRange>;

// Appends the terms of the condition that applies `search_operator` to the key `key_index` and to
// `value`, which is not NULL. There are none if a row without tokens can match.
void append_token_terms(std::vector<SearchTerm>& terms, const IndexDefinition& index,
                        std::size_t key_index, SearchOperator search_operator, const Value& value);

}  // namespace holdfast::sql

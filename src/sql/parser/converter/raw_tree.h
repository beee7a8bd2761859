#pragma once

// Access to libpg_query's raw parse tree. PostgreSQL's types are in the global namespace.

#include <string>
#include <string_view>
#include <vector>

#include "common/sql_error.h"
#include "sql/parser/tokens.h"

// Renames PostgreSQL's global type `text`, which every variable of that name would shadow.
#define text postgresql_text
extern "C" {
// clang-format off
#include <pg_query.h>
#include <pg_query/pg_query_internal.h>
#include <nodes/parsenodes.h>
#include <common/keywords.h>
// clang-format on
}

// These macros would break headers that are included later.
#undef Max
#undef Min
#undef text
#undef fprintf
#undef printf
#undef qsort
#undef snprintf
#undef sprintf
#undef strerror
#undef vfprintf
#undef vprintf
#undef vsnprintf
#undef vsprintf

namespace holdfast::sql::converter {

// libpg_query moves LIMIT_OPTION_DEFAULT to the front of this enum. It is the only declaration of
// the raw tree that differs from the server's headers.
inline constexpr int kLimitOptionWithTies = LIMIT_OPTION_WITH_TIES + 1;

inline NodeTag get_tag(const void* node) { return static_cast<const Node*>(node)->type; }

template <typename T>
const T& cast_node(const void* node) {
  return *static_cast<const T*>(node);
}

// Returns the elements of a list of nodes. An empty list is a null pointer.
template <typename T = Node>
std::vector<const T*> get_elements(const void* list) {
  std::vector<const T*> elements;
  if (list == nullptr) return elements;
  const auto& cells = cast_node<List>(list);
  elements.reserve(static_cast<std::size_t>(cells.length));
  for (int index = 0; index < cells.length; ++index) {
    elements.push_back(static_cast<const T*>(cells.elements[index].ptr_value));
  }
  return elements;
}

inline std::string copy_string(const char* text) { return text == nullptr ? "" : text; }

inline std::vector<std::string> get_strings(const void* list) {
  std::vector<std::string> strings;
  for (const String* element : get_elements<String>(list)) strings.emplace_back(element->sval);
  return strings;
}

inline void reject_feature_if(bool is_used, std::string_view feature) {
  if (is_used) throw_unsupported(feature);
}

// Returns the argument of an option as text, or "true" if it has none.
std::string get_option_text(const DefElem& option);
bool get_option_flag(const DefElem& option);

}  // namespace holdfast::sql::converter

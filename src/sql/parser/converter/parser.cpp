#include "sql/parser/parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <memory>

#include "common/check.h"
#include "common/fiber.h"
#include "sql/parser/converter/converter.h"
#include "sql/parser/converter/not_null_constraints.h"
#include "sql/parser/converter/refresh_sequences.h"
#include "sql/parser/script_cost.h"

namespace holdfast::sql {
namespace {

using converter::Converter;
using converter::WrappedScript;

// libpg_query reports positions in characters.
int convert_character_position(std::string_view text, int character_position) {
  if (character_position <= 0) return 0;
  std::size_t offset = 0;
  for (; offset < text.size(); ++offset) {
    const bool is_continuation_byte = (static_cast<unsigned char>(text[offset]) & 0xC0) == 0x80;
    if (!is_continuation_byte && --character_position == 0) break;
  }
  return static_cast<int>(offset) + 1;
}

// The text may be too malformed for the scanner, so this searches for the keywords as substrings.
bool may_follow_password(std::string_view script, int position) {
  const std::string text = absl::AsciiStrToLower(std::string(script.substr(0, position)));
  return absl::StrContains(text, "password") &&
         (absl::StrContains(text, "user") || absl::StrContains(text, "role"));
}

// libpg_query drops the SQLSTATE, so it is derived from the message.
[[noreturn]] void throw_parse_error(const PgQueryError& raw_error, std::string_view script) {
  SqlError error{.sqlstate = sqlstate::kSyntaxError,
                 .message = raw_error.message,
                 .position = convert_character_position(script, raw_error.cursorpos)};
  if (error.message.starts_with("memory exhausted")) {
    error.sqlstate = sqlstate::kStatementTooComplex;
    error.message = "statement is nested too deeply";
  } else if (error.message.starts_with("invalid byte sequence")) {
    error.sqlstate = sqlstate::kCharacterNotInRepertoire;
  } else if (error.message.starts_with("frame ")) {
    error.sqlstate = sqlstate::kWindowingError;
  } else if (!absl::StrContains(error.message, " at or near ") &&
             absl::StrContains(error.message, "implemented")) {
    error.sqlstate = sqlstate::kFeatureNotSupported;
  }
  if (may_follow_password(script, error.position)) {
    error.message = error.message.substr(0, error.message.find(" at or near "));
  }
  throw SqlException(std::move(error));
}

// The raw tree lives in thread-local memory contexts, so the task must not suspend in this scope.
class MemoryContextScope {
 public:
  MemoryContextScope() : context_(pg_query_enter_memory_context()) {}
  MemoryContextScope(const MemoryContextScope&) = delete;
  MemoryContextScope& operator=(const MemoryContextScope&) = delete;
  ~MemoryContextScope() { pg_query_exit_memory_context(context_); }

 private:
  MemoryContext context_;
};

// Returns `script` unchanged if it has a malformed token, since its first error is reported.
std::string rewrite_newer_syntax(const std::string& script) try {
  return converter::rewrite_not_null_constraints(converter::rewrite_refresh_sequences(script));
} catch (const SqlException&) {
  return script;
}

// Requires a MemoryContextScope.
const List* parse_raw_statements(const std::string& script) {
  const PgQueryInternalParsetreeAndError result = pg_query_raw_parse(script.c_str());
  std::free(result.stderr_buffer);
  const std::unique_ptr<PgQueryError, decltype(&pg_query_free_error)> error(result.error,
                                                                            &pg_query_free_error);
  if (!error) return result.tree;
  if (absl::EndsWithIgnoreCase(error->message, "\"sequences\"") ||
      absl::EndsWithIgnoreCase(error->message, "\"not\"")) {
    const std::string rewritten_script = rewrite_newer_syntax(script);
    if (rewritten_script != script) return parse_raw_statements(rewritten_script);
  }
  throw_parse_error(*error, script);
}

std::vector<ParsedStatement> convert_raw_statements(const List* tree, std::string_view script,
                                                    const WrappedScript& wrapped_script,
                                                    bool has_locations) {
  std::vector<ParsedStatement> statements;
  for (const RawStmt* raw : converter::get_elements<RawStmt>(tree)) {
    const int start_offset = wrapped_script.get_original_offset(raw->stmt_location);
    const int end_offset = wrapped_script.get_original_offset(raw->stmt_location + raw->stmt_len);
    const std::size_t size = raw->stmt_len == 0
                                 ? std::string_view::npos
                                 : static_cast<std::size_t>(end_offset - start_offset);
    constexpr std::string_view kWhiteSpace = " \t\n\r\f";
    std::string_view text = script.substr(static_cast<std::size_t>(start_offset), size);
    text.remove_prefix(text.find_first_not_of(kWhiteSpace));
    text = text.substr(0, text.find_last_not_of(kWhiteSpace) + 1);
    const auto offset = static_cast<std::size_t>(text.data() - script.data());
    Converter converter(text, has_locations ? std::optional<int>(offset) : std::nullopt,
                        wrapped_script);
    statements.push_back({converter.convert_statement(*raw->stmt), offset, text.size()});
  }
  return statements;
}

std::vector<ParsedStatement> parse_and_convert(std::string_view script, bool has_locations) {
  if (script.find('\0') != std::string_view::npos) {
    throw_sql_error(sqlstate::kCharacterNotInRepertoire,
                    "invalid byte sequence for encoding \"UTF8\": 0x00");
  }
  try {
    const MemoryContextScope scope;
    return convert_raw_statements(parse_raw_statements(std::string(script)), script, {},
                                  has_locations);
  } catch (const SqlException& exception) {
    if (exception.get_error().message != WrappedScript::kErrorMessage) throw;
  }
  const WrappedScript wrapped_script(script);
  try {
    const MemoryContextScope scope;
    return convert_raw_statements(parse_raw_statements(wrapped_script.get_text()), script,
                                  wrapped_script, has_locations);
  } catch (SqlException& exception) {
    int& position = exception.get_error().position;
    position = wrapped_script.get_original_offset(position - 1) + 1;
    throw;
  }
}

}  // namespace

std::vector<ParsedStatement> parse_statements(std::string_view script) {
  // The grammar builds a left-nested tree without a limit, one level for as few as two bytes, and
  // some of its actions traverse that tree recursively. libpg_query never checks the stack.
  constexpr std::size_t kStackSizePerByte = 128;
  constexpr std::size_t kMaxSizeForCallerStack = 4096;
  std::vector<ParsedStatement> statements;
  const auto parse_script = [&] { statements = parse_and_convert(script, /*has_locations=*/true); };
  if (script.size() <= kMaxSizeForCallerStack) {
    parse_script();
  } else {
    check_operator_runs(script);
    call_with_extra_stack(script.size() * kStackSizePerByte, parse_script);
  }
  return statements;
}

ast::QueryPtr parse_query(std::string_view text) {
  const std::vector<ParsedStatement> statements = parse_and_convert(text, /*has_locations=*/false);
  HOLDFAST_CHECK(statements.size() == 1);
  return std::get<ast::QueryPtr>(statements.front().statement.node);
}

ast::ExpressionPtr parse_expression(std::string_view text) {
  const ast::QueryPtr query = parse_query("SELECT " + std::string(text));
  return std::get<ast::Select>(query->body).items.at(0).expression;
}

}  // namespace holdfast::sql

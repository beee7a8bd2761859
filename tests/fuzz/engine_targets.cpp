// Targets that run client input through the session layer, the SQL front end and the executor.

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <array>

#include "fuzz/fuzz_target.h"
#include "fuzz/fuzzed_database.h"
#include "fuzz/sample_values.h"
#include "protocol/postgres_messages.h"
#include "routines/program_parser.h"
#include "sql/functions/function_registry.h"
#include "sql/types/type_info.h"

namespace holdfast::fuzz {
namespace {

using namespace std::string_literals;
using sql::TypeId;

// Creating the schema takes far longer than a statement, so inputs share a database. Each runs in a
// transaction of a new session, and the database is replaced if one may have committed.
void run_statements(std::string_view input) {
  constexpr std::size_t kMaxUseCount = 500;
  static thread_local std::size_t use_count = 0;
  // Never destroyed at exit, when the thread's pool of fiber stacks no longer exists.
  static auto* const kDatabase = new std::optional<FuzzedDatabase>;
  std::optional<FuzzedDatabase>& database = *kDatabase;
  if (!database || database->has_ended_transaction || ++use_count % kMaxUseCount == 0) {
    if (database) database->check_digests();
    database.emplace();
  }
  FuzzedDatabase::Session session = database->open_session();
  database->run_query(session, "BEGIN");
  for (const std::string_view text : split_parts(input)) database->run_query(session, text);
  database->close_session(session);
}

Strings make_statement_seeds() { return read_seed_lines("statements.sql"); }

std::string quote_literal(std::string_view text) {
  return "'" + absl::StrReplaceAll(std::string(text), {{"'", "''"}}) + "'";
}

Strings make_sql_dictionary() {
  Strings entries;
  for (const std::string& value : list_sample_values()) entries.push_back(quote_literal(value));
  for (const TypeId type : get_sample_types()) entries.emplace_back(sql::get_type_info(type).name);
  for (const std::string& number : get_sample_values(TypeId::kInt8)) {
    entries.push_back("(" + number + ")");
  }
  return entries;
}

// A call with a "{}" for each argument.
struct CallPattern {
  std::string text;
  std::vector<TypeId> parameter_types;
};

// Returns a pattern for every built-in function, operator and cast.
const std::vector<CallPattern>& get_call_patterns() {
  static const std::vector<CallPattern> kPatterns = [] {
    std::vector<CallPattern> patterns;
    const sql::FunctionTable table = sql::make_builtin_functions();
    for (const sql::Function& function : table.functions) {
      std::vector<TypeId> types = function.parameter_types;
      if (function.is_variadic) types.push_back(types.back());
      const std::string call =
          fmt::format("\"{}\"({})", function.name, fmt::join(Strings(types.size(), "{}"), ", "));
      patterns.push_back({function.is_aggregate() ? call + " FROM seats" : call, types});
    }
    for (const sql::Function& function : table.operators) {
      const bool is_prefix = function.parameter_types.size() == 1;
      patterns.push_back({fmt::format("{} {} {{}}", is_prefix ? "" : "{}", function.name),
                          function.parameter_types});
    }
    for (const sql::CastDefinition& cast : table.casts) {
      patterns.push_back({"{}::" + sql::format_type_name(cast.target_type), {cast.source_type}});
    }
    return patterns;
  }();
  return kPatterns;
}

// Replaces a polymorphic or other `type` without sample values by the one that `selector` names.
TypeId select_argument_type(TypeId type, std::size_t selector) {
  const std::vector<TypeId>& types = get_sample_types();
  if (std::ranges::count(types, type) > 0) return type;
  const TypeId selected_type = types[selector % types.size()];
  const TypeId array_type = sql::get_type_info(selected_type).array_type;
  const bool needs_array = type == TypeId::kAnyArray || type == TypeId::kAnyCompatibleArray;
  return needs_array && array_type != TypeId::kUnspecified ? array_type : selected_type;
}

// Two bytes select the pattern, and one the polymorphic type. Each part of the rest is an argument:
// the index of a sample value if it has one byte, and otherwise the text of a value.
void run_function_call(std::string_view input) {
  std::size_t index = take_byte(input);
  index += 256 * take_byte(input);
  const CallPattern& pattern = get_call_patterns()[index % get_call_patterns().size()];
  const std::size_t type_selector = take_byte(input);
  const std::vector<std::string_view> parts = split_parts(input);
  std::string text = pattern.text;
  std::size_t offset = 0;
  for (std::size_t argument = 0; argument < pattern.parameter_types.size(); ++argument) {
    const TypeId type = select_argument_type(pattern.parameter_types[argument], type_selector);
    const Strings& samples = get_sample_values(type);
    std::string_view value = parts[argument % parts.size()];
    if (value.size() == 1) value = samples[take_byte(value) % samples.size()];
    const std::string literal =
        fmt::format("({}::\"{}\")", quote_literal(value), sql::get_type_info(type).name);
    offset = text.find("{}", offset);
    text.replace(offset, 2, literal);
    offset += literal.size();
  }
  run_statements("SELECT " + text);
}

Strings make_function_call_seeds() {
  testing::SeededRandom random(1);
  const auto generate_byte = [&] { return static_cast<char>(random.generate_below(256)); };
  Strings seeds;
  for (std::size_t index = 0; index < get_call_patterns().size(); ++index) {
    Strings arguments(get_call_patterns()[index].parameter_types.size());
    for (std::string& argument : arguments) argument = generate_byte();
    const std::string prefix{static_cast<char>(index), static_cast<char>(index / 256),
                             generate_byte()};
    seeds.push_back(prefix + join_parts(arguments));
  }
  return seeds;
}

// Bits of the first byte of a step. The digits 0 to 7 have all combinations of the first three.
constexpr std::size_t kUsesSecondSession = 1;
constexpr std::size_t kContinuesRequest = 2;  // The next step adds to the same request.
constexpr std::size_t kHasTakeovers = 4;      // Before the request, and at random during it.
constexpr std::size_t kIsUnframed = 8;        // The step's bytes are sent without a length.

// Each part is a step: the bits above, the type of a frontend message, and its body.
void run_requests(std::string_view input) {
  constexpr std::size_t kMaxTakeoverCount = 12;
  FuzzedDatabase database;
  std::array sessions{database.open_session(), database.open_session()};
  std::string payload;
  for (std::string_view step : split_parts(input)) {
    const std::size_t bits = take_byte(step);
    if ((bits & kIsUnframed) != 0) {
      payload += step;
    } else {
      const auto type = static_cast<postgres::FrontendType>(take_byte(step));
      const bool is_query = type == postgres::FrontendType::kQuery;
      postgres::append_message(payload, type, std::string(step) + (is_query ? "\0"s : ""));
    }
    if ((bits & kContinuesRequest) != 0) continue;
    if ((bits & kHasTakeovers) != 0 && database.pair.takeover_count < kMaxTakeoverCount) {
      database.pair.take_over();
      database.pair.takeover_probability = 0.1;
    }
    database.run_request(sessions[bits & kUsesSecondSession], std::exchange(payload, {}));
    database.pair.takeover_probability = 0;
  }
  for (FuzzedDatabase::Session& session : sessions) database.finish_request(session);
  database.check_digests();
  database.pair.take_over();
  database.check_digests();
}

Strings make_request_seeds() {
  Strings seeds;
  for (const std::string& line : read_seed_lines("requests.txt")) {
    seeds.push_back(absl::StrReplaceAll(line, {{" ~", std::string(kSeparator)},
                                               {"\\0", "\0"s},
                                               {"\\1", "\1"},
                                               {"\\2", "\2"},
                                               {"\\4", "\4"},
                                               {"\\t", "\t"},
                                               {"\\n", "\n"},
                                               {"\\r", "\r"},
                                               {"\\F", "\xFF"}}));
  }
  return seeds;
}

Strings make_request_dictionary() {
  Strings entries = make_sql_dictionary();
  // A mutation may insert a whole statement as a step.
  for (const std::string& statement : make_statement_seeds()) {
    entries.push_back(fmt::format("{0}4Q{1}{0}", kSeparator, statement));
  }
  return entries;
}

void parse_plpgsql_body(std::string_view input) {
  for (const bool returns_set : {false, true}) {
    run_allowing<SqlException>([&] {
      routines::parse_program({.language = sql::RoutineLanguage::kPlpgsql,
                               .result_type = sql::TypeId::kText,
                               .returns_set = returns_set,
                               .body = std::string(input)},
                              [] {});
    });
  }
}

}  // namespace

std::vector<FuzzTarget> make_engine_targets() {
  return {
      {"plpgsql_bodies", parse_plpgsql_body, [] { return read_seed_lines("plpgsql.txt"); },
       make_sql_dictionary},
      {"sql_statements", run_statements, make_statement_seeds, make_sql_dictionary, 5000},
      {"sql_functions", run_function_call, make_function_call_seeds, list_sample_values, 5000},
      {"requests", run_requests, make_request_seeds, make_request_dictionary, 200},
  };
}

}  // namespace holdfast::fuzz

// Replays the transcripts in scripts/, whose results record_transcript.py took from PostgreSQL 15.
//
// A line "> SQL" or "NAME> SQL" runs in the default or the named session, a line that starts with
// "--" is a comment, and every other line is expected output.

#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <regex>
#include <set>

#include "sql_fixture.h"

namespace holdfast::sql {
namespace {

struct Step {
  int line_number;
  std::string session_name;
  std::string sql;
  std::string expected_output;
};

std::vector<Step> read_transcript(const std::string& name) {
  std::ifstream input(std::filesystem::path(HOLDFAST_SQL_SCRIPT_DIRECTORY) / (name + ".txt"));
  const std::regex prompt("^([a-z]*)> ");
  std::vector<Step> steps;
  int line_number = 1;
  for (std::string line; std::getline(input, line); ++line_number) {
    if (std::smatch match; std::regex_search(line, match, prompt)) {
      steps.push_back({line_number, match[1], match.suffix()});
    } else if (!line.empty() && !line.starts_with("--")) {
      steps.back().expected_output += line + '\n';
    }
  }
  return steps;
}

std::string format_result(const QueryResult& result) {
  if (!result.error) {
    std::string output;
    for (const std::string& row : result.rows) output += fmt::format("  [{}]\n", row);
    return output + fmt::format("  {}\n", result.command_tag);
  }
  const SqlError& error = *result.error;
  std::string output = fmt::format("  {}\n", result.format_outcome());
  if (error.sqlstate.code.starts_with("23")) {
    output += fmt::format("  {} (table={} column={} constraint={})\n", error.detail,
                          error.table_name, error.column_name, error.constraint_name);
  }
  return output;
}

std::vector<std::string> list_transcripts() {
  std::vector<std::string> names;
  for (const auto& file : std::filesystem::directory_iterator(HOLDFAST_SQL_SCRIPT_DIRECTORY)) {
    names.push_back(file.path().stem());
  }
  std::ranges::sort(names);
  return names;
}

class ScriptTest : public ::testing::TestWithParam<std::string> {
 protected:
  static void replay_steps(const std::vector<Step>& steps, IsolationLevel default_level) {
    TestDatabase database;
    std::map<std::string, TestSession> sessions;
    std::set<std::string> waiting_names;
    for (const Step& step : steps) {
      TestSession& session = sessions.try_emplace(step.session_name, database).first->second;
      session.default_isolation_level = default_level;
      session.start_script(step.sql);
      std::string output =
          session.is_waiting() ? "  waiting\n" : format_result(session.finish_script());
      std::erase_if(waiting_names, [&](const std::string& name) {
        if (sessions.at(name).is_waiting()) return false;
        output += fmt::format("  {} continues:\n{}", name,
                              format_result(sessions.at(name).finish_script()));
        return true;
      });
      if (session.is_waiting()) waiting_names.insert(step.session_name);
      EXPECT_EQ(output, step.expected_output) << "line " << step.line_number << ": " << step.sql;
    }
  }
};

TEST_P(ScriptTest, MatchesPostgres) {
  const std::vector<Step> steps = read_transcript(GetParam());
  ASSERT_FALSE(steps.empty());
  replay_steps(steps, IsolationLevel::kReadCommitted);
  // Without concurrency, the isolation level must make no difference.
  if (std::ranges::all_of(steps, [](const Step& step) { return step.session_name.empty(); })) {
    SCOPED_TRACE("serializable");
    if (!HasFailure()) replay_steps(steps, IsolationLevel::kSerializable);
  }
}

INSTANTIATE_TEST_SUITE_P(Transcripts, ScriptTest, ::testing::ValuesIn(list_transcripts()),
                         [](const auto& test_case) { return test_case.param; });

}  // namespace
}  // namespace holdfast::sql

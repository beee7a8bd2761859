// Replays the transcripts in scripts/, whose results record_transcript.py took from PostgreSQL 15.

#include <fmt/format.h>

#include "sql_fixture.h"
#include "support/transcript.h"

namespace holdfast::sql {
namespace {

class ProcessorRunner final : public testing::TranscriptRunner {
 public:
  explicit ProcessorRunner(IsolationLevel default_level) : default_level_(default_level) {}

  void run_step(const std::string& session_name, const std::string& input) override {
    TestSession& session = sessions_.try_emplace(session_name, database_).first->second;
    session.default_isolation_level = default_level_;
    session.pauses_after_each_row = pauses_after_each_row;
    session.start_script(input);
  }

  std::optional<std::string> take_output(const std::string& session_name) override {
    TestSession& session = sessions_.at(session_name);
    if (session.is_waiting()) return std::nullopt;
    const QueryResult result = session.finish_script();
    if (result.error) return testing::format_transcript_error(*result.error);
    std::string output;
    for (const std::string& row : result.rows) output += fmt::format("  [{}]\n", row);
    return output + fmt::format("  {}\n", result.command_tag);
  }

  bool pauses_after_each_row = false;

 private:
  IsolationLevel default_level_;
  TestDatabase database_;
  std::map<std::string, TestSession> sessions_;
};

using ScriptTest = ::testing::TestWithParam<std::string>;

TEST_P(ScriptTest, MatchesPostgres) {
  const auto steps = testing::read_transcript(GetParam());
  ProcessorRunner read_committed_runner(IsolationLevel::kReadCommitted);
  ASSERT_EQ(replay_transcript(steps, read_committed_runner), "");
  // Without concurrency, the isolation level must make no difference.
  if (std::ranges::all_of(steps, [](const auto& step) { return step.session_name.empty(); })) {
    ProcessorRunner serializable_runner(IsolationLevel::kSerializable);
    EXPECT_EQ(replay_transcript(steps, serializable_runner), "");
  }
}

TEST_P(ScriptTest, MatchesPostgresWhenEachRowIsFollowedByARestore) {
  ProcessorRunner runner(IsolationLevel::kReadCommitted);
  runner.pauses_after_each_row = true;
  EXPECT_EQ(replay_transcript(testing::read_transcript(GetParam()), runner), "");
}

INSTANTIATE_TEST_SUITE_P(Transcripts, ScriptTest,
                         ::testing::ValuesIn(testing::list_transcripts({"unit/sql/scripts"})),
                         testing::kNameTranscriptTest);

}  // namespace
}  // namespace holdfast::sql

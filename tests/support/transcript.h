#pragma once

// Transcripts: the statements of several sessions with their expected output, as written by
// tests/unit/sql/record_transcript.py.
//
// A line "> SQL" or "NAME> SQL" runs in the default or the named session, a line that starts with
// "--" is a comment, and every other line is expected output. Sessions default to READ COMMITTED.
// In place of SQL, transcripts that run on an engine may have one protocol message:
//
//   \parse STATEMENT SQL    \bind PORTAL STATEMENT VALUE...    \execute PORTAL ROW_COUNT    \sync
//   \copydata TEXT          \copydone                          \copyfail
//
// In TEXT, "|" stands for a line break.

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/sql_error.h"

namespace holdfast::testing {

struct TranscriptStep {
  int line_number;
  std::string session_name;
  std::string input;
  std::string expected_output;
};

class TranscriptRunner {
 public:
  virtual ~TranscriptRunner() = default;

  // Opens the session if necessary. Returns once every session has finished or waits for a lock.
  virtual void run_step(const std::string& session_name, const std::string& input) = 0;
  // Returns the output of the session's latest step, or nothing if that is waiting.
  virtual std::optional<std::string> take_output(const std::string& session_name) = 0;
};

// Returns the paths, relative to tests/, of the transcripts in `directories`.
std::vector<std::string> list_transcripts(const std::vector<std::string>& directories);
std::vector<TranscriptStep> read_transcript(const std::string& path);
// Returns a description of each step with an unexpected output, or an empty string.
std::string replay_transcript(const std::vector<TranscriptStep>& steps, TranscriptRunner& runner);

// Names a parameterized test after its transcript.
inline constexpr auto kNameTranscriptTest = [](const auto& test_case) {
  return std::filesystem::path(test_case.param).stem().string();
};

std::string format_transcript_error(const SqlError& error);

// For runners that speak the PostgreSQL protocol.
std::map<std::string, std::string> make_transcript_parameters();
std::string encode_transcript_input(const std::string& input);
// Formats the last result in `payload`.
std::string format_transcript_output(std::string_view payload);

}  // namespace holdfast::testing

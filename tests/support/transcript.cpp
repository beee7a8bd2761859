#include "support/transcript.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <regex>
#include <set>

#include "common/check.h"
#include "protocol/postgres_messages.h"

namespace holdfast::testing {
namespace {

using postgres::BackendType;
using postgres::FrontendType;

std::string format_row(std::string_view body) {
  std::vector<postgres::FieldValue> fields;
  postgres::decode_data_row(body, fields);
  std::vector<std::string_view> texts;
  texts.reserve(fields.size());
  for (const postgres::FieldValue& field : fields) texts.push_back(field.value_or("NULL"));
  return fmt::format("  [{}]\n", fmt::join(texts, "|"));
}

std::string format_error_message(std::string_view body) {
  const postgres::ErrorFields fields = postgres::decode_error(body);
  return format_transcript_error({.sqlstate = {fields.sqlstate},
                                  .message = std::string(fields.message),
                                  .detail = std::string(fields.detail),
                                  .table_name = std::string(fields.table_name),
                                  .column_name = std::string(fields.column_name),
                                  .constraint_name = std::string(fields.constraint_name)});
}

}  // namespace

std::vector<std::string> list_transcripts(const std::vector<std::string>& directories) {
  const std::filesystem::path root(HOLDFAST_TEST_DIRECTORY);
  std::vector<std::string> paths;
  for (const std::string& directory : directories) {
    for (const auto& file : std::filesystem::directory_iterator(root / directory)) {
      paths.push_back(file.path().lexically_relative(root));
    }
  }
  std::ranges::sort(paths);
  return paths;
}

std::vector<TranscriptStep> read_transcript(const std::string& path) {
  std::ifstream input(std::filesystem::path(HOLDFAST_TEST_DIRECTORY) / path);
  const std::regex prompt("^([a-z]*)> ");
  std::vector<TranscriptStep> steps;
  int line_number = 1;
  for (std::string line; std::getline(input, line); ++line_number) {
    if (std::smatch match; std::regex_search(line, match, prompt)) {
      steps.push_back({line_number, match[1], match.suffix()});
    } else if (!line.empty() && !line.starts_with("--")) {
      steps.back().expected_output += line + '\n';
    }
  }
  HOLDFAST_CHECK(!steps.empty());
  return steps;
}

std::string replay_transcript(const std::vector<TranscriptStep>& steps, TranscriptRunner& runner) {
  std::string differences;
  std::set<std::string> waiting_names;
  for (const TranscriptStep& step : steps) {
    if (waiting_names.contains(step.session_name)) {
      return differences + fmt::format("line {}: the session is still waiting\n", step.line_number);
    }
    runner.run_step(step.session_name, step.input);
    const std::optional<std::string> own_output = runner.take_output(step.session_name);
    std::string output = own_output.value_or("  waiting\n");
    std::erase_if(waiting_names, [&](const std::string& name) {
      const std::optional<std::string> late_output = runner.take_output(name);
      if (late_output) output += fmt::format("  {} continues:\n{}", name, *late_output);
      return late_output.has_value();
    });
    if (!own_output) waiting_names.insert(step.session_name);
    if (output == step.expected_output) continue;
    differences += fmt::format("line {}: {}\nexpected:\n{}actual:\n{}", step.line_number,
                               step.input, step.expected_output, output);
  }
  return differences;
}

std::string format_transcript_error(const SqlError& error) {
  std::string output = fmt::format("  ERROR {}: {}\n", error.sqlstate.code, error.message);
  if (error.sqlstate.code.starts_with("23")) {
    output += fmt::format("  {} (table={} column={} constraint={})\n", error.detail,
                          error.table_name, error.column_name, error.constraint_name);
  }
  return output;
}

std::map<std::string, std::string> make_transcript_parameters() {
  return {{"default_transaction_isolation", "read committed"}};
}

std::string encode_transcript_input(const std::string& input) {
  std::vector<std::string_view> words;
  for (const auto word : absl::StrSplit(input, ' ')) words.emplace_back(word.data(), word.size());
  const auto get_rest = [&](std::size_t word_index) {
    return input.substr(static_cast<std::size_t>(words.at(word_index).data() - input.data()));
  };
  std::string payload;
  if (words[0] == "\\parse") {
    postgres::append_parse(payload, {words.at(1), get_rest(2)});
  } else if (words[0] == "\\bind") {
    postgres::append_bind(payload,
                          {words.at(1), words.at(2), {}, {words.begin() + 3, words.end()}});
  } else if (words[0] == "\\execute") {
    postgres::append_execute(payload,
                             {words.at(1), static_cast<std::uint32_t>(std::stoul(get_rest(2)))});
  } else if (words[0] == "\\sync") {
    postgres::append_message(payload, FrontendType::kSync);
  } else if (words[0] == "\\copydata") {
    std::string data = get_rest(1);
    std::ranges::replace(data, '|', '\n');
    postgres::append_message(payload, FrontendType::kCopyData, data);
  } else if (words[0] == "\\copydone") {
    postgres::append_message(payload, FrontendType::kCopyDone);
  } else if (words[0] == "\\copyfail") {
    postgres::append_copy_fail(payload, "aborted");
  } else {
    postgres::append_query(payload, input);
  }
  return payload;
}

std::string format_transcript_output(std::string_view payload) {
  std::string rows;
  std::string output;
  const auto finish_result = [&](std::string_view line) {
    output = fmt::format("{}  {}\n", std::exchange(rows, {}), line);
  };
  while (!payload.empty()) {
    const auto [type, body] = postgres::take_backend_message(payload);
    if (type == BackendType::kDataRow) rows += format_row(body);
    if (type == BackendType::kCopyData)
      rows += fmt::format("  [{}]\n", body.substr(0, body.size() - 1));
    if (type == BackendType::kCommandComplete)
      finish_result(postgres::decode_command_complete(body));
    if (type == BackendType::kPortalSuspended) finish_result("suspended");
    if (type == BackendType::kCopyInResponse) finish_result("copying");
    if (type == BackendType::kErrorResponse) output = format_error_message(body);
  }
  return output;
}

}  // namespace holdfast::testing

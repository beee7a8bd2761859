#include "cli/option_set.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <numeric>
#include <ranges>

#include "io/text_file.h"

namespace holdfast::cli {
namespace {

struct OptionValue {
  std::string text;
  std::string origin;  // The prefix of an error message.
};

using ValuesByKey = std::map<std::string, std::vector<OptionValue>>;

toml::table parse_toml_file(const std::filesystem::path& path) {
  try {
    return toml::parse(read_text_file(path));
  } catch (const toml::parse_error& error) {
    throw std::runtime_error(
        fmt::format("{}:{}: invalid TOML: {}; expected UTF-8 lines of the form key = \"value\"",
                    path.string(), error.source().begin.line, error.description()));
  }
}

OptionValue read_value(const OptionDefinition& definition, const toml::node& node,
                       const std::filesystem::path& path) {
  OptionValue value{
      .origin = fmt::format("{}:{}: {}", path.string(), node.source().begin.line, definition.key)};
  if (const auto* integer = node.as_integer()) {
    value.text = std::to_string(integer->get());
  } else if (const auto* string = node.as_string()) {
    value.text = string->get();
  } else if (const auto* boolean = node.as_boolean()) {
    value.text = boolean->get() ? "true" : "false";
  } else {
    throw std::runtime_error(fmt::format("{}: wrong type of value; expected {} = \"{}\"",
                                         value.origin, definition.key, definition.value_name));
  }
  if (definition.kind == OptionKind::kPath && !value.text.empty()) {
    std::error_code error;
    const std::filesystem::path joined_path = path.parent_path() / value.text;
    const std::filesystem::path short_path = std::filesystem::weakly_canonical(joined_path, error);
    value.text = error ? joined_path : short_path;
  }
  return value;
}

// Returns the Levenshtein distance.
std::size_t count_edits(std::string_view source, std::string_view target) {
  std::vector<std::size_t> distances(target.size() + 1);
  std::iota(distances.begin(), distances.end(), 0);
  for (const char character : source) {
    std::size_t diagonal = distances[0]++;
    for (std::size_t index = 1; index < distances.size(); ++index) {
      const std::size_t substitution = diagonal + (character == target[index - 1] ? 0 : 1);
      diagonal = distances[index];
      distances[index] = std::min({substitution, diagonal + 1, distances[index - 1] + 1});
    }
  }
  return distances.back();
}

// Names the nearest key, or else all of them.
std::string suggest_keys(const std::vector<OptionDefinition>& definitions,
                         std::string_view unknown_key) {
  constexpr std::size_t kMaxComparedSize = 100;
  const std::string text =
      absl::AsciiStrToLower(std::string(unknown_key.substr(0, kMaxComparedSize)));
  const auto keys = definitions | std::views::transform(&OptionDefinition::key);
  // A longer or shorter form of a key, such as data_directory, counts as one edit.
  const auto count_edits_to = [&](const std::string& key) {
    return text.starts_with(key) || key.starts_with(text) ? 1 : count_edits(text, key);
  };
  const std::string& nearest_key = *std::ranges::min_element(keys, {}, count_edits_to);
  if (2 * count_edits_to(nearest_key) < std::max(text.size(), nearest_key.size())) {
    return fmt::format("did you mean \"{}\"?", nearest_key);
  }
  return fmt::format("expected one of: {}", fmt::join(keys, ", "));
}

ValuesByKey read_config_file(const std::vector<OptionDefinition>& definitions,
                             const std::filesystem::path& path) {
  ValuesByKey values;
  const toml::table table = parse_toml_file(path);
  for (const auto& [key, node] : table) {
    const auto definition = std::ranges::find(definitions, key.str(), &OptionDefinition::key);
    if (definition == definitions.end()) {
      const std::string advice = node.is_table() ? "the file has no sections, so remove that line"
                                                 : suggest_keys(definitions, key.str());
      throw std::runtime_error(fmt::format("{}:{}: unknown key \"{}\"; {}", path.string(),
                                           key.source().begin.line, key.str(), advice));
    }
    std::vector<OptionValue>& key_values = values[definition->key];
    if (definition->kind == OptionKind::kList && node.is_array()) {
      for (const toml::node& element : *node.as_array()) {
        key_values.push_back(read_value(*definition, element, path));
      }
    } else {
      key_values.push_back(read_value(*definition, node, path));
    }
  }
  return values;
}

}  // namespace

std::string OptionDefinition::get_flag() const {
  return "--" + absl::StrReplaceAll(key, {{"_", "-"}});
}

FlagValues apply_options(const std::vector<OptionDefinition>& definitions,
                         const FlagValues& flag_values,
                         const std::optional<std::filesystem::path>& config_path) {
  ValuesByKey values_by_key;
  if (config_path) values_by_key = read_config_file(definitions, *config_path);

  FlagValues applied_values;
  std::vector<std::string> missing_options;
  for (const OptionDefinition& definition : definitions) {
    std::vector<OptionValue>& values = values_by_key[definition.key];
    if (const auto flag = flag_values.find(definition.key); flag != flag_values.end()) {
      values.clear();
      for (const std::string& text : flag->second) values.push_back({text, definition.get_flag()});
    }
    if (values.empty() && definition.is_required) {
      missing_options.push_back(config_path ? definition.key : definition.get_flag());
    }
    std::vector<std::string>& texts = applied_values[definition.key];
    for (const OptionValue& value : values) {
      texts.push_back(value.text);
      try {
        if (value.text.empty()) throw std::invalid_argument("the value is empty");
        definition.apply_value(value.text);
        if (&value == &values.back() && definition.check_values) definition.check_values();
      } catch (const std::exception& error) {
        throw std::runtime_error(fmt::format("{}: {}", value.origin, error.what()));
      }
    }
  }
  if (!missing_options.empty()) {
    throw std::runtime_error(fmt::format("{}missing required option(s): {}; see --help",
                                         config_path ? config_path->string() + ": " : "",
                                         fmt::join(missing_options, ", ")));
  }
  return applied_values;
}

}  // namespace holdfast::cli

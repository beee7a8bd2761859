#pragma once

// Builds the definitions of common kinds of options. Each writes to `target`, which must outlive
// it.

#include <fmt/format.h>

#include <functional>
#include <stdexcept>
#include <string>
#include <utility>

#include "cli/option_set.h"
#include "cli/option_values.h"
#include "common/credential_ring.h"
#include "io/polling_policy.h"

namespace holdfast::cli {

template <typename Value>
std::string append_default(const std::string& description, const Value& value) {
  return fmt::format("{} (default: {})", description, value);
}

inline OptionDefinition mark_required(OptionDefinition definition) {
  definition.is_required = true;
  return definition;
}

template <typename Target, typename Parser>
OptionDefinition define_scalar(const std::string& key, const std::string& value_name,
                               const std::string& description, Target& target, Parser parse_value) {
  return {.key = key,
          .value_name = value_name,
          .description = description,
          .apply_value = [&target, parse_value = std::move(parse_value)](const std::string& text) {
            target = parse_value(text);
          }};
}

// Appends each value to `target`.
template <typename Target, typename Parser = std::identity>
OptionDefinition define_list(const std::string& key, const std::string& value_name,
                             const std::string& description, Target& target,
                             Parser parse_value = {}) {
  return {.key = key,
          .value_name = value_name,
          .description = description,
          .kind = OptionKind::kList,
          .apply_value = [&target, parse_value = std::move(parse_value)](const std::string& text) {
            target.emplace_back(parse_value(text));
          }};
}

template <typename Target, typename Parser = std::identity>
OptionDefinition define_path(const std::string& key, const std::string& description, Target& target,
                             Parser parse_value = {}) {
  OptionDefinition definition =
      define_scalar(key, "PATH", description, target, std::move(parse_value));
  definition.kind = OptionKind::kPath;
  return definition;
}

inline OptionDefinition define_name(const std::string& key, const std::string& description,
                                    std::string& target) {
  return define_scalar(key, "NAME", description, target, parse_name);
}

template <typename Target>
OptionDefinition define_integer(const std::string& key, const std::string& value_name,
                                const std::string& description, Target& target,
                                std::uint64_t minimum, std::uint64_t maximum) {
  return define_scalar(key, value_name, description, target, [=](const std::string& text) {
    return parse_integer(text, minimum, maximum);
  });
}

// The rest show the initial value of `target` as the default.

template <typename Parser = decltype(&parse_duration)>
OptionDefinition define_duration(const std::string& key, const std::string& description,
                                 Duration& target, Parser parse_value = parse_duration) {
  return define_scalar(key, "DURATION", append_default(description, format_duration(target)),
                       target, parse_value);
}

template <typename Value>
struct Choice {
  const char* name;
  Value value;
};

template <typename Value>
OptionDefinition define_choice(const std::string& key, const std::string& description,
                               Value& target, Choice<Value> first, Choice<Value> second) {
  const auto parse_choice = [=](const std::string& text) {
    if (text == first.name) return first.value;
    if (text == second.name) return second.value;
    throw std::invalid_argument(
        fmt::format("\"{}\" is neither {} nor {}", text, first.name, second.name));
  };
  return define_scalar(
      key, fmt::format("{}|{}", first.name, second.name),
      append_default(description, target == first.value ? first.name : second.name), target,
      parse_choice);
}

inline OptionDefinition define_boolean(const std::string& key, const std::string& description,
                                       bool& target) {
  return define_choice(key, description, target, {"true", true}, {"false", false});
}

inline OptionDefinition define_secret(const std::string& key, const std::string& content,
                                      SecretRing& target, std::size_t minimum_size) {
  return {.key = key,
          .value_name = "PATH",
          .description = "File of mode 0600 with " + content,
          .kind = OptionKind::kPath,
          .is_required = true,
          .apply_value = [&target, minimum_size](const std::string& path) {
            target.set_values(read_secret_file(path, minimum_size));
          }};
}

inline OptionDefinition define_polling(PollingMode& target) {
  return define_choice("polling", "Polling under load, for lower latency", target,
                       {"adaptive", PollingMode::kAdaptive}, {"off", PollingMode::kOff});
}

}  // namespace holdfast::cli

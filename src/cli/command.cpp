#include "cli/command.h"

#include <CLI/CLI.hpp>

namespace holdfast::cli {

FlagValues get_flag_values(const CLI::App& command,
                           const std::vector<OptionDefinition>& definitions) {
  FlagValues flag_values;
  for (const OptionDefinition& definition : definitions) {
    const CLI::Option& option = *command.get_option(definition.get_flag());
    if (!option.empty()) flag_values[definition.key] = option.results();
  }
  return flag_values;
}

CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      std::vector<OptionDefinition> definitions, std::function<void()> run_command,
                      ConfigPathGetter get_config_path) {
  CLI::App& command = *parent.add_subcommand(name, description);
  for (const OptionDefinition& definition : definitions) {
    CLI::Option& option = *command.add_option(definition.get_flag());
    option.description(definition.description);
    option.type_name(definition.value_name + (definition.is_required ? " (required)" : ""));
    if (definition.kind == OptionKind::kList) option.take_all()->allow_extra_args();
  }
  command.callback([&command, definitions = std::move(definitions),
                    run_command = std::move(run_command),
                    get_config_path = std::move(get_config_path)] {
    apply_options(definitions, get_flag_values(command, definitions),
                  get_config_path ? get_config_path() : std::nullopt);
    run_command();
  });
  return command;
}

}  // namespace holdfast::cli

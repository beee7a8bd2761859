#include "logical/replication_command.h"

#include <absl/strings/ascii.h>

#include "sql/ddl/replication_options.h"
#include "sql/parser/name_text.h"
#include "sql/types/pg_lsn.h"
#include "sql/types/value_errors.h"

namespace holdfast::logical {
namespace {

using OptionValues = std::map<std::string, std::string>;

// Transactions are sent only once they have committed, which is valid with any value of
// "streaming". Nothing emits the logical messages for which "messages" asks.
OutputOptions parse_output_options(OptionValues values) {
  sql::ReplicationOptions options(std::move(values));
  const std::optional<std::string> version = options.take_text("proto_version");
  const auto names =
      sql::parse_identifier_list(options.take_text("publication_names").value_or(""), ',');
  if (!version || !names || names->empty()) {
    throw_sql_error(sqlstate::kInvalidParameterValue,
                    R"(pgoutput needs the options "proto_version" and "publication_names")");
  }
  if (version != "1" && version != "2" && version != "3" && version != "4")
    throw_unsupported("proto_version " + *version);
  const bool is_binary = options.take_flag("binary").value_or(false);
  options.take_text("streaming");
  options.take_flag("messages");
  if (options.take_flag("two_phase").value_or(false)) throw_unsupported("two-phase replication");
  if (options.take_text("origin").value_or("any") != "any")
    throw_unsupported("filtering changes by their origin");
  options.check_all_taken("pgoutput option");
  return {*names, is_binary};
}

class CommandParser {
 public:
  explicit CommandParser(std::string_view text) : input_(text) {}

  std::optional<ReplicationCommand> parse_command() {
    std::optional<ReplicationCommand> command;
    const std::string keyword = take_word();
    if (keyword == "identify_system") {
      command = IdentifySystem{};
    } else if (keyword == "create_replication_slot") {
      command = parse_create_slot();
    } else if (keyword == "drop_replication_slot") {
      command = DropSlot{take_name(), accept_keyword("wait")};
    } else if (keyword == "start_replication") {
      command = parse_start_replication();
    } else if (keyword == "base_backup" || keyword == "timeline_history" ||
               keyword == "read_replication_slot" || keyword == "alter_replication_slot") {
      throw_unsupported(absl::AsciiStrToUpper(keyword));
    } else {
      return std::nullopt;
    }
    accept_symbol(';');
    skip_spaces();
    if (!input_.empty()) throw_syntax_error("the end");
    return command;
  }

 private:
  CreateSlot parse_create_slot() {
    using enum CreateSlot::SnapshotAction;
    CreateSlot command{take_name(), accept_keyword("temporary")};
    if (accept_keyword("physical")) throw_unsupported("physical replication");
    if (!accept_keyword("logical")) throw_syntax_error("LOGICAL");
    command.plugin = take_name();
    OptionValues values = parse_options();
    // The syntax of PostgreSQL 14.
    if (accept_keyword("export_snapshot")) values["snapshot"] = "export";
    if (accept_keyword("noexport_snapshot")) values["snapshot"] = "nothing";
    if (accept_keyword("use_snapshot")) values["snapshot"] = "use";
    if (accept_keyword("two_phase")) values["two_phase"] = "true";
    sql::ReplicationOptions options(std::move(values));
    const std::string action = options.take_text("snapshot").value_or("export");
    if (action != "export" && action != "use" && action != "nothing") {
      sql::throw_formatted_error(sqlstate::kInvalidParameterValue,
                                 R"(unrecognized value for option "snapshot": "{}")", action);
    }
    command.snapshot_action = action == "export" ? kExport : action == "use" ? kUse : kNothing;
    if (options.take_flag("two_phase").value_or(false)) throw_unsupported("two-phase replication");
    options.take_flag("failover");  // Every slot survives a takeover.
    options.check_all_taken("option");
    return command;
  }

  StartReplication parse_start_replication() {
    std::string slot_name = accept_keyword("slot") ? take_name() : "";
    if (!accept_keyword("logical")) throw_unsupported("physical replication");
    return {std::move(slot_name), sql::parse_lsn(take_word()),
            parse_output_options(parse_options())};
  }

  OptionValues parse_options() {
    OptionValues values;
    if (!accept_symbol('(')) return values;
    do {
      std::string name = take_name();
      skip_spaces();
      const bool has_value = !input_.starts_with(',') && !input_.starts_with(')');
      std::string value = !has_value            ? "true"
                          : accept_symbol('\'') ? take_quoted('\'')
                                                : take_name();
      if (!values.emplace(std::move(name), std::move(value)).second)
        throw_sql_error(sqlstate::kSyntaxError, "conflicting or redundant options");
    } while (accept_symbol(','));
    if (!accept_symbol(')')) throw_syntax_error("a closing parenthesis");
    return values;
  }

  void skip_spaces() {
    while (!input_.empty() && absl::ascii_isspace(input_.front())) input_.remove_prefix(1);
  }

  bool accept_symbol(char symbol) {
    skip_spaces();
    const bool is_present = input_.starts_with(symbol);
    if (is_present) input_.remove_prefix(1);
    return is_present;
  }

  bool accept_keyword(std::string_view keyword) {
    const std::string_view input = input_;
    if (take_word() == keyword) return true;
    input_ = input;
    return false;
  }

  // Returns a keyword, a name, a number or a position in lower case, or an empty string.
  std::string take_word() {
    skip_spaces();
    std::string word(input_.substr(0, input_.find_first_of(" \t\n\r\f\v(),;'\"")));
    input_.remove_prefix(word.size());
    absl::AsciiStrToLower(&word);
    return word;
  }

  std::string take_name() {
    std::string name = accept_symbol('"') ? take_quoted('"') : take_word();
    if (name.empty()) throw_syntax_error("a name");
    return name;
  }

  // Follows the opening quote.
  std::string take_quoted(char quote) {
    std::string text;
    while (true) {
      const std::size_t size = input_.find(quote);
      if (size == std::string_view::npos) throw_syntax_error("a closing quote");
      const bool is_doubled = input_.substr(size + 1).starts_with(quote);
      text += input_.substr(0, size + (is_doubled ? 1 : 0));
      input_.remove_prefix(size + (is_doubled ? 2 : 1));
      if (!is_doubled) return text;
    }
  }

  [[noreturn]] static void throw_syntax_error(std::string_view expected) {
    sql::throw_formatted_error(sqlstate::kSyntaxError,
                               "syntax error in replication command: expected {}", expected);
  }

  std::string_view input_;
};

}  // namespace

std::optional<ReplicationCommand> parse_replication_command(std::string_view text) {
  return CommandParser(text).parse_command();
}

}  // namespace holdfast::logical

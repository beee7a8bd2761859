// Converts the statements about extensions, and the one form of PL/pgSQL that migration tools send.

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "sql/parser/converter/converter.h"

namespace holdfast::sql::converter {
namespace {

ast::DoBlock convert_do_block(const DoStmt& statement) {
  constexpr auto kHandlerWords = std::to_array<std::string_view>(
      {";", "exception", "when", "duplicate_object", "then", "null", ";", "end"});
  std::string body;
  for (const DefElem* option : get_elements<DefElem>(statement.args)) {
    const std::string text = get_option_text(*option);
    if (std::string_view(option->defname) == "as") {
      body = text;
    } else {
      reject_feature_if(text != "plpgsql", "language \"" + text + "\"");
    }
  }
  const auto get_word = [&](const Token& token) {
    return absl::AsciiStrToLower(body.substr(token.offset, token.end_offset - token.offset));
  };
  std::vector<Token> tokens = scan_tokens(body);
  if (!tokens.empty() && get_word(tokens.back()) == ";") tokens.pop_back();
  reject_feature_if(tokens.size() <= kHandlerWords.size(), ast::DoBlock::kOtherForms);
  const auto handler = std::span(tokens).last(kHandlerWords.size());
  reject_feature_if(tokens.front().keyword != "begin" ||
                        !std::ranges::equal(handler, kHandlerWords, {}, get_word),
                    ast::DoBlock::kOtherForms);
  const std::size_t offset = tokens.front().end_offset;
  return {body.substr(offset, handler.front().offset - offset)};
}

}  // namespace

std::optional<ast::DdlStatement> Converter::convert_extension_statement(const Node& node) {
  using Action = ast::ChangeExtensions::Action;
  switch (node.type) {
    case T_CreateExtensionStmt: {
      const auto& statement = cast_node<CreateExtensionStmt>(&node);
      std::string schema;
      for (const DefElem* option : get_elements<DefElem>(statement.options)) {
        const std::string_view name = option->defname;
        const std::string value = get_option_text(*option);
        reject_feature_if(name == "new_version", "CREATE EXTENSION with VERSION");
        if (name == "schema") schema = value;
      }
      return ast::ChangeExtensions{
          Action::kCreate, {statement.extname}, statement.if_not_exists, schema};
    }
    case T_DropStmt: {
      const auto& statement = cast_node<DropStmt>(&node);
      if (statement.removeType != OBJECT_EXTENSION) return std::nullopt;
      return ast::ChangeExtensions{Action::kDrop, get_strings(statement.objects),
                                   statement.missing_ok, "", statement.behavior == DROP_CASCADE};
    }
    case T_CommentStmt: {
      const auto& statement = cast_node<CommentStmt>(&node);
      if (statement.objtype != OBJECT_EXTENSION) return std::nullopt;
      return ast::ChangeExtensions{Action::kComment, {cast_node<String>(statement.object).sval}};
    }
    case T_DoStmt:
      return convert_do_block(cast_node<DoStmt>(&node));
    default:
      return std::nullopt;
  }
}

}  // namespace holdfast::sql::converter

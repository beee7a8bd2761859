// Converts the statements about extensions.

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "sql/parser/converter/converter.h"

namespace holdfast::sql::converter {
namespace {}  // namespace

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

    default:
      return std::nullopt;
  }
}

}  // namespace holdfast::sql::converter

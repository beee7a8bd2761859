#include "sql/cache/statement_cache.h"
#include "sql/nested_execution.h"
#include "sql/sql_processor.h"

namespace holdfast::sql {

StatementKind Statement::get_kind() const {
  const ast::Statement& syntax = data_->shape->syntax;
  if (!is_inner_ && std::holds_alternative<ast::SessionStatement>(syntax.node)) {
    return StatementKind::kSessionCommand;
  }
  if (std::holds_alternative<ast::CopyFrom>(syntax.node)) return StatementKind::kCopyIn;
  return syntax.has_write_or_lock || !has_query(syntax) ||
                 std::holds_alternative<ast::CallProcedure>(syntax.node)
             ? StatementKind::kOther
             : StatementKind::kReadOnlyQuery;
}

bool Statement::is_call() const {
  return is_do_block() || std::holds_alternative<ast::CallProcedure>(data_->shape->syntax.node);
}

bool Statement::is_do_block() const {
  return std::holds_alternative<ast::DoBlock>(data_->shape->syntax.node);
}

bool Statement::is_ddl() const {
  return std::holds_alternative<ast::DdlStatement>(data_->shape->syntax.node);
}

bool Statement::is_set_constraints() const {
  return std::holds_alternative<ast::SetConstraints>(data_->shape->syntax.node);
}

bool Statement::is_table_lock() const {
  const auto* ddl = std::get_if<ast::DdlStatement>(&data_->shape->syntax.node);
  return ddl != nullptr && std::holds_alternative<ast::LockTable>(*ddl);
}

const SessionCommand& Statement::get_session_command() const {
  return std::get<ast::SessionStatement>(data_->shape->syntax.node).command;
}

Statement Statement::get_inner_statement() const {
  Statement inner = *this;
  inner.is_inner_ = true;
  return inner;
}

std::string_view Statement::get_text() const { return data_->text; }

std::size_t Statement::get_script_offset() const { return data_->script_offset; }

}  // namespace holdfast::sql

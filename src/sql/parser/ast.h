#pragma once

// The syntax tree. It owns its data and is immutable after parsing, so subtrees are shared freely.
// Identifiers are case-folded and unquoted. A pointer is non-null unless its comment says
// otherwise. Its depth is at most kMaxSyntaxDepth (parser.h), which bounds every recursion over it.

#include "sql/parser/ast_ddl.h"
#include "sql/parser/ast_expression.h"
#include "sql/parser/ast_query.h"
#include "sql/session_command.h"

namespace holdfast::sql::ast {

// Validated, with the defaults of the format filled in.
struct CopyOptions {
  enum class Format : std::uint8_t { kText, kCsv, kBinary };
  enum class Header : std::uint8_t { kAbsent, kPresent, kMatch };
  Format format = Format::kText;
  Header header = Header::kAbsent;
  char delimiter = '\t';
  char quote = '"';
  char escape = '"';
  std::string null_text = "\\N";
  bool is_force_quote_all = false;
  std::vector<std::string> force_quote_columns;
  std::vector<std::string> force_not_null_columns;
  std::vector<std::string> force_null_columns;
};

// COPY FROM STDIN.
struct CopyFrom {
  RelationName table;
  std::vector<ColumnName> columns;  // Empty: all columns.
  CopyOptions options;
};

// COPY TO STDOUT. `COPY table (columns) TO` becomes the equivalent SELECT.
struct CopyTo {
  QueryPtr query;
  CopyOptions options;
};

struct Explain {
  QueryPtr query;
  bool is_analyze = false;
  bool is_verbose = false;
  bool has_costs = true;
};

struct SetConstraints {
  std::vector<RelationName> names;  // Empty for ALL.
  bool is_deferred = false;
};

struct SessionStatement {
  SessionCommand command;
  QueryPtr query;                         // For DECLARE and PREPARE.
  std::vector<TypeName> parameter_types;  // For PREPARE.
  ExpressionList arguments;               // For EXECUTE.
};

struct Statement {
  std::variant<QueryPtr, DdlStatement, CopyFrom, CopyTo, Explain, SetConstraints, SessionStatement,
               DoBlock, CallProcedure>
      node;
  int parameter_count = 0;  // The highest $n.
  // Whether it contains INSERT, UPDATE, DELETE or a locking clause, at any depth.
  bool has_write_or_lock = false;
};

}  // namespace holdfast::sql::ast

#pragma once

#include <string>
#include <vector>

#include "request/command.h"
#include "request/row_consumer.h"
#include "session/session.h"

namespace holdfast {

// In the error of check_result_columns().
inline constexpr std::string_view kRevalidationRoutine = "RevalidateCachedQuery";

// Turns statement text into prepared statements and portals, and describes them. These functions
// may suspend; those that change the session do so last.
class StatementBinder {
 public:
  StatementBinder(SessionEnvironment& environment, Session& session)
      : environment_(environment), session_(session) {}

  // The handlers of the extended protocol's messages. They append their responses.
  void handle_parse(const postgres::Parse& parse, StatementUse use);

  void handle_describe(const postgres::ObjectReference& object);
  void handle_close(const postgres::ObjectReference& object);

  // These two return a portal that is not stored in the session. The first appends BindComplete.
  [[nodiscard]] Portal bind_prepared_statement(const postgres::Bind& bind);
  [[nodiscard]] Portal bind_simple_statement(const sql::Statement& statement);
  // Runs PREPARE.
  void prepare_inner_statement(const std::string& name, const sql::Statement& statement);
  // Returns `portal` with the prepared statement and the arguments that its EXECUTE names.
  [[nodiscard]] Portal resolve_execute_command(Portal portal);
  // Closes the unnamed portal, or throws if the session cannot have a new portal `name`.
  void claim_portal_name(std::string_view name, const StatementSource& source);
  // Has no effect if there is no such prepared statement.
  void erase_statement(std::string_view name);
  // Returns a statement that stands for one that the session no longer has.
  [[nodiscard]] StatementPointer intern_placeholder();
  // Runs DISCARD PLANS.
  void discard_literal_analyses();

  // Returns nothing for empty text. Parses on first use on this node.
  const std::optional<sql::Statement>& get_statement(const StatementSource& source);
  [[nodiscard]] DescriptionPointer describe_source(const StatementSource& source);
  [[nodiscard]] DescriptionPointer describe_portal(std::string_view name);
  // Precondition: `portal` has no stored rows.
  [[nodiscard]] DescriptionPointer describe_result(const Portal& portal);
  // These throw 26000 and 34000.
  [[nodiscard]] const StatementPointer& get_prepared_statement(std::string_view name) const;
  [[nodiscard]] const Portal& get_portal(std::string_view name,
                                         std::string_view noun = "cursor") const;

  // Throws 25P02 in a failed block, unless `statement` can end the failure.
  void reject_if_failed(const std::optional<sql::Statement>& statement);

 private:
  // These suspend if they read the catalog. The first also accepts a domain, and enforces it.
  sql::Value parse_parameter(sql::TypeId type, postgres::FieldValue bytes, postgres::Format format);
  sql::Value parse_base_value(sql::TypeId type, postgres::FieldValue bytes,
                              postgres::Format format);
  void store_statement(const std::string& name, StatementSource source, StatementUse use);
  // Locks the tables of `query`, which is the statement of `source` or that of its DECLARE.
  DescriptionPointer analyze_query(const sql::Statement& query, StatementSource& source,
                                   StatementUse use);
  // Returns the prepared statement `name`, analyzed again if the types of its literals may have
  // changed.
  StatementPointer revalidate_statement(std::string_view name);
  void set_statement(const std::string& name, StatementSource source);
  void note_statement_change(std::string_view name);
  void replace_literal_analysis(const std::string& name, std::optional<LiteralAnalysis> analysis);
  // Like Session::check_new_object(), for a statement or a portal with `source`.
  void check_new_object(std::string_view name, const StatementSource& source, std::size_t count,
                        std::string_view description);
  DescriptionPointer describe_command(const sql::Statement& statement,
                                      const std::vector<sql::TypeId>& parameter_types);

  SessionEnvironment& environment_;
  Session& session_;
};

// Returns nullptr unless `statement` is a session command of type T.
template <typename T>
const T* find_command(const sql::Statement& statement) {
  return statement.get_kind() == sql::StatementKind::kSessionCommand
             ? std::get_if<T>(&statement.get_session_command())
             : nullptr;
}

// Throws 0A000 if the result columns differ from those that the client was told.
void check_result_columns(const StatementSource& source,
                          const sql::StatementDescription& description);

std::vector<sql::Value> decode_stored_values(std::string_view bytes);
DescriptionPointer describe_stored_rows(const StoredRows& rows);
DescriptionPointer describe_show_command(const sql::ShowCommand& command);

}  // namespace holdfast

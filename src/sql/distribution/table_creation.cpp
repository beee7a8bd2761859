// CREATE TABLE AS in a distributed database. Its query runs like any other, every pair creates the
// empty table, and the rows are then written like those of any copied table.

#include <limits>

#include "common/scoped_assignment.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/distribution/distributed_execution.h"
#include "sql/distribution/row_forwarding.h"
#include "sql/distribution/split_plan.h"

namespace holdfast::sql {
namespace {

std::optional<RelationEntry> find_created_table(const ast::CreateTableAs& creation,
                                                ExecutionContext& context) {
  CatalogEditor editor(context);
  const ast::RelationName name = editor.qualify_new_name(creation.name);
  return editor.open_reader().find_relation(name.schema, name.name);
}

void insert_rows(ObjectId table_id, std::uint64_t row_count, std::string_view rows,
                 ExecutionContext& context) {
  StatementRuntime runtime(context);
  auto plan = std::make_shared<WritePlan>(*open_written_table(table_id, context));
  plan->domain_checks.clear();  // As in insert_query_rows().
  TableWriter writer(std::move(plan), runtime, nullptr);
  for (Row row(writer.get_table().columns.size()); row_count > 0; --row_count) {
    for (Value& value : row) read_stored_value(rows, value);
    writer.insert_row(row);
    runtime.check_interrupts();
  }
}

}  // namespace

Statement SqlProcessor::make_source_statement(const Statement& creation) {
  ast::Statement syntax = get_own_syntax(*creation.data_);
  syntax.node = ast::QueryPtr(find_table_creation(syntax)->query);
  // No cached plan has that id.
  auto shape = std::make_shared<StatementShape>(
      StatementShape{.id = std::numeric_limits<std::uint64_t>::max(), .syntax = std::move(syntax)});
  return Statement(std::make_shared<StatementData>(StatementData{
      .shape = std::move(shape), .has_shape_syntax = true, .text = creation.data_->text}));
}

ExecutionResult SqlProcessor::create_copied_table_as(
    const StatementCall& call, ExecutionContext& context,
    absl::FunctionRef<ExecutionResult()> create_empty_table) {
  const std::shared_ptr<const StatementShape> shape = call.statement.data_->shape;
  const ast::CreateTableAs& creation = *find_table_creation(shape->syntax);
  context.distribution->require_pair(kFirstPair);
  DataAccess& access = context.access;
  const auto find_table = [&] {
    return access.run_on_write_thread([&] { return find_created_table(creation, context); });
  };
  if (!creation.has_data || context.is_read_only || find_table()) return create_empty_table();

  // The query runs first, because the new table could hide one that it reads.
  EncodingSink sink(context);
  const std::uint64_t row_count = [&] {
    const ScopedAssignment gathering(context.distribution->gathers_keyed_queries, true);
    return execute_on_own_pair(make_source_statement(call.statement), call.parameter_types,
                               call.parameters, {}, context, sink)
        .row_count.value_or(0);
  }();
  ExecutionResult result = create_empty_table();
  if (!result.row_count) return result;  // Another transaction has created it meanwhile.
  access.advance_command();
  const ObjectId table_id = find_table().value().id;
  access.run_on_write_thread([&] { insert_rows(table_id, row_count, sink.take_rows(), context); });
  result.row_count = row_count;
  return result;
}

}  // namespace holdfast::sql

#pragma once

#include "sql/ddl/catalog_editor.h"

namespace holdfast::sql {

void create_sequence(CatalogEditor& editor, const ast::CreateSequence& statement);
void alter_sequence(CatalogEditor& editor, const ast::AlterSequence& statement);

// Creates the sequence of a serial or identity column, and makes nextval the column's default.
void create_column_sequence(CatalogEditor& editor, TableDefinition& table, ColumnNumber number,
                            ast::SequenceOptions options, IdentityKind identity);

// Returns the sequence of an identity column. Throws 55000 for another column.
SequenceDefinition& edit_identity_sequence(CatalogEditor& editor, const TableDefinition& table,
                                           const ColumnDefinition& column);

// Applies everything but the owner and the name. Throws 22023 for an invalid combination.
void apply_sequence_options(CatalogEditor& editor, SequenceDefinition& sequence,
                            const ast::SequenceOptions& options);
// Makes `value` the next value, unless the transaction rolls back.
void restart_sequence(DataAccess& access, SequenceDefinition& sequence, std::int64_t value);

void clear_sequence_owner(CatalogEditor& editor, SequenceDefinition& sequence);

}  // namespace holdfast::sql

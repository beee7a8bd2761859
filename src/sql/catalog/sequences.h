#pragma once

// The sequence functions. They ignore transactions, as in PostgreSQL.

#include "sql/catalog/catalog_reader.h"

namespace holdfast::sql {

// Reads the latest definition. Throws 42809 or 42P01 unless `id` is a sequence.
SequenceDefinition read_sequence(ObjectId id, DataAccess& access);

SequencePosition get_sequence_position(const SequenceDefinition& sequence, DataAccess& access);

// nextval. Throws 2200H at the end of the range, and 25006 in a read-only transaction.
std::int64_t advance_sequence(const SequenceDefinition& sequence, ExecutionContext& context);

// setval. Throws 22003 if `value` is out of range.
void set_sequence_position(const SequenceDefinition& sequence, std::int64_t value, bool is_called,
                           ExecutionContext& context);

}  // namespace holdfast::sql

#pragma once

// The sequence functions. As in PostgreSQL, a rollback does not undo them, and nextval and setval
// lock the sequence in ROW EXCLUSIVE mode.

#include "sql/catalog/catalog_reader.h"
#include "sql/functions/function.h"

namespace holdfast::sql {

// Reads the latest definition. Throws 42809 or 42P01 unless `id` is a sequence.
SequenceDefinition read_sequence(ObjectId id, DataAccess& access);

SequencePosition get_sequence_position(const SequenceDefinition& sequence, DataAccess& access);
// Returns whether `position` has consumed every value that `current_position` has.
bool is_position_ahead(const SequenceDefinition& sequence, SequencePosition position,
                       SequencePosition current_position);
// For a query that has the sequence in FROM. A snapshot reader takes no lock.
SequencePosition read_sequence_position(ObjectId id, ExecutionContext& context);

// Throws 42501 unless the role has one of `privileges`.
void check_sequence_privilege(const SequenceDefinition& sequence, PrivilegeSet privileges,
                              const ExecutionContext& context);

// nextval. Throws 2200H at the end of the range, and 25006 in a read-only transaction. The role
// needs one of `privileges`, unless that is 0.
std::int64_t advance_sequence(ObjectId id, PrivilegeSet privileges, ExecutionContext& context);
// Replaces nextval in the default of an identity column, for which the right to write suffices.
const Function& get_identity_function();

// setval. Throws 22003 if `value` is out of range.
void set_sequence_position(ObjectId id, std::int64_t value, bool is_called,
                           ExecutionContext& context);

// The rest is for a distributed database, and for the write thread.

struct SequenceAdvance;
struct SequenceAssignment;

// The increment decides which pair owns a value. So after its change, every pair continues from the
// last value of all pairs. `sequence` has its new counters.
void align_sequence_positions(const SequenceDefinition& sequence, std::int64_t old_increment,
                              ExecutionContext& context);

void run_operation(const SequenceAssignment& assignment, ExecutionContext& context);
// The origin passes an advance that has had an effect on to every pair.
void run_operation(const SequenceAdvance& advance, ExecutionContext& context);

}  // namespace holdfast::sql

#include "sql/distribution/returned_setvals.h"

#include <map>

#include "common/scoped_assignment.h"
#include "sql/catalog/authorizer.h"
#include "sql/catalog/sequences.h"

namespace holdfast::sql {
namespace {

// The pair that ran the call has checked the privilege.
void run_assignment(const SequenceAssignment& assignment, ExecutionContext& context) {
  const ScopedAssignment role(context.role_id, kInitialRoleId);
  context.access.run_on_write_thread([&] { run_operation(assignment, context); });
}

}  // namespace

void merge_assignment(const SequenceAssignment& assignment, ExecutionContext& context) {
  DistributionContext& distribution = *context.distribution;
  if (distribution.find_returned_assignment(assignment.sequence_id) == nullptr)
    return run_assignment(assignment, context);
  const SequenceDefinition sequence = read_sequence(assignment.sequence_id, context.access);
  if (!is_position_ahead(sequence, assignment.position,
                         get_sequence_position(sequence, context.access)))
    return;
  run_assignment(assignment, context);
  distribution.add_assignment(assignment, sequence.counter_id, context);
}

std::vector<RemoteOperation> take_returned_operations(ExecutionContext& context) {
  std::vector<RemoteOperation> operations;
  for (auto& entry : context.distribution->take_operations()) {
    if (auto* assignment = std::get_if<SequenceAssignment>(&entry.operation)) {
      assignment->position = get_sequence_position(
          read_sequence(assignment->sequence_id, context.access), context.access);
    }
    // See sequential_write.h.
    if (auto* overrides = std::get_if<SettingOverrides>(&entry.operation)) {
      if (!entry.settings) continue;
      overrides->values = *entry.settings;
    }
    operations.push_back(std::move(entry.operation));
  }
  return operations;
}

void run_returned_assignments(std::span<const RemoteOperation> operations,
                              ExecutionContext& context) {
  std::map<ObjectId, SequenceAssignment> assignments;
  for (const RemoteOperation& operation : operations) {
    const auto* assignment = std::get_if<SequenceAssignment>(&operation);
    if (assignment == nullptr) continue;
    const auto [entry, is_first] = assignments.try_emplace(assignment->sequence_id, *assignment);
    if (!is_first && is_position_ahead(read_sequence(entry->first, context.access),
                                       assignment->position, entry->second.position))
      entry->second = *assignment;
  }
  for (const auto& [id, assignment] : assignments) {
    context.distribution->add_assignment(assignment, read_sequence(id, context.access).counter_id,
                                         context);
    run_assignment(assignment, context);
  }
}

}  // namespace holdfast::sql

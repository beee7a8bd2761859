#include "sql/executor/row_logger.h"

namespace holdfast::sql {

void RowLogger::log_update(std::string_view old_key, std::span<const Value> old_row,
                           KeyValue new_entry, std::span<const Value> new_row) {
  if (!plan_.has_event(TriggerEvent::kUpdate)) return;
  const std::string old_value = encode_identity_value(old_row);
  const bool has_old_row =
      table_.replica_identity == ReplicaIdentity::kFull ||
      old_value != encode_identity_value(new_row) ||
      (old_key != new_entry.key && encode_identity_key(old_row) != encode_identity_key(new_row));
  log_change(TriggerEvent::kUpdate,
             has_old_row ? std::optional(KeyValue{old_key, old_value}) : std::nullopt, new_entry);
}

void RowLogger::log_delete(std::string_view old_key, std::span<const Value> old_row) {
  if (plan_.has_event(TriggerEvent::kDelete))
    log_change(TriggerEvent::kDelete, KeyValue{old_key, encode_identity_value(old_row)}, {});
}

Row RowLogger::copy_identity(std::span<const Value> row) const {
  Row identity(table_.columns.size());
  for (const ColumnNumber number : plan_.identity_columns)
    identity[get_column_index(number)] = row[get_column_index(number)];
  return identity;
}

std::string RowLogger::encode_identity_key(std::span<const Value> row) const {
  std::string key;
  format_.append_key(key, copy_identity(row));
  return key;
}

std::string RowLogger::encode_identity_value(std::span<const Value> row) const {
  std::string value;
  if (!plan_.is_identity_in_key) format_.append_value(value, copy_identity(row));
  return value;
}

void RowLogger::log_change(TriggerEvent event, std::optional<KeyValue> old_entry,
                           std::optional<KeyValue> new_entry) {
  constexpr std::size_t kMaxRetainedCapacity = 4096;  // A cached plan keeps its logger.
  plan_.check_event(event);
  buffer_.clear();
  append_encoded(
      buffer_, LoggedChange(LoggedRowChange{plan_.description->hash, event, old_entry, new_entry}));
  runtime_.get_access().get_writer().log_description(plan_.description);
  runtime_.get_access().get_writer().log_change(buffer_);
  if (buffer_.capacity() > kMaxRetainedCapacity) std::string().swap(buffer_);
}

}  // namespace holdfast::sql

#include "session/session.h"
#include "sql/copy/copy_from.h"

#include <fmt/core.h>

namespace holdfast {

namespace {

std::optional<Snapshot> pin_view(WorkerLink& link, const PortalPosition* position) {
  // A locking cursor reads the latest versions, so it keeps no old ones alive.
  if (position == nullptr || !position->view ||
      position->view->mode == sql::ConcurrencyMode::kTwoPhaseLocking) {
    return std::nullopt;
  }
  return link.pin_snapshot(position->view->snapshot_sequence);
}

}  // namespace

void Session::restore_primary_state(WorkerLink& link) {
  handle.emplace(link, id, transaction->block_state != BlockState::kIdle);
  if (identity->database) {
    using Role = sql::DistributionContext::Role;
    distribution = std::make_unique<sql::DistributionContext>(
        *identity->database, identity->is_routed ? Role::kOrigin : Role::kInspector);
  }
  if (const auto sequence = reply.find_snapshot_sequence())
    reply_snapshot_pin = std::make_shared<Snapshot>(link.pin_snapshot(*sequence));
  if (const auto sequence = replication->exported_sequence)
    exported_snapshot_pin = link.pin_snapshot(*sequence);
  if (transaction->block_state == BlockState::kIdle) return;
  if (transaction->snapshot_sequence)
    snapshot_pin = link.pin_snapshot(*transaction->snapshot_sequence);
  if (const auto sequence = sql::find_copy_snapshot(*copy_loader_state))
    copy_snapshot_pin = link.pin_snapshot(*sequence);
  if (routing->index_build) {
    distribution->index_build = routing->index_build;
    index_build_pin = link.pin_snapshot(routing->index_build->indexed_sequence);
  }
  for (const auto& [name, portal] : portals.get_slots()) {
    if (!portal.value.is_held ||
        portal.value.savepoint_serial > transaction->first_savepoint_serial) {
      transaction_portals[name] = pin_view(link, portal_positions.find(name));
    }
  }
}

void Session::store_portal(const std::string& name, Portal portal) {
  // A new serial shows that this held cursor is not from an earlier transaction.
  if (portal.is_held) ++counters.edit().savepoint_count;
  portal.savepoint_serial = counters->savepoint_count;
  portals.edit(name) = std::move(portal);
  transaction_portals.try_emplace(name);
}

void Session::set_portal_position(const std::string& name, const PortalPosition& position) {
  portal_positions.edit(name) = position;
  if (const auto entry = transaction_portals.find(name); entry != transaction_portals.end()) {
    entry->second = pin_view(handle->get_link(), &position);
  }
}

void Session::erase_portal_position(std::string_view name) {
  if (const PortalPosition* position = portal_positions.find(name)) {
    if (const std::optional<StoredRows>& rows = position->stored_rows)
      row_chunks.erase_range(rows->first_chunk_id, rows->end_chunk_id);
    row_segments.erase_range({position->query_number, {}}, {position->query_number + 1, {}});
    portal_positions.erase(name);
  }
}

void Session::fail_portal(const std::string& name) {
  if (portal_positions.find(name) == nullptr) return;
  erase_portal_position(name);
  set_portal_position(name, {});
}

void Session::close_portal(std::string_view name) {
  erase_portal_position(name);
  portals.erase(name);
  if (const auto entry = transaction_portals.find(name); entry != transaction_portals.end()) {
    transaction_portals.erase(entry);
  }
}

void Session::close_transaction_portals_if(const std::function<bool(const Portal&)>& should_close) {
  for (auto entry = transaction_portals.begin(); entry != transaction_portals.end();) {
    const std::string& name = (entry++)->first;
    if (should_close(*portals.find(name))) close_portal(name);
  }
}

const std::string* Session::find_unmaterialized_cursor(std::string_view first_name) const {
  for (auto entry = transaction_portals.lower_bound(first_name); entry != transaction_portals.end();
       ++entry) {
    const std::string& name = entry->first;
    const Portal& portal = *portals.find(name);
    if (portal.is_held && !portal.remote_pair && portal_positions.find(name)->view) return &name;
  }
  return nullptr;
}

void Session::forget_transaction() {
  savepoints.erase_from(0);
  unlocked_reads.erase_from(0);
  snapshot_reads.erase_from(0);
  transaction.reset();
  snapshot_pin.reset();
  if (index_build_pin) {
    routing.edit().index_build.reset();
    index_build_pin.reset();
  }
  if (distribution) distribution->index_build.reset();
  transaction_portals.clear();
}

std::string_view Session::get_query_text() const {
  // A window ends at a NUL; see request/script_window.h.
  if (progress->query && progress->query->window)
    return std::string_view(*query_text).substr(0, query_text->find('\0'));
  if (!query_text->empty()) return *query_text;
  std::string_view input = std::string_view(*request).substr(progress->query->message_offset);
  return postgres::decode_query(postgres::take_frontend_message(input).body);
}

void Session::update_measurements() {
  memory_charge.set_size(get_memory_size());
  const bool is_idle = transaction->block_state == BlockState::kIdle;
  store_relaxed(transaction_start_time, is_idle ? WallTime::max() : transaction->start_time);
  store_relaxed(global_transaction_id, routing->transaction_id);
  store_relaxed(lock_owner_id, routing->lock_owner_id);
  store_relaxed(has_distributed_ddl, routing->has_ddl);
}

void Session::drop_primary_state() {
  task = {};
  idle_timer.reset();
  snapshot_pin.reset();
  reply_snapshot_pin.reset();
  exported_snapshot_pin.reset();
  copy_snapshot_pin.reset();
  index_build_pin.reset();
  sender.reset();
  handle.reset();
  distribution.reset();
  has_unsent_notification = false;
  known_context_hash = 0;
  start_hook.unlink();
  idle_hook.unlink();
  transaction_portals.clear();

  parsed_script = {};
  latest_statement.reset();
  latest_text.clear();
  attempt.discard_attempt();
  queued_request.reset();
  has_direct_request = false;
  request_age = {};
  is_regenerating_reply = false;
}

void Session::check_object_count(std::size_t count, std::string_view description) {
  constexpr std::size_t kMaxObjectCount = 100'000;
  if (count >= kMaxObjectCount) {
    throw_sql_error(sqlstate::kProgramLimitExceeded,
                    fmt::format("session has more than {} {}", kMaxObjectCount, description));
  }
}

void Session::check_new_object(std::size_t count, std::string_view description) const {
  check_object_count(count, description);
  memory_charge.check_growth("session");
}

}  // namespace holdfast

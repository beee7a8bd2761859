#include "session/session.h"

#include <fmt/core.h>

namespace holdfast {

void Session::update_snapshot_pin(VersionStore& versions) {
  std::optional<Lsn> oldest_lsn = transaction->snapshot_lsn;
  for (const auto& [name, position] : portal_positions.get_slots()) {
    const std::optional<ReadView>& view = position.value.view;
    // A locking cursor reads the latest versions, so it keeps no old ones alive.
    if (!view || view->mode == sql::ConcurrencyMode::kTwoPhaseLocking) continue;
    oldest_lsn = std::min(oldest_lsn.value_or(view->snapshot_lsn), view->snapshot_lsn);
  }
  if (!oldest_lsn) {
    snapshot_pin.reset();
  } else if (!snapshot_pin || snapshot_pin->get_lsn() != *oldest_lsn) {
    snapshot_pin = versions.restore_snapshot(*oldest_lsn);
  }
}

void Session::close_portal(std::string_view name) {
  if (const PortalPosition* position = portal_positions.find(name)) {
    if (const std::optional<StoredRows>& rows = position->stored_rows) {
      for (std::uint64_t chunk_id = rows->first_chunk_id; chunk_id < rows->end_chunk_id;
           ++chunk_id) {
        row_chunks.erase(chunk_id);
      }
    }
    portal_positions.erase(name);
  }
  portals.erase(name);
}

void Session::close_portals_if(const std::function<bool(const Portal&)>& should_close) {
  for (auto slot = portals.get_slots().begin(); slot != portals.get_slots().end();) {
    const auto& [name, portal] = *slot++;
    if (should_close(portal.value)) close_portal(name);
  }
}

void Session::settle_advisory_locks(LockTable& locks) {
  if (!std::exchange(has_unsettled_advisory_locks, false)) return;
  locks.release_advisory_locks_if(id, [this](const LockRequest& lock) {
    return advisory_lock_counts.find(std::pair(std::string(lock.target.begin), lock.mode)) ==
           nullptr;
  });
}

void Session::drop_primary_state() {
  task = {};
  idle_timer.reset();
  snapshot_pin.reset();
  interrupts.clear_error();
  script.clear();
  has_unsettled_advisory_locks = false;
  queued_request.reset();
  early_cancel.reset();
  unrepeated_signal_count = 0;
  is_regenerating_reply = false;
  is_terminated = false;
}

void Session::check_new_object(std::size_t count, std::string_view description) const {
  constexpr std::size_t kMaxObjectCount = 100'000;
  if (count >= kMaxObjectCount) {
    throw_sql_error(sqlstate::kProgramLimitExceeded,
                    fmt::format("session has more than {} {}", kMaxObjectCount, description));
  }
  memory_charge.check_growth("session");
}

}  // namespace holdfast

#include "engine/listener_set.h"

#include <algorithm>

namespace holdfast {

void ListenerSet::update_membership(Session& session) {
  const bool is_listener = !session.has_ended && !session.settings->assigned.channels.empty();
  if (std::exchange(session.is_known_listener, is_listener) != is_listener) {
    session.may_have_notifications = true;
    listeners_.erase(session.id);
    if (is_listener) listeners_[session.id] = &session;
    has_listeners_ = !listeners_.empty();
    if (is_listener) send_hint_(session);
  }
  if (is_listener && session.may_have_notifications) schedule_hints();
}

void ListenerSet::announce_notifications(const std::set<std::string>& channels) {
  for (const auto& [id, session] : listeners_) {
    // The listeners of other channels advance later, so that the ring never overtakes them.
    session->may_have_notifications = true;
    const auto& own_channels = session->settings->assigned.channels;
    if (std::ranges::any_of(
            channels, [&](const std::string& channel) { return own_channels.contains(channel); }))
      send_hint_(*session);
  }
  schedule_hints();
}

void ListenerSet::clear() {
  for (const auto& [id, session] : std::exchange(listeners_, {})) {
    session->is_known_listener = false;
    session->may_have_notifications = true;
  }
  has_listeners_ = false;
  timer_.cancel();
}

void ListenerSet::schedule_hints() {
  constexpr Duration kHintInterval = std::chrono::milliseconds(250);
  if (!timer_.is_pending()) timer_.start_after(kHintInterval);
}

void ListenerSet::repeat_hints() {
  for (const auto& [id, session] : listeners_) {
    if (!session->may_have_notifications) continue;
    send_hint_(*session);
    schedule_hints();
  }
}

}  // namespace holdfast

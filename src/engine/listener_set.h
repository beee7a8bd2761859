#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <set>

#include "session/session.h"

namespace holdfast {

// The sessions of one worker that listen for notifications.
//
// Notifications travel in ordinary replies, so they are mirrored, resent and deduplicated like any
// other output. This class only asks the client of an idle session to send a request. It repeats
// that hint until the session has read the queue, so a hint may be lost, also in a takeover.
class ListenerSet {
 public:
  ListenerSet(EventLoop& loop, std::function<void(const Session&)> send_hint)
      : send_hint_(std::move(send_hint)), timer_(loop, [this] { repeat_hints(); }) {}

  // For any thread.
  [[nodiscard]] bool has_listeners() const { return has_listeners_; }

  // Follows each request of `session`, its adoption, and its end.
  void update_session(Session& session) {
    if (session.is_known_listener || !session.settings->assigned.channels.empty()) [[unlikely]]
      update_membership(session);
  }
  void announce_notifications(const std::set<std::string>& channels);
  void clear();

 private:
  void update_membership(Session& session);
  void schedule_hints();
  void repeat_hints();

  std::function<void(const Session&)> send_hint_;
  Timer timer_;
  std::map<SessionId, Session*> listeners_;
  std::atomic<bool> has_listeners_ = false;
};

}  // namespace holdfast

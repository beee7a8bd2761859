#pragma once

#include <algorithm>
#include <memory>

#include "gateway/cancel_registry.h"

namespace holdfast {

// What a login to a distributed database has produced.
struct DatabaseLogin {
  DatabaseClient& database;
  CancelRegistry& cancels;
  SystemEventLoop& loop;
  FirstSession first_session;
  postgres::BackendKeyData cancel_key;  // The application's, which no session has.
};

// A session of a distributed database that the former serving process has left.
struct InheritedLogin {
  DatabaseClient& database;
  CancelRegistry& cancels;
  SystemEventLoop& loop;
  RoutedSessionImage image;
  postgres::BackendKeyData cancel_key;
};

// The session of an application's connection: on one pair, or in a distributed database. See
// ClientSession for the functions.
class GatewaySession {
 public:
  GatewaySession(PairClient& client, SessionObserver& observer, const SessionHandle& handle)
      : pair_session_(client, observer) {
    pair_session_.resume_session(handle);
  }
  GatewaySession(PairClient& client, SessionObserver& observer, const DatabaseLogin& login)
      : pair_session_(client, observer),
        routed_(std::make_unique<Routed>(observer, login, login.first_session)) {}
  GatewaySession(PairClient& client, SessionObserver& observer, const InheritedLogin& login)
      : pair_session_(client, observer),
        routed_(std::make_unique<Routed>(observer, login, login.image)) {}

  void send_request(std::string_view payload) {
    has_been_used_ = true;
    routed_ ? routed_->session.send_request(payload) : pair_session_.send_request(payload);
  }
  void send_large_request(std::string payload) {
    has_been_used_ = true;
    routed_ ? routed_->session.send_request(payload)
            : pair_session_.send_large_request(std::move(payload));
  }
  void fetch_partial_reply() {
    routed_ ? routed_->session.fetch_partial_reply() : pair_session_.fetch_partial_reply();
  }

  void detach_session() {
    if (routed_) return routed_->session.detach_session();
    pair_session_.detach_session();
  }

  // Returns null in a distributed database.
  [[nodiscard]] ClientSession* find_pair_session() { return routed_ ? nullptr : &pair_session_; }
  [[nodiscard]] RoutedSession* find_routed_session() {
    return routed_ ? &routed_->session : nullptr;
  }
  // In a distributed database, these three return its first pair, no handle, and the gateway's key.
  [[nodiscard]] PairId get_pair_id() const { return pair_session_.get_client().get_pair_id(); }
  [[nodiscard]] const SessionHandle& get_handle() const { return pair_session_.get_handle(); }
  [[nodiscard]] postgres::BackendKeyData get_cancel_key() const {
    return routed_ ? routed_->cancel_key : postgres::BackendKeyData{};
  }
  [[nodiscard]] bool has_been_used() const { return has_been_used_; }
  [[nodiscard]] bool is_open() const {
    return routed_ ? routed_->session.is_open() : pair_session_.is_open();
  }
  [[nodiscard]] bool has_request() const {
    return routed_ ? routed_->session.has_request() : pair_session_.has_request();
  }
  [[nodiscard]] std::size_t get_request_size() const {
    return routed_ ? routed_->session.get_request_size() : pair_session_.get_request_size();
  }
  [[nodiscard]] bool uses_client(const PairClient& client) const {
    return routed_ ? routed_->session.uses_client(client) : &pair_session_.get_client() == &client;
  }

 private:
  struct Routed {
    Routed(SessionObserver& observer, const auto& login, const auto& origin)
        : session(login.database, observer, origin),
          cancels(login.cancels),
          cancel_key(login.cancel_key) {
      cancels.add_session(cancel_key, login.loop, session);
    }
    ~Routed() { cancels.remove_session(cancel_key); }

    RoutedSession session;
    CancelRegistry& cancels;
    postgres::BackendKeyData cancel_key;
  };

  ClientSession pair_session_;  // Unused if there is `routed_`.
  std::unique_ptr<Routed> routed_;
  bool has_been_used_ = false;
};

}  // namespace holdfast

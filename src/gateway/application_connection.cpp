#include "gateway/application_connection.h"

#include <string>
#include <utility>

#include "protocol/postgres_messages.h"

namespace holdfast {
namespace {

constexpr Duration kFinalOutputTimeout = std::chrono::seconds(60);
constexpr Duration kInputSilenceTimeout = std::chrono::milliseconds(250);

// Delivers the last output of a socket, and discards its input. An application that is writing an
// oversized message reads the error only afterwards, so the socket stays open while input arrives.
class ClosingConnection final : public ApplicationConnection {
 public:
  ClosingConnection(ConnectionSet& owner, std::unique_ptr<TcpSocket> socket, bool is_input_expected)
      : ApplicationConnection(owner, std::move(socket)), is_input_expected_(is_input_expected) {
    set_reading_paused(false);
    start_timeout(kFinalOutputTimeout);
  }

 private:
  void process_input(std::string_view& input) override {
    input = {};
    if (get_unsent_size() > 0) return;
    if (is_input_expected_ && get_owner().get_loop().get_time() < deadline_) {
      start_timeout(kInputSilenceTimeout);
    } else {
      finish_phase();
    }
  }

  bool is_input_expected_;
  TimePoint deadline_ = get_owner().get_loop().get_time() + kFinalOutputTimeout;
};

}  // namespace

ApplicationConnection::ApplicationConnection(ConnectionSet& owner,
                                             std::unique_ptr<TcpSocket> socket)
    : owner_(owner), socket_(std::move(socket)) {
  socket_->set_handlers({
      .on_data = [this](std::string_view bytes) { process_events(bytes); },
      .on_closed =
          [this](CloseReason) {
            socket_.reset();
            if (!outlives_socket(input_.get_bytes())) finish_phase();
            process_events();
          },
      .on_drained = [this] { process_events(); },
  });
}

void ApplicationConnection::process_events(std::string_view bytes) {
  bool is_input_invalid = false;
  if (!is_finished_) {
    input_.borrow_bytes(bytes);
    try {
      process_input(input_.get_bytes());
    } catch (const SqlException& exception) {
      fail_connection(exception.get_error());
      is_input_invalid = true;
    }
    if (owner_.get_drain_error() && !is_finished_ && input_.get_bytes().empty() && is_idle()) {
      fail_connection(*owner_.get_drain_error());
    }
  }
  if (!is_finished_) {
    input_.retain_bytes();
    return;
  }
  if (get_unsent_size() > 0) {
    owner_.add_connection<ClosingConnection>(release_socket(), is_input_invalid);
  }
  owner_.destroy_connection(*this);
}

void ApplicationConnection::fail_connection(const SqlError& error) {
  std::string output;
  postgres::append_error(output, error, postgres::Severity::kFatal);
  send_bytes(output);
  finish_phase();
}

void ApplicationConnection::send_bytes(std::string_view bytes) {
  if (socket_) socket_->send_bytes(bytes);
}

std::size_t ApplicationConnection::get_unsent_size() const {
  return socket_ ? socket_->get_unsent_size() : 0;
}

void ApplicationConnection::set_reading_paused(bool is_paused) {
  if (!socket_) return;
  if (is_paused) {
    socket_->pause_reading();
  } else {
    socket_->resume_reading();
  }
}

std::unique_ptr<TcpSocket> ApplicationConnection::release_socket() {
  finish_phase();
  return std::move(socket_);
}

void ApplicationConnection::start_timeout(Duration timeout) {
  timeout_timer_ = std::make_unique<Timer>(owner_.get_loop(), [this] {
    release_socket();
    process_events();
  });
  timeout_timer_->start_after(timeout);
}

void ConnectionSet::destroy_connection(ApplicationConnection& connection) {
  connections_.erase_and_dispose(connections_.iterator_to(connection),
                                 std::default_delete<ApplicationConnection>());
}

void ConnectionSet::start_draining(SqlError error) {
  drain_error_ = std::move(error);
  for (auto entry = connections_.begin(); entry != connections_.end();) (entry++)->process_events();
}

void ConnectionSet::fail_all_connections(const SqlError& error) {
  // Each step removes the first connection, and may add a closing one at the end.
  for (std::size_t count = connections_.size(); count > 0; --count) {
    ApplicationConnection& connection = connections_.front();
    connection.fail_connection(error);
    connection.process_events();
  }
}

}  // namespace holdfast

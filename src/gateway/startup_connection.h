#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/pair_client.h"
#include "gateway/application_connection.h"
#include "gateway/cancel_registry.h"
#include "gateway/gateway_session.h"
#include "protocol/postgres_startup.h"

namespace holdfast {

using PairClients = std::map<std::string, PairClient>;

// What the connections of one thread can log in to.
struct LoginTargets {
  SystemEventLoop& loop;
  CancelRegistry& cancels;
  PairClients pairs;
  std::map<std::string, DatabaseClient> databases;  // Those that span pairs.
  // The two maps have every name that etcd had at this time. Absent until etcd has answered.
  std::optional<std::chrono::steady_clock::time_point> directory_time;
};

struct StartupOptions {
  Duration timeout;
  std::optional<TlsContext> tls_context;  // Absent: SSLRequest is declined.
  bool is_tls_required = false;           // For a TCP login. A CancelRequest may be plaintext.
};

// A new connection, until it has logged in or delivered a CancelRequest. Its socket has the
// background priority, so that TLS handshakes do not delay sessions and heartbeats.
class StartupConnection final : public ApplicationConnection, private SessionObserver {
 public:
  StartupConnection(ConnectionSet& owner, std::unique_ptr<TcpSocket> socket, LoginTargets& targets,
                    Random& random, const StartupOptions& options);
  ~StartupConnection() override;

  [[nodiscard]] bool uses_client(const PairClient& client) const override;
  [[nodiscard]] bool is_logging_in() const override { return true; }

 private:
  // What the connection waits for.
  enum class Step {
    kStartupPacket,
    kSaslInitialResponse,
    kSaslResponse,
    kPairAnswer,
    kHandover,  // Nothing: the session is open.
  };

  struct PendingCall {
    PairClient* client;
    CallId call_id;
  };

  void process_input(std::string_view& input) override;
  [[nodiscard]] bool is_idle() const override { return step_ == Step::kStartupPacket; }
  [[nodiscard]] bool supports_handover() const override { return true; }
  bool outlives_socket(std::string_view input) override;
  // Audits a login that has failed before a node could do that.
  void record_failure(const SqlError& error) override;
  void handle_open_reply(const OpenReply& reply) override;
  void handle_reply(ReplyStatus status, std::string_view payload) override;

  // Returns false if the step needs more input or an answer.
  bool run_step(std::string_view& input);
  bool start_direct_tls(std::string_view& input);
  void answer_encryption_request(postgres::EncryptionRequest request, std::string_view input);
  void check_encryption() const;
  void start_login(postgres::StartupMessage message);
  void select_pair();
  void start_cancel(const postgres::BackendKeyData& key);
  void send_cancel(const postgres::BackendKeyData& key, const std::vector<PairClient*>& clients,
                   const std::function<void()>& on_unknown_key);
  void start_exchange(std::string_view body);
  // Returns whether the database name is unknown, and a read of etcd may still find it.
  [[nodiscard]] bool awaits_directory() const;
  // Waits while awaits_directory(). Throws 3D000 if the name stays unknown.
  void request_salt();
  void handle_salt(const EngineMessageView* answer);
  // Returns the messages of `payload` that are for the application, with its own cancel key.
  std::string prepare_database_login(const std::string& payload);
  void send_authentication(postgres::AuthenticationStep step, std::string_view data = {});

  LoginTargets& targets_;
  Random& random_;
  const StartupOptions& options_;
  Step step_ = Step::kStartupPacket;
  int encryption_request_count_ = 0;
  bool is_tls_direct_ = false;
  PairClient* client_ = nullptr;
  std::optional<std::string> client_host_;  // From the StartupMessage on.
  std::string user_;
  std::string database_name_;
  std::chrono::steady_clock::time_point exchange_start_time_;
  std::optional<Timer> directory_timer_;
  StartupParameters parameters_;
  std::optional<scram::ServerExchange> exchange_;
  std::optional<ClientSession> session_;
  std::optional<DatabaseLogin> database_login_;
  std::vector<PendingCall> calls_;
  std::size_t cancel_answer_count_ = 0;

  struct PendingCancel {
    TimePoint start_time;
    FileDescriptor socket_copy;  // A sender that has only shut down its output still waits.
  };
  std::shared_ptr<PendingCancel> cancel_;
};

}  // namespace holdfast

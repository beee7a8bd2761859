#include "subscriber/worker_host.h"

#include <fmt/core.h>

#include <mutex>
#include <thread>

#include "client/pair_client.h"
#include "io/system_random.h"
#include "io/tcp_network.h"
#include "protocol/cipher.h"
#include "protocol/digest.h"
#include "subscriber/quoting.h"
#include "subscriber/remote_publisher.h"
#include "subscriber/worker.h"

namespace holdfast::subscriber {
namespace {

constexpr Duration kUpdateInterval = std::chrono::milliseconds(50);

std::string derive_connection_key(const std::string& cluster_secret) {
  return compute_hmac(cluster_secret, "subscription connection");
}

SqlError make_decryption_error() {
  return {.sqlstate = sqlstate::kObjectNotInPrerequisiteState,
          .message =
              "the connection string was encrypted with another cluster secret; set it again "
              "with ALTER SUBSCRIPTION ... CONNECTION"};
}

// No default of a role or of the database may change what a worker's statements do.
StartupParameters make_parameters(const sql::SubscriptionDefinition& subscription) {
  return {
      {"application_name", fmt::format("holdfast subscription {}", to_integer(subscription.id))},
      {"client_min_messages", "error"},
      {"datestyle", "ISO, MDY"},
      {"default_transaction_isolation", "read committed"},
      {"default_transaction_read_only", "off"},
      {"extra_float_digits", "3"},
      {"idle_in_transaction_session_timeout", "0"},
      {"intervalstyle", "postgres"},
      {"lock_timeout", "0"},
      {"row_security", "off"},
      {"search_path", ""},
      {"session_replication_role", "replica"},
      {"statement_timeout", "0"}};
}

class WorkerHost final : public sql::SubscriptionHost {
 public:
  explicit WorkerHost(HostOptions options) : options_(std::move(options)) {}

  std::string encrypt_connection(const std::string& text) const override {
    check_connection_string(text);
    return encrypt_block(derive_connection_key(options_.client.cluster_secret.get_current()), text);
  }

  std::optional<std::string> decrypt_connection(const std::string& bytes) const override {
    for (const std::string& secret : options_.client.cluster_secret.list_accepted()) {
      if (auto text = decrypt_block(derive_connection_key(secret), bytes)) return text;
    }
    return std::nullopt;
  }

  std::unique_ptr<sql::Publisher> connect_to_publisher(
      const sql::SubscriptionDefinition& subscription,
      const std::atomic<bool>& is_cancelled) const override {
    const std::optional<std::string> text = decrypt_connection(subscription.encrypted_connection);
    if (!text) throw SqlException(make_decryption_error());
    return std::make_unique<RemotePublisher>(subscription, *text, is_cancelled);
  }

  void set_subscriptions(sql::SubscriptionSet set) override {
    const std::scoped_lock lock(mutex_);
    auto old_statuses = std::exchange(statuses_, {});
    for (const sql::SubscriptionDefinition& subscription : set.subscriptions) {
      statuses_.insert(old_statuses.extract(subscription.id));
      statuses_.try_emplace(subscription.id, std::make_shared<SharedStatus>());
    }
    set_ = std::move(set);
    if (statuses_.empty() || thread_.joinable()) return;
    thread_ = std::jthread([this](std::stop_token token) {
      pthread_setname_np(pthread_self(), "subscriber");
      Supervisor(*this, std::move(token)).run_until_stopped();
    });
  }

  sql::SubscriptionStatus get_status(sql::ObjectId subscription_id) const override {
    const std::scoped_lock lock(mutex_);
    const auto entry = statuses_.find(subscription_id);
    return entry != statuses_.end() ? entry->second->get() : sql::SubscriptionStatus();
  }

 private:
  // Starts and stops the workers, and relays their requests to the node.
  class Supervisor {
   public:
    Supervisor(WorkerHost& host, std::stop_token stop_token)
        : host_(host), stop_token_(std::move(stop_token)) {}

    void run_until_stopped() {
      timer_.start_soon();
      loop_.run_until_stopped();
    }

   private:
    struct Worker {
      std::pair<std::uint32_t, sql::RoleId> version_and_owner;
      std::atomic<bool> is_cancelled = false;
      bool is_reencrypting = false;
      std::future<void> thread;
    };

    void update_workers() {
      timer_.start_after(kUpdateInterval);
      const std::scoped_lock lock(host_.mutex_);
      const sql::Subscriptions& subscriptions = host_.set_.subscriptions;
      for (auto& [id, worker] : workers_) {
        const auto current = std::ranges::find(subscriptions, id, &sql::SubscriptionDefinition::id);
        if (stop_token_.stop_requested() || current == subscriptions.end() ||
            worker.version_and_owner != std::pair(current->version, host_.set_.owner_id) ||
            worker.is_reencrypting != has_old_secret(*current))
          worker.is_cancelled = true;
      }
      std::erase_if(workers_, [](const auto& entry) {
        return entry.second.is_cancelled &&
               entry.second.thread.wait_for(Duration::zero()) == std::future_status::ready;
      });
      if (stop_token_.stop_requested()) {
        // The callbacks that close the workers' sessions run first.
        if (workers_.empty()) loop_.post_callback([this] { loop_.request_stop(); });
        return;
      }
      for (const sql::SubscriptionDefinition& subscription : subscriptions) {
        if (!workers_.contains(subscription.id)) start_worker(subscription);
      }
    }

    [[nodiscard]] bool has_old_secret(const sql::SubscriptionDefinition& subscription) const {
      const std::vector<std::string> secrets = options_.client.cluster_secret.list_accepted();
      return secrets.size() > 1 && !decrypt_block(derive_connection_key(secrets.front()),
                                                  subscription.encrypted_connection);
    }

    void start_worker(const sql::SubscriptionDefinition& subscription) {
      const sql::SubscriptionSet& set = host_.set_;
      Worker& worker = workers_[subscription.id];
      worker.version_and_owner = {subscription.version, set.owner_id};
      worker.is_reencrypting = has_old_secret(subscription);
      const auto text = host_.decrypt_connection(subscription.encrypted_connection);
      const LocalLogin login{loop_, client_, options_.user, options_.password,
                             make_parameters(subscription)};
      WorkerContext context{
          subscription,        text.value_or(""),   login, host_.statuses_.at(subscription.id),
          worker.is_cancelled, options_.error_count};
      context.login.parameters[sql::kSubscriptionRoleParameter] =
          subscription.runs_as_administrator
              ? fmt::format("{} {}", to_integer(sql::kInitialRoleId), options_.user)
              : fmt::format("{} {}", to_integer(set.owner_id), set.owner_name);
      context.login.parameters[sql::kSubscriptionLabelParameter] = context.format_label();
      worker.thread = std::async(std::launch::async, [=, is_reencrypting = worker.is_reencrypting] {
        if (!text) {
          context.report_error(make_decryption_error(),
                               &sql::SubscriptionStatus::apply_error_count);
        } else if (is_reencrypting) {
          alter_subscription(context, login, "CONNECTION " + quote_literal(*text));
        } else if (context.subscription.is_enabled) {
          run_worker(context, login);
        }
      });
    }

    WorkerHost& host_;
    const HostOptions& options_ = host_.options_;
    std::stop_token stop_token_;
    SystemEventLoop loop_;
    TcpNetwork network_{loop_, options_.tls_directory};
    SystemRandom random_;
    PairClient client_{loop_, network_, random_, options_.client};
    std::map<sql::ObjectId, Worker> workers_;
    Timer timer_{loop_, [this] { update_workers(); }};
  };

  const HostOptions options_;
  mutable std::mutex mutex_;  // Guards the next two members.
  sql::SubscriptionSet set_;
  std::map<sql::ObjectId, std::shared_ptr<SharedStatus>> statuses_;
  std::jthread thread_;
};

}  // namespace

std::shared_ptr<sql::SubscriptionHost> make_worker_host(HostOptions options) {
  return std::make_shared<WorkerHost>(std::move(options));
}

}  // namespace holdfast::subscriber

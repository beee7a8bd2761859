#include "simulation/workload.h"

#include <fmt/format.h>

#include <algorithm>

#include "simulation/statement_probes.h"

namespace holdfast::testing {
namespace {

using std::chrono::milliseconds;

constexpr const char* kSelectAccounts = "SELECT id, balance, version FROM accounts ORDER BY id";
constexpr std::size_t kCursorColumnCount = 8;
constexpr Duration kPollInterval = milliseconds(10);
// The standby wait timeout of 5 s, on a clock that may be fast.
constexpr Duration kMinRefusalLatency = milliseconds(4850);

// Ends a transaction after an expected error, or after a violation has been reported.
struct TransactionAborted {};

Accounts decode_accounts(const QueryResult& result) {
  Accounts accounts;
  for (const auto& row : result.rows) accounts[row.at(0)] = {row.at(1), row.at(2)};
  return accounts;
}

}  // namespace

// One session and its transaction in progress.
class Workload::Agent {
 public:
  Agent(Workload& workload, ClientProcess& process, const std::string& name, PauseFunction pause)
      : workload_(workload),
        world_(workload.world_),
        checker_(workload.checker_),
        process_(process),
        name_(name),
        connection_(world_, process, name, std::move(pause)) {}

  void run_transfer() {
    entry_id_ = ++workload_.last_entry_id_;
    locked_accounts_.clear();
    transaction_id_.reset();
    recovery_count_ = world_.recovery_count;
    try {
      run_transfer_statements();
    } catch (const TransactionAborted&) {
      locked_accounts_.clear();
    }
    if (connection_.is_open() && is_in_transaction_) connection_.run_query("ROLLBACK");
    is_in_transaction_ = false;
    if (transaction_id_) check_transaction_status();
  }

  void run_commit_probe() {
    sleep_between(milliseconds(10), milliseconds(40));
    entry_id_ = ++workload_.last_entry_id_;
    const QueryResult result = run_commit({make_insert()}, "INSERT 0 1");
    Duration& max_latency = workload_.statistics.max_commit_latency;
    max_latency = std::max(max_latency, result.latency);
  }

  void run_read_probe() {
    sleep_between(milliseconds(20), milliseconds(200));
    const std::vector<std::int64_t> known_versions = checker_.get_known_versions();
    const QueryResult result = connection_.run_query(kSelectAccounts);
    if (check_result(result, kSelectAccounts)) {
      checker_.record_snapshot(decode_accounts(result), known_versions);
    }
  }

  void run_visibility_probe() {
    sleep_between(milliseconds(2), milliseconds(40));
    const std::optional<std::int64_t> entry_id = checker_.get_last_entry_id();
    if (!entry_id) return;
    const std::string text = "SELECT id FROM ledger WHERE id = $1";
    const QueryResult result = connection_.run_query(text, {*entry_id});
    if (check_result(result, text) && result.rows.empty()) {
      world_.report_violation(fmt::format("acknowledged commit {} is not visible", *entry_id));
    }
  }

 private:
  void run_transfer_statements() {
    SeededRandom& random = process_.random;
    const std::int64_t source_id = random.generate_between(0, kAccountCount - 1);
    const std::int64_t target_id =
        (source_id + random.generate_between(1, kAccountCount - 1)) % kAccountCount;
    const std::int64_t amount = random.generate_between(1, 1'000'000);
    is_in_transaction_ = true;
    run_statement("BEGIN");
    if (random.generate_bool(0.3)) {
      transaction_id_ = run_statement("SELECT txid_current()").rows.at(0).at(0);
      checker_.record_transaction_id(*transaction_id_);
    }
    lock_account(source_id);
    change_balance(source_id, -amount);
    const bool has_cursor = random.generate_bool(0.4);
    if (has_cursor) {
      // Three or more of these rows are regenerated after a takeover, and fewer are mirrored.
      run_statement(
          fmt::format("DECLARE page CURSOR FOR SELECT {} FROM seats ORDER BY seats.id",
                      fmt::join(std::vector<std::string>(kCursorColumnCount, "id"), ", ")));
    }
    next_seat_id_ = 0;
    if (has_cursor) fetch_seats();
    if (random.generate_bool(0.2)) {
      const std::vector<SqlStatement> statements = {
          {"SAVEPOINT attempt"},
          {"DELETE FROM accounts WHERE id = $1", {source_id}},
          {"ROLLBACK TO SAVEPOINT attempt"}};
      if (random.generate_bool(0.5)) {
        run_pipeline(statements);
      } else {
        for (const SqlStatement& statement : statements) run_pipeline({statement});
      }
    }
    lock_account(target_id);
    change_balance(target_id, amount);
    if (has_cursor) fetch_seats();
    const bool is_commit_pipelined = random.generate_bool(0.3);
    if (!is_commit_pipelined) run_pipeline({make_insert()});
    expect_account(
        source_id,
        run_statement("SELECT id, balance, version FROM accounts WHERE id = $1", {source_id}));
    if (random.generate_bool(0.15)) return;
    sleep_between(Duration(50), milliseconds(100));
    std::vector<SqlStatement> statements;
    if (is_commit_pipelined) statements.push_back(make_insert());
    if (random.generate_bool(0.25)) return run_two_phase_commit(std::move(statements));
    statements.push_back({"COMMIT"});
    run_commit(statements, "COMMIT");
    is_in_transaction_ = false;
  }

  // Ends the transaction after `statements`, with a new session if the old one is lost.
  void run_two_phase_commit(std::vector<SqlStatement> statements) {
    // No row has a negative id, so only the logged lock can protect this range after a recovery.
    const std::int64_t locked_id = -2 * entry_id_;
    run_statement("SELECT id FROM ledger WHERE id BETWEEN $1 AND $2", {locked_id, locked_id + 1});
    statements.push_back({fmt::format("PREPARE TRANSACTION '{}'", entry_id_)});
    const bool is_prepared =
        run_refusable(statements, "PREPARE TRANSACTION").command_tag == "PREPARE TRANSACTION";
    is_in_transaction_ = false;
    if (!is_prepared) return;
    for (const auto& [account_id, state] : locked_accounts_) {
      workload_.lock_holders_.at(account_id) = entry_id_;
    }

    const std::string command =
        process_.random.generate_bool(0.8) ? "COMMIT PREPARED" : "ROLLBACK PREPARED";
    for (QueryResult result; result.command_tag != command;) {
      sleep_between(Duration(50), milliseconds(200));
      check_prepared_locks(locked_id);
      result = connection_.run_query(fmt::format("{} '{}'", command, entry_id_));
      if (!check_result(result, command) && connection_.is_open()) return;
    }
    if (command == "COMMIT PREPARED") checker_.record_commit(entry_id_, locked_accounts_);
  }

  void check_prepared_locks(std::int64_t locked_id) {
    const QueryResult result =
        connection_.run_query("SELECT id FROM ledger WHERE id = $1 FOR UPDATE NOWAIT", {locked_id});
    const bool holds_accounts = std::ranges::all_of(locked_accounts_, [&](const auto& entry) {
      return workload_.lock_holders_.at(entry.first) == entry_id_;
    });
    if (!holds_accounts || (connection_.is_open() && result.sqlstate != "55P03")) {
      world_.report_violation(fmt::format("prepared transaction {} has lost a lock", entry_id_));
    }
  }

  void check_transaction_status() {
    const std::string text = fmt::format(
        "SELECT CASE txid_status({}) WHEN 'committed' THEN 1 WHEN 'aborted' THEN 0 ELSE -1 END",
        *transaction_id_);
    QueryResult result;
    do {
      result = connection_.run_query(text);
    } while (!check_result(result, text) && !connection_.is_open());
    const std::int64_t expected_status = checker_.has_committed(entry_id_) ? 1 : 0;
    const std::int64_t status = result.rows.empty() ? -1 : result.rows.front().at(0);
    // A recovery may follow a forced promotion, or start from an old disk.
    const bool may_be_unknown = expected_status == 0 && world_.recovery_count != recovery_count_;
    if (status != expected_status && (status != -1 || !may_be_unknown)) {
      world_.report_violation(fmt::format("txid_status() of transaction {} is not \"{}\"",
                                          entry_id_,
                                          expected_status == 1 ? "committed" : "aborted"));
    }
  }

  void lock_account(std::int64_t account_id) {
    const std::vector<std::int64_t> known_versions = checker_.get_known_versions();
    const Accounts accounts = decode_accounts(run_statement(
        "SELECT id, balance, version FROM accounts WHERE id = $1 FOR UPDATE", {account_id}));
    if (!accounts.contains(account_id)) abort_with_violation("an account is missing");
    checker_.record_read(accounts, known_versions);
    locked_accounts_[account_id] = accounts.at(account_id);
    if (!connection_.is_superseded()) workload_.lock_holders_.at(account_id) = entry_id_;
  }

  // A statement that ran twice or was lost shows in the version.
  void change_balance(std::int64_t account_id, std::int64_t amount) {
    const QueryResult result = run_statement(
        "UPDATE accounts SET balance = balance + $1, version = version + 1 "
        "WHERE id = $2 RETURNING id, balance, version",
        {amount, account_id});
    locked_accounts_.at(account_id).balance += amount;
    ++locked_accounts_.at(account_id).version;
    expect_account(account_id, result);
  }

  void expect_account(std::int64_t account_id, const QueryResult& result) {
    if (decode_accounts(result) != Accounts{{account_id, locked_accounts_.at(account_id)}}) {
      abort_with_violation(fmt::format("account {} lacks the transaction's own write", account_id));
    }
  }

  void fetch_seats() {
    std::vector<std::vector<std::int64_t>> expected_rows(process_.random.generate_between(1, 5));
    for (auto& row : expected_rows) row.assign(kCursorColumnCount, next_seat_id_++);
    if (run_statement(fmt::format("FETCH {} FROM page", expected_rows.size())).rows !=
        expected_rows) {
      abort_with_violation("the cursor lost its position");
    }
  }

  SqlStatement make_insert() {
    const std::size_t size =
        process_.random.generate_bool(0.05) ? world_.generate_magnitude(1000, 60'000) : 40;
    return {"INSERT INTO ledger VALUES ($1, $2)", {entry_id_, std::string(size, 'x')}};
  }

  QueryResult run_statement(const std::string& text, std::vector<SqlParameter> parameters = {}) {
    return run_pipeline({{text, std::move(parameters)}});
  }

  QueryResult run_pipeline(const std::vector<SqlStatement>& statements) {
    sleep_between(Duration(50), milliseconds(100));
    QueryResult result = connection_.run_pipeline(statements);
    if (result.sqlstate == "40P01") {
      ++workload_.statistics.deadlock_count;
      throw TransactionAborted{};
    }
    if (!check_result(result, statements.front().text)) throw TransactionAborted{};
    for (const auto& [account_id, state] : locked_accounts_) {
      if (!connection_.is_superseded() && workload_.lock_holders_.at(account_id) != entry_id_) {
        abort_with_violation(fmt::format("the lock on account {} was granted twice", account_id));
      }
    }
    return result;
  }

  QueryResult run_commit(const std::vector<SqlStatement>& statements,
                         std::string_view expected_tag) {
    QueryResult result = run_refusable(statements, expected_tag);
    if (result.command_tag == expected_tag && result.sqlstate != "40000") {
      checker_.record_commit(entry_id_, locked_accounts_);
    }
    return result;
  }

  // The outcome is definite also if the session has ended: the reply then precedes the error.
  QueryResult run_refusable(const std::vector<SqlStatement>& statements,
                            std::string_view expected_tag) {
    QueryResult result = connection_.run_pipeline(statements);
    if (result.sqlstate == "40000") {
      ++workload_.statistics.refusal_count;
      if (result.latency < kMinRefusalLatency) {
        world_.report_violation(fmt::format("{}: commit {} was refused after only {} us", name_,
                                            entry_id_, result.latency.count()));
      }
      return result;
    }
    if (check_result(result, statements.back().text) && result.command_tag != expected_tag) {
      world_.report_violation(fmt::format("{}: commit {} completed with the tag \"{}\"", name_,
                                          entry_id_, result.command_tag));
    }
    return result;
  }

  // Returns whether the statement succeeded. SqlConnection judges the end of a session.
  bool check_result(const QueryResult& result, const std::string& text) {
    if (!connection_.is_open()) {
      ++workload_.statistics.lost_session_count;
    } else if (!result.sqlstate.empty()) {
      world_.report_violation(fmt::format("{}: \"{:.100}\" failed with {}: {}", name_, text,
                                          result.sqlstate, result.error_message));
    }
    return result.sqlstate.empty();
  }

  [[noreturn]] void abort_with_violation(const std::string& description) {
    world_.report_violation(fmt::format("{} in transaction {}: {}", name_, entry_id_, description));
    throw TransactionAborted{};
  }

  void sleep_between(Duration minimum, Duration maximum) {
    workload_.sleep_between(process_, minimum, maximum);
  }

  Workload& workload_;
  SimulatedWorld& world_;
  HistoryChecker& checker_;
  ClientProcess& process_;
  std::string name_;
  SqlConnection connection_;
  bool is_in_transaction_ = false;
  std::int64_t entry_id_ = 0;
  std::optional<std::int64_t> transaction_id_;
  std::uint64_t recovery_count_ = 0;  // At the start of the transaction.
  std::int64_t next_seat_id_ = 0;
  Accounts locked_accounts_;  // With this transaction's writes.
};

Workload::Workload(SimulatedWorld& world, const SimulatedPair& pair)
    : world_(world), checker_(world), lock_holders_(kAccountCount) {
  std::vector<std::string> addresses;
  for (const auto& node : pair.nodes) {
    addresses.push_back(node->get_client_address());
    pinned_clients_.emplace(
        node->get_name(), std::make_unique<ClientProcess>(world, "probe-" + node->get_name(),
                                                          std::vector{node->get_client_address()}));
  }
  for (const char* host : {"app0", "app1"}) {
    clients_.push_back(std::make_unique<ClientProcess>(world, host, addresses));
  }
}

template <typename Probe>
void Workload::start_probe(ClientProcess& process) {
  session_tasks_.push_back(process.scheduler.start_task([this, &process] {
    Probe probe(world_, process,
                [&] { sleep_between(process, milliseconds(2), milliseconds(200)); });
    while (!is_finishing_) probe.run_round();
  }));
}

void Workload::sleep_between(ClientProcess& process, Duration minimum, Duration maximum) {
  process.scheduler.sleep_for(world_.generate_duration(minimum, maximum));
  while (is_held_) process.scheduler.sleep_for(kPollInterval);
}

void Workload::start_sessions() {
  control_task_ = clients_.front()->scheduler.start_task([this] {
    create_tables();
    session_tasks_.push_back(start_agent(*clients_.front(), &Agent::run_commit_probe));
    session_tasks_.push_back(start_agent(*clients_.back(), &Agent::run_visibility_probe));
    for (auto count = world_.random.generate_between(3, 8); count > 0; --count) {
      session_tasks_.push_back(start_agent(*clients_[count % clients_.size()], &Agent::run_transfer,
                                           RequestMode::kManyRequests));
    }
    start_probe<QueueProbe>(*clients_.front());
    start_probe<BulkProbe>(*clients_.back());
    start_probe<PipelineProbe>(*clients_.front());
    for (const auto& [node_name, client] : pinned_clients_) {
      read_probe_tasks_[node_name] = start_agent(*client, &Agent::run_read_probe);
    }
  });
}

void Workload::create_tables() {
  constexpr std::int64_t kSeatCount = 10;
  std::vector<std::string> statements = {
      "BEGIN", "CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, version bigint)",
      "CREATE TABLE ledger (id bigint PRIMARY KEY, note text)",
      "CREATE TABLE seats (id int PRIMARY KEY)"};
  for (std::int64_t id = 0; id < kAccountCount; ++id) {
    statements.push_back(
        fmt::format("INSERT INTO accounts VALUES ({}, {}, 0)", id, kInitialBalance));
  }
  for (std::int64_t id = 0; id < kSeatCount; ++id) {
    statements.push_back(fmt::format("INSERT INTO seats VALUES ({})", id));
  }
  std::ranges::move(make_probe_schema(), std::back_inserter(statements));
  statements.emplace_back("COMMIT");
  SqlConnection connection(world_, *clients_.front(), "setup");
  for (const std::string& text : statements) {
    if (const QueryResult result = connection.run_query(text); !result.sqlstate.empty()) {
      world_.report_violation(fmt::format("\"{}\" failed: {}", text, result.error_message));
    }
  }
}

Task Workload::start_agent(ClientProcess& process, void (Agent::*run_step)(), RequestMode mode) {
  const std::string name = fmt::format("agent{}@{}", agent_count_++, process.host);
  PauseFunction pause;
  if (mode == RequestMode::kManyRequests) {
    pause = [this, &process] { sleep_between(process, Duration(50), milliseconds(50)); };
  }
  return process.scheduler.start_task([this, &process, name, pause, run_step] {
    Agent agent(*this, process, name, pause);
    while (!is_finishing_) (agent.*run_step)();
  });
}

void Workload::set_held(bool is_held) { is_held_ = is_held; }

void Workload::finish_sessions() {
  is_finishing_ = true;
  control_task_ = clients_.front()->scheduler.start_task([this] {
    while (std::ranges::any_of(session_tasks_, &Task::is_active)) {
      clients_.front()->scheduler.sleep_for(kPollInterval);
    }
    check_tables();
    has_finished_ = true;
  });
}

void Workload::check_tables() {
  SqlConnection connection(world_, *clients_.front(), "checker");
  const Accounts accounts = decode_accounts(connection.run_query(kSelectAccounts));
  std::set<std::int64_t> entry_ids;
  for (const auto& row : connection.run_query("SELECT id FROM ledger").rows) {
    entry_ids.insert(row.at(0));
  }
  checker_.check_final_state(accounts, entry_ids);
  for (const auto& row : connection.run_query("SELECT gid::bigint FROM pg_prepared_xacts").rows) {
    world_.report_violation(fmt::format("transaction {} is still prepared", row.at(0)));
  }
}

std::vector<std::string> Workload::get_client_hosts() const {
  std::vector<std::string> hosts;
  hosts.reserve(clients_.size());
  for (const auto& client : clients_) hosts.push_back(client->host);
  return hosts;
}

}  // namespace holdfast::testing

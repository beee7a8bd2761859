// CommittedLogReader, against what clients were told by the engine that wrote the log.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <map>

#include "txn/committed_log_reader.h"
#include "txn/system_trees.h"
#include "unit/engine/test_session.h"

namespace holdfast::testing {
namespace {

using namespace std::chrono_literals;

// A transaction's id, or 0, and the names of the rows that it has inserted.
using Sale = std::pair<std::uint64_t, std::string>;

// Runs overlapping transactions that end in every possible way.
class SaleWorkload {
 public:
  explicit SaleWorkload(std::uint64_t seed) : pair(seed), random_(seed) {
    open_sessions();
    run_query(agents_.front(), "CREATE TABLE sales (name text)");
    for (int count = 0; count < 300; ++count) {
      run_step(agents_[random_.generate_below(agents_.size())]);
    }
    pair.loop.run_for(1s);
  }

  EnginePair pair;
  std::vector<Sale> acknowledged_sales;
  std::size_t refusal_count = 0;

 private:
  struct Agent {
    TestSession session;
    std::optional<Sale> sale;
  };

  void open_sessions() {
    agents_.clear();
    while (agents_.size() < 3) agents_.push_back({TestSession(pair), {}});
  }

  std::string run_query(Agent& agent, std::string_view text) {
    pair.takeover_probability = 0.02;
    agent.session.send_query(text);
    std::string result = agent.session.wait_for_result(60s);
    pair.takeover_probability = 0;
    EXPECT_EQ(result.find("E:"), std::string::npos) << text << ": " << result;
    return result;
  }

  std::string insert_row(Agent& agent) {
    std::string name = fmt::format("<{}>", ++row_count_);
    run_query(agent, fmt::format("INSERT INTO sales VALUES ('{}')", name));
    return name;
  }

  void assign_id(Agent& agent) {
    const std::string result = run_query(agent, "SELECT txid_current()");
    agent.sale->first = std::stoull(result.substr(result.find("D:") + 2));
  }

  // Returns whether `command` succeeded. Its first commit record may be voided.
  bool run_commit(Agent& agent, const std::string& command, bool can_be_refused) {
    if (random_.generate_bool(0.6)) return run_query(agent, command).starts_with("C:");
    const bool is_refused = can_be_refused && random_.generate_bool(0.5);
    pair.is_publication_enabled = false;
    EXPECT_EQ(agent.session.run_query(command), "(waiting)");
    pair.set_commits_enabled(!is_refused);
    pair.take_over();
    pair.is_publication_enabled = true;
    EXPECT_TRUE(agent.session.wait_for_result(60s).starts_with(is_refused ? "E:40000" : "C:"));
    pair.set_commits_enabled(true);
    refusal_count += is_refused ? 1 : 0;
    return !is_refused;
  }

  void run_idle_step(Agent& agent) {
    if (!prepared_sales_.empty() && random_.generate_bool(0.3)) {
      const auto entry = prepared_sales_.extract(prepared_sales_.begin());
      const bool commits = random_.generate_bool(0.7);
      run_commit(agent,
                 fmt::format("{} PREPARED '{}'", commits ? "COMMIT" : "ROLLBACK", entry.key()),
                 /*can_be_refused=*/false);
      if (commits) acknowledged_sales.emplace_back(entry.key(), entry.mapped());
    } else if (random_.generate_bool(0.05)) {
      pair.take_over(EpochKind::kRecovery);
      open_sessions();
    } else {
      run_query(agent,
                random_.generate_bool(0.5) ? "BEGIN" : "BEGIN ISOLATION LEVEL READ COMMITTED");
      agent.sale = Sale(0, insert_row(agent));
      if (random_.generate_bool(0.5)) assign_id(agent);
    }
  }

  void run_step(Agent& agent) {
    if (!agent.sale) return run_idle_step(agent);
    switch (random_.generate_below(6)) {
      case 0:
        agent.sale->second += insert_row(agent);
        return;
      case 1:
        run_query(agent, "SAVEPOINT s");
        insert_row(agent);
        run_query(agent, "ROLLBACK TO s");
        return;
      case 2:
        run_query(agent, "ROLLBACK");
        break;
      case 3:
        assign_id(agent);
        if (run_commit(agent, fmt::format("PREPARE TRANSACTION '{}'", agent.sale->first),
                       /*can_be_refused=*/true)) {
          prepared_sales_.insert(*agent.sale);
        }
        break;
      default:
        if (run_commit(agent, "COMMIT", /*can_be_refused=*/true))
          acknowledged_sales.push_back(*agent.sale);
    }
    agent.sale.reset();
  }

  SeededRandom random_;
  std::deque<Agent> agents_;
  std::map<std::uint64_t, std::string> prepared_sales_;
  std::uint64_t row_count_ = 0;
};

// Buffers rows by write set, as a change feed does.
struct SaleCollector {
  void add_entry(const SettledEntry& settled) {
    for (Decoder decoder(settled.entry.payload); !decoder.is_at_end();) {
      const auto record = decode_value<DataRecord>(decoder.read_value<Record>().body);
      const auto* write = std::get_if<WriteRecord>(&record);
      if (write == nullptr || write->tree_id < kFirstUserTree) continue;
      names_by_write_id[write->write_id] += write->payload->substr(write->payload->rfind('<'));
    }
    if (settled.timestamp || !settled.transactions.empty()) {
      EXPECT_GT(settled.timestamp, std::exchange(last_timestamp, settled.timestamp));
    }
    for (const WriteId write_id : settled.undone_write_ids) names_by_write_id.erase(write_id);
    for (const CommittedTransaction& transaction : settled.transactions) {
      std::string names;
      for (const WriteId write_id : transaction.write_ids) {
        if (const auto entry = names_by_write_id.extract(write_id)) names += entry.mapped();
      }
      if (!names.empty()) sales.emplace_back(to_integer(transaction.transaction_id), names);
    }
  }

  std::map<WriteId, std::string> names_by_write_id;
  std::optional<WallTime> last_timestamp;
  std::vector<Sale> sales;
};

TEST(CommittedLogTest, ReturnsExactlyTheAcknowledgedTransactionsOfAGrowingLog) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    SaleWorkload workload(seed);
    EnginePair& pair = workload.pair;
    SeededRandom random(seed);
    SaleCollector collector;
    DiskContent content;
    SimulatedDisk disk(pair.scheduler, content);
    pair.run_task([&] {
      WriteAheadLog wal(pair.scheduler, disk, {.segment_size = 8192});
      std::optional<CommittedLogReader> reader(std::in_place, pair.scheduler, wal,
                                               CommittedLogCursor{});
      for (const auto& frame : pair.copy_wal()) {
        wal.append_entry({frame.header.position, frame.records});
        while (const auto settled = reader->read_entry()) collector.add_entry(*settled);
        if (!random.generate_bool(0.1)) continue;
        const CommittedLogCursor cursor = reader->get_cursor();
        wal.sync_entries();
        wal.trim_through(cursor.restart_lsn);
        reader.emplace(pair.scheduler, wal, cursor);
      }
      EXPECT_GT(wal.get_base_position().lsn, Lsn{});
      CommittedLogReader late_reader(pair.scheduler, wal, {});
      EXPECT_FALSE(late_reader.read_entry());
      EXPECT_TRUE(late_reader.is_overtaken());
    });
    EXPECT_EQ(collector.sales, workload.acknowledged_sales);
    EXPECT_GT(workload.refusal_count, 0U);
    // Only the rows of the last open and prepared transactions remain buffered.
    EXPECT_LT(collector.names_by_write_id.size(), 20U);
  }
}

}  // namespace
}  // namespace holdfast::testing

// Checks every record of a LockTable against a model that compares all pairs of requests.

#include <gtest/gtest.h>

#include "common/overloaded.h"
#include "unit/txn/lock_clients.h"

namespace holdfast::testing {
namespace {

NumberedLock parse_lock(const LockRequest& request) {
  const std::uint64_t first = std::stoull(std::string(request.target.begin));
  return {request.mode, first,
          request.target.end.empty() ? first : std::stoull(std::string(request.target.end)) - 1};
}

bool are_conflicting(const NumberedLock& left, const NumberedLock& right) {
  return ((get_conflict_mask(left.mode) >> to_integer(right.mode)) & 1) != 0 &&
         left.first <= right.last && right.first <= left.last;
}

struct ModelSession {
  std::vector<NumberedLock> held_locks;
  std::optional<NumberedLock> request;
  Ticket ticket{};
  bool may_pass_queue = false;
  bool was_deadlocked = false;  // The request has been on a cycle of holders.
};

class LockModel {
 public:
  enum class Edges { kHolders, kAll };

  explicit LockModel(std::uint32_t session_count) : sessions(session_count + 1) {}

  void apply_record(const LockRecord& record) {
    const std::uint32_t id = to_integer(record.session_id);
    ModelSession& session = sessions[id];
    std::visit(Overloaded{[&](const GrantRecord& grant) {
                            if (grant.request.space == kFirstUserTree)
                              apply_grant(id, parse_lock(grant.request));
                          },
                          [&](const EnqueueRecord& enqueue) { apply_enqueue(id, enqueue); },
                          [&](const DequeueRecord&) {
                            session.request.reset();
                            session.may_pass_queue = false;
                          },
                          [&](const auto&) { session.held_locks.clear(); }},
               record.change);
  }

  [[nodiscard]] std::vector<SessionId> find_blockers(std::uint32_t id, Edges edges) const {
    std::vector<SessionId> blocker_ids;
    const ModelSession& waiter = sessions[id];
    const auto conflicts = [&](const NumberedLock& lock) {
      return are_conflicting(lock, *waiter.request);
    };
    for (std::uint32_t other_id = 1; waiter.request && other_id < sessions.size(); ++other_id) {
      const ModelSession& other = sessions[other_id];
      const bool is_ahead = edges == Edges::kAll && !waiter.may_pass_queue && other.request &&
                            other.ticket < waiter.ticket && conflicts(*other.request);
      if (other_id != id && (is_ahead || std::ranges::any_of(other.held_locks, conflicts))) {
        blocker_ids.push_back(SessionId{other_id});
      }
    }
    return blocker_ids;
  }

  [[nodiscard]] std::set<std::uint32_t> find_reachable(std::uint32_t id, Edges edges) const {
    std::set<std::uint32_t> reached_ids;
    for (std::vector stack{id}; !stack.empty();) {
      const std::vector<SessionId> blocker_ids = find_blockers(stack.back(), edges);
      stack.pop_back();
      for (const SessionId blocker_id : blocker_ids) {
        if (reached_ids.insert(to_integer(blocker_id)).second)
          stack.push_back(to_integer(blocker_id));
      }
    }
    return reached_ids;
  }
  [[nodiscard]] bool is_on_cycle(std::uint32_t id, Edges edges) const {
    return find_reachable(id, edges).contains(id);
  }

  std::vector<ModelSession> sessions;  // By id.
  std::size_t pass_count = 0;

 private:
  void apply_grant(std::uint32_t id, const NumberedLock& lock) {
    ModelSession& session = sessions[id];
    if (!session.request) session.ticket = Ticket{~std::uint64_t{0}};
    session.request = lock;
    EXPECT_TRUE(find_blockers(id, Edges::kAll).empty()) << "premature grant to session " << id;
    session.request.reset();
    session.held_locks.push_back(lock);
  }

  void apply_enqueue(std::uint32_t id, const EnqueueRecord& record) {
    ModelSession& session = sessions[id];
    if (record.may_pass_queue && !session.may_pass_queue) {
      EXPECT_TRUE(is_on_cycle(id, Edges::kAll)) << "session " << id << " passes without a cycle";
      ++pass_count;
    }
    session.may_pass_queue = record.may_pass_queue;
    if (session.request) return;
    session.request = parse_lock(record.request);
    session.ticket = record.ticket;
    session.was_deadlocked = false;
    if (!is_on_cycle(id, Edges::kHolders)) return;
    for (const std::uint32_t other_id : find_reachable(id, Edges::kHolders)) {
      sessions[other_id].was_deadlocked |= is_on_cycle(other_id, Edges::kHolders);
    }
  }
};

// The parameter is the number of sessions. With many, searches run beside other changes.
class LockModelTest : public ::testing::TestWithParam<std::uint32_t>, public LockClients {
 protected:
  void check_new_records() {
    for (Decoder decoder(writer.get_records().substr(checked_size)); !decoder.is_at_end();) {
      model.apply_record(decode_value<LockRecord>(decoder.read_value<Record>().body));
    }
    checked_size = writer.get_records().size();
    for (const std::uint32_t session : std::exchange(victims, {})) {
      EXPECT_TRUE(model.sessions[session].was_deadlocked)
          << "needless 40P01 in session " << session;
      ++deadlock_count;
    }
  }

  void check_idle_state() {
    run_until_idle();
    check_new_records();
    for (std::uint32_t session = 1; session <= GetParam(); ++session) {
      const std::vector<SessionId> blocker_ids =
          model.find_blockers(session, LockModel::Edges::kAll);
      ASSERT_FALSE(is_requesting(session));
      ASSERT_EQ(is_waiting(session), !blocker_ids.empty());
      ASSERT_EQ(table->find_blockers(SessionId{session}), blocker_ids);
      ASSERT_FALSE(model.is_on_cycle(session, LockModel::Edges::kAll));
    }
  }

  // These conflict with nothing, but make a background search yield.
  void acquire_unrelated_locks(std::uint32_t session) {
    for (int number = 0; number < 40; ++number) {
      const std::string key = std::to_string(number);
      table->get_state().apply_record(
          {SessionId{session}, GrantRecord{{kAdvisoryLockSpace, LockMode::kShare,
                                            LockScope::kTransaction, LockTarget::make_key(key)}}});
    }
  }

  void restart_waiters() {
    for (std::uint32_t session = 1; session <= GetParam(); ++session) {
      if (const auto& request = model.sessions[session].request) start_request(session, *request);
    }
  }

  LockModel model{GetParam()};
  std::size_t checked_size = 0;
  std::size_t deadlock_count = 0;
};

TEST_P(LockModelTest, GrantsInOrderAndBreaksExactlyTheCycles) {
  SeededRandom random(GetParam());
  std::size_t background_step_count = 0;
  for (int step = 0; step < 60'000 && !HasFailure(); ++step) {
    const auto session = static_cast<std::uint32_t>(random.generate_between(1, GetParam()));
    const bool is_busy = is_waiting(session) || is_requesting(session);
    if (random.generate_bool(0.15)) {
      end_transaction(session);
    } else if (!is_busy) {
      // A transaction starts among many keys, and continues among a few of them.
      const bool is_first = model.sessions[session].held_locks.empty();
      const std::uint64_t first =
          random.generate_below(is_first || random.generate_bool(0.5) ? GetParam() : 3);
      if (is_first) acquire_unrelated_locks(session);
      start_request(session,
                    {static_cast<LockMode>(random.generate_below(kLockModeCount)), first,
                     first + random.generate_below(4)},
                    random.generate_bool(0.1) ? WaitPolicy::kNoWait : WaitPolicy::kWait);
    }
    int iteration_count = random.generate_bool(0.2) ? 1 : 0;
    loop.run_until([&] { return iteration_count-- <= 0; });
    check_new_records();
    for (std::uint32_t id = 1; id <= GetParam(); ++id) {
      const Waiter* waiter = table->get_state().find_waiter(SessionId{id});
      if (waiter != nullptr && waiter->stack_index == 1) ++background_step_count;
    }
    if (random.generate_bool(0.002)) check_idle_state();
    if (random.generate_bool(0.0005)) {
      take_over();
      restart_waiters();
    }
  }
  EXPECT_GT(deadlock_count, 20U);
  EXPECT_GT(model.pass_count, 20U);
  EXPECT_TRUE(GetParam() < 100 || background_step_count > 20);
}

INSTANTIATE_TEST_SUITE_P(SessionCounts, LockModelTest, ::testing::Values(8, 40, 120, 200));

}  // namespace
}  // namespace holdfast::testing

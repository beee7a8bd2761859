// The target for the records that mirror sessions. Each part of an input is the body of one record,
// which a follower applies. It may reject one with DecodeError, after which its state is discarded.

#include <optional>
#include <set>

#include "engine/session_mirror.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/fuzzed_database.h"
#include "session/stream_dictionary.h"
#include "unit/storage/storage_process.h"

namespace holdfast::fuzz {
namespace {

// Together they change every part of SessionState.
const std::vector<Strings> kSeedScripts = {
    {"SET TimeZone = 'Europe/Berlin'", "BEGIN", "SET LOCAL lock_timeout = 5", "SAVEPOINT a"},
    {"PREPARE p(int) AS SELECT $1", "EXECUTE p(1)", "DEALLOCATE p"},
    {"BEGIN", "DECLARE c CURSOR FOR SELECT * FROM seats", "FETCH 1 FROM c", "CLOSE c"},
    {"DECLARE c CURSOR WITH HOLD FOR SELECT generate_series(1, 3)", "FETCH 1 FROM c"},
    {"SELECT pg_advisory_lock(1)", "CREATE SEQUENCE s", "SELECT nextval('s'), pg_sleep(100)"},
    {"CREATE SEQUENCE s", "SELECT nextval('s')", "COPY seats FROM STDIN"},
};

Strings make_record_seeds() {
  Strings seeds;
  for (const Strings& script : kSeedScripts) {
    Strings bodies;
    FuzzedDatabase database;
    database.pair.on_frame_sealed = [&](std::string_view records) {
      for (Decoder decoder(records); !decoder.is_at_end();) {
        const auto record = decoder.read_value<Record>();
        if (record.record_class == RecordClass::kSession) bodies.emplace_back(record.body);
      }
    };
    database.pair.take_over();  // Starts an image round, without which a follower ignores sessions.
    FuzzedDatabase::Session session = database.open_session();
    for (const std::string& statement : script) database.run_query(session, statement);
    seeds.push_back(join_parts(bodies));
    database.close_session(session);
    database.check_digests();
    seeds.push_back(join_parts(bodies));
  }
  return seeds;
}

// The part of a follower that inputs share. Opening a store takes longer than applying records.
struct Follower {
  Follower() {
    process.open_store();
    process.run_task([this] { transactions.emplace(process.scheduler, *process.store, ""); });
  }

  testing::DiskContent content;
  testing::StorageProcess process{content};
  std::optional<TransactionManager> transactions;
};

void check_image(const Session& session, StatementPool& statement_pool) {
  std::string image;
  session.append_image(image);
  SessionState copy;
  copy.apply_changes(image, statement_pool, StreamDictionary());
  std::string copied_image;
  copy.append_image(copied_image);
  check_equal(copied_image, image, "an image reproduces the session");
}

void run_session_records(std::string_view input) {
  // Never destroyed at exit, when the thread's pool of fiber stacks no longer exists.
  static auto* const kFollower = new Follower;
  TransactionManager& transactions = *kFollower->transactions;
  StatementPool statement_pool;
  SessionTable sessions{1};
  SessionMirror mirror(transactions, sessions, {&statement_pool, 1}, {});
  std::set<SessionToken> tokens;
  const bool is_accepted = run_allowing<DecodeError>([&] {
    for (const std::string_view body : split_parts(input)) {
      mirror.apply_record({RecordClass::kSession, body});
      for (const Session* session : sessions.list_sessions()) {
        tokens.insert(session->identity->token);
      }
    }
    mirror.drain_changes();
  });
  if (is_accepted) {
    for (const Session* session : sessions.list_sessions()) check_image(*session, statement_pool);
  }
  mirror.discard_state();
  check_property(transactions.memory_budget.get_used_size() == 0, "no memory stays charged");
  for (const SessionToken& token : tokens) {
    check_property(sessions.find_by_token(token) == nullptr, "no token outlasts its session");
  }
}

}  // namespace

std::vector<FuzzTarget> make_mirror_targets() {
  return {{"session_records", run_session_records, make_record_seeds}};
}

}  // namespace holdfast::fuzz

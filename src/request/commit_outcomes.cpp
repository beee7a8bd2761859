#include "request/commit_outcomes.h"

#include <openssl/sha.h>

#include <algorithm>

#include "protocol/postgres_messages.h"
#include "storage/disk_space.h"
#include "txn/transaction_handle.h"

namespace holdfast {
namespace {

std::string omit_reply(std::string_view encoded_outcome) {
  Decoder decoder(encoded_outcome);
  CommitOutcome outcome{decoder.read_value<WallTime>(), decoder.read_value<SequenceNumber>()};
  postgres::append_error(outcome.reply,
                         {sqlstate::kTransactionResolutionUnknown,
                          "the request has committed, but its reply was too large to store"});
  return encode_value(outcome);
}

}  // namespace

SessionToken hash_session_token(const SessionToken& token) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(token.data(), token.size(), hash.data());
  SessionToken prefix{};
  std::copy_n(hash.begin(), prefix.size(), prefix.begin());
  return prefix;
}

void store_commit_outcome(DataAccess& access, const SessionToken& token_hash,
                          std::string_view encoded_outcome) {
  access.assert_write_thread();
  const std::string key = encode_value(token_hash);
  try {
    // A reply stays for many minutes, so a large one must not take the space of rows.
    const DiskSpace& space = access.get_manager().versions.get_pages().get_disk_space();
    if (encoded_outcome.size() > storage::kPageSize)
      space.check_level(SpaceLevel::kLow, encoded_outcome.size() + space.get_reserve_size() / 2);
    access.get_writer().put_entry(kCommitOutcomeTree, key, encoded_outcome);
    return;
  } catch (const SqlException& exception) {
    const auto& code = exception.get_error().sqlstate;
    if (code != sqlstate::kDiskFull && code != sqlstate::kProgramLimitExceeded) throw;
  }
  access.get_writer().put_entry(kCommitOutcomeTree, key, omit_reply(encoded_outcome));
}

bool try_commit_by_list(TransactionHandle& handle, ListCommitter& committer,
                        const SessionToken& token_hash, std::string_view encoded_outcome) {
  if (!handle.get_link().has_thread() || handle.get_summary().has_deferred_checks ||
      encoded_outcome.size() > storage::kPageSize)
    return false;
  const WorkerLink::PooledList list = handle.get_link().take_list(handle.get_session_id(), {});
  list->edit_header().committer = &committer;
  list->add_write(WriteKind::kPut, kCommitOutcomeTree, encode_value(token_hash), encoded_outcome,
                  /*is_locked=*/true);
  return handle.submit_list(*list);
}

std::optional<CommitOutcome> find_commit_outcome(TransactionManager& transactions,
                                                 const SessionToken& token_hash) {
  Interrupts interrupts(transactions.scheduler);
  DataAccess access(transactions, SessionId{}, interrupts);
  const std::string key = encode_value(token_hash);
  const std::optional<Entry> entry =
      access.get_reader().read_entry(kCommitOutcomeTree, key, ReadMode::kLatest);
  if (!entry) return std::nullopt;
  return decode_value<CommitOutcome>(entry->value);
}

OutcomeRetention::OutcomeRetention(TransactionManager& transactions)
    : transactions_(transactions), current_start_lsn_(transactions.versions.get_published_lsn()) {
  // Releases before 0.3.0 erased outcomes without storing an LSN.
  if (!transactions.versions.get_counter(kCommitOutcomeTree)) store_erased_lsn(current_start_lsn_);
}

void OutcomeRetention::start_period() {
  previous_hashes_ = std::exchange(current_hashes_, {});
  previous_start_lsn_ =
      std::exchange(current_start_lsn_, transactions_.versions.get_published_lsn());
}

bool OutcomeRetention::covers_request(const SessionToken& token_hash, Lsn known_commit_lsn) const {
  const auto erased_lsn =
      static_cast<Lsn>(transactions_.versions.get_counter(kCommitOutcomeTree).value());
  return is_retained(token_hash) || known_commit_lsn >= erased_lsn;
}

void OutcomeRetention::store_erased_lsn(Lsn lsn) {
  transactions_.versions.set_counter(kCommitOutcomeTree, static_cast<std::int64_t>(lsn));
}

bool OutcomeRetention::is_retained(const SessionToken& token_hash) const {
  return current_hashes_.contains(token_hash) || previous_hashes_.contains(token_hash);
}

void OutcomeRetention::expire_outcomes() {
  VersionStore& versions = transactions_.versions;
  const auto is_purged = [&](std::string_view entry) {
    return versions.get_table().find_write_set(decode_version(entry).write_id) == nullptr;
  };
  TreeCursor cursor(versions.get_pages(), kCommitOutcomeTree);
  for (bool has_entry = cursor.seek_at_or_after({}); has_entry; has_entry = cursor.move_next()) {
    if (!is_retained(decode_value<SessionToken>(cursor.get_key()))) {
      const std::string key(cursor.get_key());
      TreeSlot slot(versions.get_pages(), kCommitOutcomeTree, key, 0);
      if (slot.get_value() && is_purged(*slot.get_value())) {
        // The session ended before the previous period. Both records share a frame.
        store_erased_lsn(previous_start_lsn_);
        versions.expire_entry(slot, {kCommitOutcomeTree, key});
      }
    }
    transactions_.scheduler.yield_if_due();
  }
}

}  // namespace holdfast

#include "engine/commit_outcomes.h"

#include <openssl/sha.h>

#include <algorithm>

namespace holdfast {

SessionToken hash_session_token(const SessionToken& token) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(token.data(), token.size(), hash.data());
  SessionToken prefix{};
  std::copy_n(hash.begin(), prefix.size(), prefix.begin());
  return prefix;
}

void store_commit_outcome(DataAccess& access, const SessionToken& token_hash,
                          const CommitOutcome& outcome) {
  access.put_entry(kCommitOutcomeTree, encode_value(token_hash), encode_value(outcome));
}

std::optional<CommitOutcome> find_commit_outcome(TransactionManager& transactions,
                                                 const SessionToken& token) {
  Interrupts interrupts(transactions.scheduler);
  DataAccess access(transactions, SessionId{}, interrupts);
  const std::string key = encode_value(hash_session_token(token));
  const std::optional<Entry> entry = access.read_entry(kCommitOutcomeTree, key, ReadMode::kLatest);
  if (!entry) return std::nullopt;
  return decode_value<CommitOutcome>(entry->value);
}

void expire_commit_outcomes(TransactionManager& transactions, WallTime oldest_retained_time) {
  VersionStore& versions = transactions.versions;
  const auto is_expired = [&](std::string_view entry) {
    const Version version = decode_version(entry);
    return versions.get_table().find_write_set(version.write_id) == nullptr &&
           Decoder(version.payload).read_value<WallTime>() < oldest_retained_time;
  };
  TreeCursor cursor(versions.get_pages(), kCommitOutcomeTree);
  for (bool has_entry = cursor.seek_at_or_after({}); has_entry; has_entry = cursor.move_next()) {
    if (is_expired(cursor.get_value())) {
      const std::string key(cursor.get_key());
      TreeSlot slot(versions.get_pages(), kCommitOutcomeTree, key, 0);
      if (slot.get_value() && is_expired(*slot.get_value())) {
        versions.expire_entry(slot, {kCommitOutcomeTree, key});
      }
    }
    transactions.scheduler.yield_if_due();
  }
}

}  // namespace holdfast

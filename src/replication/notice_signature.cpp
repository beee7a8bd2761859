#include "replication/notice_signature.h"

#include <algorithm>
#include <utility>

#include "protocol/digest.h"

namespace holdfast {
namespace {

std::uint64_t compute_signature(std::string_view key, DataId data_id,
                                const NodeEnvelope& unsigned_notice) {
  const std::string message = encode_value(data_id) + encode_value(unsigned_notice);
  std::uint64_t hmac = 0;
  for (const char byte : compute_hmac(key, message).substr(0, sizeof(hmac))) {
    hmac = hmac << 8 | static_cast<unsigned char>(byte);
  }
  return (to_integer(data_id) & kSignaturePairMask) | (hmac & ~kSignaturePairMask);
}

template <typename Notice>
bool matches_any_key(const SecretRing& key, DataId data_id, Notice notice) {
  const std::uint64_t signature = std::exchange(notice.signature, 0);
  return std::ranges::any_of(key.list_accepted(), [&](const std::string& value) {
    return compute_signature(value, data_id, notice) == signature;
  });
}

}  // namespace

CommitNotice sign_commit_notice(const SecretRing& key, DataId data_id, Position position) {
  return {compute_signature(key.get_current(), data_id, CommitNotice{.position = position}),
          position};
}

PromotionNotice sign_promotion_notice(const SecretRing& key, DataId data_id, Epoch forced_epoch) {
  return {
      compute_signature(key.get_current(), data_id, PromotionNotice{.forced_epoch = forced_epoch}),
      forced_epoch};
}

bool is_signature_valid(const SecretRing& key, DataId data_id, const CommitNotice& notice) {
  return matches_any_key(key, data_id, notice);
}

bool is_signature_valid(const SecretRing& key, DataId data_id, const PromotionNotice& notice) {
  return matches_any_key(key, data_id, notice);
}

}  // namespace holdfast

#include "replication/notice_signature.h"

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

}  // namespace

CommitNotice sign_commit_notice(std::string_view key, DataId data_id, Position position) {
  return {compute_signature(key, data_id, CommitNotice{.position = position}), position};
}

PromotionNotice sign_promotion_notice(std::string_view key, DataId data_id, Epoch forced_epoch) {
  return {compute_signature(key, data_id, PromotionNotice{.forced_epoch = forced_epoch}),
          forced_epoch};
}

}  // namespace holdfast

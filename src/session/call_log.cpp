#include "session/call_log.h"

#include "common/encoding.h"

namespace holdfast {
namespace {

// An image sends the log as one record.
constexpr std::size_t kMaxLogSize = std::size_t{256} << 10;

}  // namespace

void CallLog::start_replay(std::string bytes) {
  clear();
  bytes_ = std::move(bytes);
  is_mirrored_ = !bytes_.empty();
  for (Decoder decoder(bytes_); !decoder.is_at_end(); decoder.read_value<CallResult>()) {
    const auto call = decoder.read_value<LoggedCall>();
    if (const auto* unlock = std::get_if<UnlockCall>(&call))
      ++pending_release_counts_[unlock->lock];
  }
}

std::optional<CallResult> CallLog::replay_call(const LoggedCall& call) {
  if (offset_ == bytes_.size()) return std::nullopt;
  const std::string expected_bytes = encode_value(call);
  const std::string_view remaining_bytes = std::string_view(bytes_).substr(offset_);
  if (!remaining_bytes.starts_with(expected_bytes)) {
    bytes_.resize(offset_);
    pending_release_counts_.clear();
    return std::nullopt;
  }
  Decoder decoder(remaining_bytes.substr(expected_bytes.size()));
  const auto result = decoder.read_value<CallResult>();
  offset_ = bytes_.size() - decoder.get_remaining_bytes().size();
  const auto* unlock = std::get_if<UnlockCall>(&call);
  if (unlock != nullptr && --pending_release_counts_[unlock->lock] == 0)
    pending_release_counts_.erase(unlock->lock);
  return result;
}

std::optional<CallLogChange> CallLog::append_call(const LoggedCall& call,
                                                  const CallResult& result) {
  if (is_dropped_) return std::nullopt;
  const std::size_t mirrored_size = is_mirrored_ ? offset_ : 0;
  append_encoded(bytes_, call);
  append_encoded(bytes_, result);
  offset_ = bytes_.size();
  // The replay of a part could end while the statement counts a lock that it has since released.
  if (offset_ > kMaxLogSize) {
    const bool was_mirrored = is_mirrored_;
    clear();
    is_dropped_ = true;
    return was_mirrored ? std::optional(CallLogChange{0, {}}) : std::nullopt;
  }
  is_mirrored_ |=
      std::holds_alternative<UnlockCall>(call) || std::holds_alternative<SetvalCall>(call);
  if (!is_mirrored_) return std::nullopt;
  return CallLogChange{mirrored_size, bytes_.substr(mirrored_size)};
}

}  // namespace holdfast

#include "protocol/fragment_channel.h"

#include <fmt/core.h>

#include <utility>

namespace holdfast {
namespace {

using boost::mp11::mp_find;

constexpr int kMaxUnacknowledgedCount = 2;

template <typename Message>
std::string encode_envelope(const Message& message) {
  static_assert(mp_find<ClientEnvelope, Message>::value == mp_find<NodeEnvelope, Message>::value);
  return encode_value(NodeEnvelope{message});
}

}  // namespace

void FragmentChannel::send_payload(std::shared_ptr<const std::string> payload,
                                   std::function<void()> send_message) {
  transfers_.push_back({std::move(payload), std::move(send_message)});
  send_fragments();
}

void FragmentChannel::send_acknowledgement() {
  connection_.send_message(encode_envelope(FragmentAcknowledgement{}));
}

void FragmentChannel::handle_acknowledgement() {
  if (unacknowledged_count_ > 0) --unacknowledged_count_;
  send_fragments();
}

void FragmentChannel::send_fragments() {
  for (; !transfers_.empty(); transfers_.pop_front()) {
    auto& [payload, send_message, sent_size] = transfers_.front();
    for (; payload && sent_size < payload->size(); ++unacknowledged_count_) {
      if (unacknowledged_count_ == kMaxUnacknowledgedCount) return;
      const PayloadFragment fragment{static_cast<std::uint32_t>(payload->size()), sent_size,
                                     std::string_view(*payload).substr(sent_size, kFragmentSize)};
      connection_.send_message(encode_envelope(fragment));
      sent_size += fragment.bytes.size();
    }
    send_message();
  }
}

void FragmentChannel::handle_fragment(const PayloadFragment& fragment) {
  const bool is_continuation =
      fragment.offset == received_bytes_.size() && fragment.payload_size == expected_size_;
  if ((fragment.offset > 0 && !is_continuation) || fragment.payload_size > kMaxEnvelopeSize ||
      fragment.offset + fragment.bytes.size() > fragment.payload_size) {
    throw DecodeError(fmt::format(
        "PayloadFragment of {} bytes has offset {} and payload_size {}, after {} of {} bytes",
        fragment.bytes.size(), fragment.offset, fragment.payload_size, received_bytes_.size(),
        expected_size_));
  }
  expected_size_ = fragment.payload_size;
  received_bytes_.resize(fragment.offset);
  received_bytes_.reserve(expected_size_);
  received_bytes_ += fragment.bytes;
  send_acknowledgement();
}

std::string FragmentChannel::take_payload() {
  expected_size_ = 0;
  return std::exchange(received_bytes_, {});
}

}  // namespace holdfast

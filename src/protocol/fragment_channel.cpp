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

bool ReassemblyBudget::try_reserve_size(std::size_t size) {
  std::size_t reserved_size = reserved_size_;
  do {
    if (reserved_size > 0 && reserved_size + size > limit_) return false;
  } while (!reserved_size_.compare_exchange_weak(reserved_size, reserved_size + size));
  return true;
}

void FragmentChannel::send_payload(std::shared_ptr<const std::string> payload,
                                   std::function<void()> send_message) {
  transfers_.push_back({std::move(payload), std::move(send_message)});
  send_fragments();
}

void FragmentChannel::send_borrowed_payload(std::weak_ptr<const std::string> payload,
                                            std::function<void()> send_message) {
  transfers_.push_back({nullptr, std::move(send_message), std::move(payload)});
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
    auto& [owned_payload, send_message, borrowed_payload, sent_size] = transfers_.front();
    const auto payload = borrowed_payload ? borrowed_payload->lock() : owned_payload;
    if (borrowed_payload && !payload) continue;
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
  if (fragment.offset == 0) release_reservation();
  expected_size_ = fragment.payload_size;
  received_bytes_.resize(fragment.offset);
  received_bytes_ += fragment.bytes;
  ++withheld_acknowledgement_count_;
  acknowledge_fragments();
}

bool FragmentChannel::acknowledge_fragments() {
  if (withheld_acknowledgement_count_ == 0) return true;
  if (budget_ != nullptr && reserved_size_ == 0 && !has_payload()) {
    if (!budget_->try_reserve_size(expected_size_)) return false;
    reserved_size_ = expected_size_;
  }
  received_bytes_.reserve(expected_size_);
  for (; withheld_acknowledgement_count_ > 0; --withheld_acknowledgement_count_)
    send_acknowledgement();
  return true;
}

void FragmentChannel::release_reservation() {
  if (reserved_size_ > 0) budget_->release_size(std::exchange(reserved_size_, 0));
}

std::string FragmentChannel::take_payload() {
  release_reservation();
  expected_size_ = 0;
  return std::exchange(received_bytes_, {});
}

}  // namespace holdfast

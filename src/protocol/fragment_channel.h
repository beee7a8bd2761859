#pragma once

#include <functional>
#include <list>
#include <memory>
#include <string>

#include "common/large_strings.h"
#include "common/network.h"
#include "protocol/session_envelopes.h"

namespace holdfast {

// Carries the large payloads of either end of a session protocol connection, one at a time in each
// direction. Few fragments are in transit, so other messages wait for no more than those.
class FragmentChannel {
 public:
  // `connection` must outlive the channel.
  explicit FragmentChannel(Connection& connection) : connection_(connection) {}

  // Calls `send_message` after the last fragment of `payload`, which may be null, and of all
  // earlier payloads. It must not use the channel.
  void send_payload(std::shared_ptr<const std::string> payload, std::function<void()> send_message);
  void discard_unsent_payloads() { transfers_.clear(); }
  void send_acknowledgement();

  void handle_acknowledgement();
  // Throws DecodeError if `fragment` neither starts nor continues a payload.
  void handle_fragment(const PayloadFragment& fragment);
  [[nodiscard]] bool has_payload() const {
    return expected_size_ > 0 && received_bytes_.size() == expected_size_;
  }
  // Precondition: has_payload().
  [[nodiscard]] std::string take_payload();

 private:
  struct Transfer {
    std::shared_ptr<const std::string> payload;
    std::function<void()> send_message;
    std::uint32_t sent_size = 0;
  };

  void send_fragments();

  Connection& connection_;
  std::list<Transfer> transfers_;
  int unacknowledged_count_ = 0;
  std::uint32_t expected_size_ = 0;
  std::string received_bytes_;
};

}  // namespace holdfast

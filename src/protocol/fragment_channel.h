#pragma once

#include <atomic>
#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "common/large_strings.h"
#include "common/network.h"
#include "protocol/session_envelopes.h"

namespace holdfast {

// Limits the payloads that several channels receive at a time. One always fits. Thread-safe.
class ReassemblyBudget {
 public:
  explicit ReassemblyBudget(std::size_t limit) : limit_(limit) {}

  [[nodiscard]] bool try_reserve_size(std::size_t size);
  void release_size(std::size_t size) { reserved_size_ -= size; }

 private:
  const std::size_t limit_;
  std::atomic<std::size_t> reserved_size_ = 0;
};

// Carries the large payloads of either end of a session protocol connection, one at a time in each
// direction. Few fragments are in transit, so other messages wait for no more than those.
class FragmentChannel {
 public:
  // `connection` and `budget`, which may be null, must outlive the channel.
  explicit FragmentChannel(Connection& connection, ReassemblyBudget* budget = nullptr)
      : connection_(connection), budget_(budget) {}
  FragmentChannel(const FragmentChannel&) = delete;
  FragmentChannel& operator=(const FragmentChannel&) = delete;
  ~FragmentChannel() { release_reservation(); }

  // Calls `send_message` after the last fragment of `payload`, which may be null, and of all
  // earlier payloads. It must not use the channel.
  void send_payload(std::shared_ptr<const std::string> payload, std::function<void()> send_message);
  // The same, but nothing more is sent once `payload` has expired.
  void send_borrowed_payload(std::weak_ptr<const std::string> payload,
                             std::function<void()> send_message);
  void discard_unsent_payloads() { transfers_.clear(); }
  void send_acknowledgement();

  void handle_acknowledgement();
  // Throws DecodeError if `fragment` neither starts nor continues a payload.
  void handle_fragment(const PayloadFragment& fragment);
  // The sender stops while the budget has no room for its payload. If so, this returns false, and
  // must be called again.
  bool acknowledge_fragments();
  [[nodiscard]] bool has_payload() const {
    return expected_size_ > 0 && received_bytes_.size() == expected_size_;
  }
  // Precondition: has_payload().
  [[nodiscard]] std::string take_payload();

 private:
  struct Transfer {
    std::shared_ptr<const std::string> payload;
    std::function<void()> send_message;
    std::optional<std::weak_ptr<const std::string>> borrowed_payload;
    std::uint32_t sent_size = 0;
  };

  void send_fragments();
  void release_reservation();

  Connection& connection_;
  ReassemblyBudget* budget_;
  std::size_t reserved_size_ = 0;
  int withheld_acknowledgement_count_ = 0;
  std::list<Transfer> transfers_;
  int unacknowledged_count_ = 0;
  std::uint32_t expected_size_ = 0;
  std::string received_bytes_;
};

}  // namespace holdfast

#include "io/notice_socket.h"

#include <sched.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <utility>

#include "common/check.h"
#include "io/tls_stream.h"

namespace holdfast {
namespace {

enum class SlotState : std::uint8_t { kUnused, kExcluded, kAllowed, kSendingNotice };

struct Slot {
  std::atomic<SlotState> state = SlotState::kUnused;
  int descriptor = -1;
  TlsStream* tls = nullptr;
};

// A node has one for each peer. Global, because a signal handler reads them.
std::array<Slot, 256> slots;

bool change_state(Slot& slot, SlotState expected_state, SlotState new_state) {
  return slot.state.compare_exchange_strong(expected_state, new_state);
}

// Returns false if the slot does not allow notices. The wait is bounded, because the caller may be
// a signal handler on the thread that holds the slot.
bool acquire_slot(Slot& slot) {
  constexpr int kMaxAttemptCount = 1000;
  for (int attempt = 0; attempt < kMaxAttemptCount && slot.state != SlotState::kUnused; ++attempt) {
    if (change_state(slot, SlotState::kAllowed, SlotState::kSendingNotice)) return true;
    sched_yield();
  }
  return false;
}

void send_notice(const Slot& slot, std::string_view bytes) {
  std::array<char, 256> record{};
  if (slot.tls != nullptr) bytes = slot.tls->encrypt_notice(bytes, record);
  const ssize_t size = send(slot.descriptor, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size > 0 && size == std::ssize(bytes)) return;
  // No message can follow part of a notice, or a TLS record that was skipped.
  if (size > 0 || slot.tls != nullptr) shutdown(slot.descriptor, SHUT_RDWR);
}

}  // namespace

NoticeSocket::NoticeSocket(int descriptor, TlsStream* tls) {
  while (!change_state(slots[slot_index_], SlotState::kUnused, SlotState::kExcluded)) {
    ++slot_index_;
    HOLDFAST_CHECK(slot_index_ < slots.size());
  }
  slots[slot_index_].descriptor = descriptor;
  slots[slot_index_].tls = tls;
}

NoticeSocket::~NoticeSocket() {
  exclude_notices();
  slots[slot_index_].state = SlotState::kUnused;
}

void NoticeSocket::exclude_notices() {
  if (std::exchange(are_notices_excluded_, true)) return;
  while (!change_state(slots[slot_index_], SlotState::kAllowed, SlotState::kExcluded)) {
    sched_yield();
  }
}

void NoticeSocket::allow_notices() {
  if (std::exchange(are_notices_excluded_, false)) slots[slot_index_].state = SlotState::kAllowed;
}

void broadcast_notice(std::string_view bytes) {
  for (Slot& slot : slots) {
    if (!acquire_slot(slot)) continue;
    send_notice(slot, bytes);
    slot.state = SlotState::kAllowed;
  }
}

}  // namespace holdfast

#pragma once

// The memory that outlives a gateway's serving process. Its supervisor holds it, and passes it to
// the next program in an upgrade. A process may be killed between any two instructions, so each
// change takes effect with one store. See journal/gateway-supervisor.md.

#include <sys/socket.h>
#include <sys/types.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

#include "client/client_session.h"
#include "common/pair_id.h"
#include "io/file_descriptor.h"

namespace holdfast {

inline constexpr std::size_t kMaxGatewayThreadCount = 256;

enum class BlockIndex : std::uint32_t { kNone };

struct StreamBlock {
  static constexpr std::size_t kCapacity = 4096 - sizeof(BlockIndex);

  BlockIndex next_block;
  std::array<char, kCapacity> bytes;
};

// A range of the bytes that a socket has received or is to send, in a list of blocks.
struct StreamRange {
  [[nodiscard]] std::uint64_t get_size() const { return end_offset - start_offset; }

  std::uint64_t start_offset = 0;
  std::uint64_t end_offset = 0;
  BlockIndex first_block{};
  std::uint32_t first_byte_index = 0;  // In the first block.
};

// What a SessionConnection knows of its application's progress.
struct ConversationState {
  postgres::FrontendType last_sent_type{};
  bool is_in_query = false;            // A Query has no ReadyForQuery yet, as during its COPY.
  bool is_reporting_activity = false;  // The unanswered request is an empty one.
  bool has_partial_reply = false;
  bool is_in_transaction = false;  // Also an implicit one, before its Sync.
  bool is_in_block = false;        // After BEGIN, where no routine can commit.
  // A COMMIT has completed since the last ReadyForQuery. The messages in between are one request
  // for the application, but may be several for the node.
  bool has_commit_in_batch = false;
  bool has_reached_terminate = false;
  bool is_polling = false;    // The unanswered request is the gateway's Sync for notifications.
  bool is_streaming = false;  // Between CopyBothResponse and ReadyForQuery.
  bool is_in_copy = false;    // From CopyInResponse to the end of that statement.
  bool is_listener = false;   // The session has had a notification hint.
};

struct SavedSession {
  PairId pair_id{};
  SessionHandle handle;
  postgres::BackendKeyData cancel_key;  // The application has this one.
  ConversationState conversation;
  bool has_request = false;           // Its payload is the first `request_size` bytes of the input.
  bool is_request_copy_data = false;  // See RequestBatch.
  std::uint32_t request_size = 0;
  std::uint32_t unsplit_size = 0;    // The suffix of the input that is in no request yet.
  std::uint32_t copy_data_size = 0;  // See RequestSplitter.
  std::uint32_t cancelled_size = 0;  // The prefix of the unsplit input that a cancel includes.
};

struct ConnectionCheckpoint {
  [[nodiscard]] bool is_complete() const {
    return is_resumable && (login_size == 0 || progress_size > 0);
  }

  bool is_resumable = false;  // Otherwise the ranges have no blocks, and a crash ends the session.
  SavedSession session;
  StreamRange input;
  StreamRange output;
  // In a distributed database: a RoutedSessionImage's login, and then each later progress.
  StreamRange routing;
  std::uint32_t login_size = 0;
  std::uint32_t progress_size =
      0;  // Of the last. 0 if it was not stored, so that a crash ends the session.
};

struct ConnectionSlot {
  // Returns null if the slot is unused.
  [[nodiscard]] const ConnectionCheckpoint* find_checkpoint() const {
    return checkpoint_number != 0 ? &checkpoints.at(checkpoint_number - 1) : nullptr;
  }

  std::atomic<std::uint8_t> checkpoint_number;  // 1 or 2, or 0 if the slot is unused.
  bool is_crash_suspect;                        // It was being served at the last crash.
  std::uint64_t connection_number;
  std::array<ConnectionCheckpoint, 2> checkpoints;
};

// The last read or write of a thread. The kernel stores the byte count in `message`, so a process
// that is killed as the call returns loses none.
struct SocketCall {
  std::atomic<std::uint64_t> connection_number;
  int descriptor;
  std::uint64_t stream_offset;
  mmsghdr message;
};

// See closure_log.h.
struct PendingClosure {
  std::atomic<bool> is_used;
  PairId pair_id;
  SessionToken token;
};

struct alignas(4096) ThreadState {
  SocketCall read;
  SocketCall write;
  std::atomic<std::uint64_t> served_connection_number;  // 0 between two events.
  alignas(4096) std::array<char, std::size_t{256} << 10> input;
  std::array<PendingClosure, 4096> closures;
};

struct KeptDescriptor {
  std::atomic<int> descriptor;  // 0 if the entry is unused.
  std::array<char, 72> name;
};

enum class ReleasePhase : std::uint8_t {
  kServing,
  kRequested,
  kReleased,  // The serving process uses neither this memory nor the kept descriptors any more.
};

// Zero is the initial value of every field, and pages are allocated on first use.
struct SharedGatewayState {
  // Increment it with any change of the structs above. An upgrade across it is refused.
  static constexpr std::uint32_t kFormatVersion = 6;
  static constexpr std::size_t kSlotCount = std::size_t{1} << 20;
  static constexpr std::size_t kBlockCount = std::size_t{1} << 18;

  // Makes the supervisor keep `descriptor` open for the next serving process.
  void keep_descriptor(const std::string& name, int descriptor);
  // Call before closing it.
  void forget_descriptor(const std::string& name);
  [[nodiscard]] std::map<std::string, int> list_kept_descriptors() const;

  std::atomic<ReleasePhase> release_phase;
  std::atomic<std::uint64_t> start_count;  // Of serving processes.
  bool has_crashed;  // The last serving process ended by a fault of its own, and was not killed.
  std::array<pid_t, 16> draining_process_ids;  // Former serving processes; 0 if unused.
  std::array<KeptDescriptor, 12> kept_descriptors;
  std::uint64_t client_lineage;  // See protocol/client_lineage.h. The first process chooses it.
  std::atomic<std::uint64_t> connection_count;
  // No later slot or thread has been used.
  std::atomic<int> slot_count;
  std::atomic<std::size_t> thread_count;
  std::array<ThreadState, kMaxGatewayThreadCount> threads;
  std::array<StreamBlock, kBlockCount> blocks;
  std::array<ConnectionSlot, kSlotCount> slots;  // By descriptor.
};

// Both throw std::system_error.
FileDescriptor create_shared_state_file();
// The mapping lasts until the process ends.
SharedGatewayState& map_shared_state(int descriptor);

}  // namespace holdfast

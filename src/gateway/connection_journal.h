#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/stream_blocks.h"
#include "io/socket_recorder.h"

namespace holdfast {

class RoutedSession;

// One thread's part of the shared memory.
struct JournalContext {
  // Call on the main thread.
  JournalContext(BlockPool& pool, std::size_t thread_index);

  SharedGatewayState& state;
  ThreadState& thread;
  StreamBlocks blocks;
  std::string image_buffer;
};

// Keeps in shared memory what the next serving process needs to continue a connection: its session,
// its input from the start of the unanswered request, and its unsent output.
//
// Invariant: save_session() follows each read and each reply before the event loop flushes any
// socket. So a request is stored before it is sent, and a reply before the next request
// acknowledges it.
class ConnectionJournal final : public SocketRecorder {
 public:
  enum class Mode : std::uint8_t {
    kResumable,
    kEncrypted,  // Only the session's token is kept, so that the next process can close it.
  };

  // Returns null if `descriptor` has no slot.
  static std::unique_ptr<ConnectionJournal> create_journal(JournalContext& context, int descriptor,
                                                           Mode mode);
  // Continues the checkpoint of `descriptor`, if there is one.
  ConnectionJournal(JournalContext& context, int descriptor, Mode mode = Mode::kResumable);
  ConnectionJournal(const ConnectionJournal&) = delete;
  ConnectionJournal& operator=(const ConnectionJournal&) = delete;
  ~ConnectionJournal() override;

  std::optional<std::string_view> receive_bytes() override;
  std::size_t send_bytes(std::string_view bytes) override;
  void record_output(std::string_view bytes) override {
    append_bytes(checkpoint_.output, last_output_block_, bytes);
  }
  // Also marks the connection as being served, until save_session().
  void record_input(std::string_view bytes);
  // Call before save_session().
  void record_routing(RoutedSession& session);
  // Returns whether the blocks ran out for an earlier record_routing(), so that it must be
  // repeated.
  [[nodiscard]] bool lacks_routing() const {
    return checkpoint_.is_resumable && checkpoint_.login_size > 0 &&
           checkpoint_.routing.get_size() == 0;
  }
  // Stores a checkpoint, without the input before `input_start_offset`.
  void save_session(const SavedSession& session, std::uint64_t input_start_offset);
  // Leaves the checkpoint to the next process. Only destruction may follow.
  void release_slot() { is_released_ = true; }

  [[nodiscard]] const ConnectionCheckpoint& get_checkpoint() const { return checkpoint_; }
  [[nodiscard]] std::string read_input() const {
    return context_.blocks.read_bytes(checkpoint_.input);
  }
  [[nodiscard]] std::string read_routing() const {
    return context_.blocks.read_bytes(checkpoint_.routing);
  }
  [[nodiscard]] std::string read_output() const {
    return context_.blocks.read_bytes(checkpoint_.output);
  }

  // Adds the last read and write of the former process's `thread`, unless the checkpoint has them.
  void complete_calls(const ThreadState& thread);

 private:
  void prepare_call(SocketCall& call, std::uint64_t stream_offset, iovec& buffer) const;
  void append_bytes(StreamRange& range, BlockIndex& last_block, std::string_view bytes);
  void discard_prefix(StreamRange& range, std::uint64_t size);
  void discard_blocks();
  void store_checkpoint();

  JournalContext& context_;
  ConnectionSlot& slot_;
  int descriptor_;
  Mode mode_;
  bool is_released_ = false;
  std::uint8_t checkpoint_number_ = slot_.checkpoint_number;
  std::uint64_t connection_number_ = slot_.connection_number;
  BlockIndex last_input_block_{};
  BlockIndex last_output_block_{};
  BlockIndex last_routing_block_{};
  ConnectionCheckpoint checkpoint_;
};

// What the former serving process has left.
struct InheritedConnections {
  std::vector<int> descriptors;  // Each has a resumable checkpoint.
  std::vector<SavedSession> lost_sessions;
};

// Call once, before any thread uses the shared memory. Closes a connection that was being served at
// two consecutive crashes, because its input may crash every process.
InheritedConnections recover_connections(BlockPool& pool);

}  // namespace holdfast

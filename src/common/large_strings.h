#pragma once

// A large string reaches a socket, the mirror stream and the WAL in fragments, between the messages
// and records of other sessions. See journal/large-values.md.

#include <cstddef>
#include <string>

namespace holdfast {

class Scheduler;

inline constexpr std::size_t kFragmentSize = std::size_t{256} << 10;

constexpr bool needs_fragments(std::size_t size) { return size > 2 * kFragmentSize; }

// Precedes an append of `size` bytes, so that short appends after a large one do not copy it.
inline void reserve_large_append(std::string& output, std::size_t size) {
  if (needs_fragments(size)) [[unlikely]]
    output.reserve(output.size() + size + kFragmentSize / 2);
}

// Suspends while another thread takes the page faults of the next `copy_count` allocations of
// `size` bytes. In a virtual machine these faults take up to 50 times as long as a copy. Has no
// effect for a small `size`.
void prefault_heap(Scheduler& scheduler, std::size_t size, std::size_t copy_count);
// Returns whether a task of the calling thread is suspended in prefault_heap().
bool is_prefaulting_heap();

}  // namespace holdfast

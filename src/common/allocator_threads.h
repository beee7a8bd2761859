#pragma once

namespace holdfast {

// Stops or starts the allocator's own threads, which take its locks. A stop returns when they have
// ended. Null unless the program links an allocator that has such threads.
inline void (*set_allocator_threads_enabled)(bool is_enabled) = nullptr;

}  // namespace holdfast

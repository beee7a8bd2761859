// The options of jemalloc in the holdfast program. journal/tree-and-build-costs.md has the figures.

#include <jemalloc/jemalloc.h>

const char* malloc_conf =
    // A killed process closes its sockets only after the kernel has freed its pages. With 4 KiB
    // pages, a large heap delays the standby's takeover until the failure timeout.
    "thp:always,"
    // Each arena occupies huge pages of its own, and a primary frees most messages on another
    // thread.
    "narenas:1,"
    // By default a thread's cache is trimmed after each 64 KiB, which two statements allocate.
    "tcache_gc_incr_bytes:4194304,"
    // The page faults of a fresh block take ten times as long as the copy that fills it, so freed
    // blocks of every size are kept for reuse. Another thread returns them within a minute.
    "oversize_threshold:0,dirty_decay_ms:60000,background_thread:true";

# A checkpoint's undo was read a page at a time, and held three times

**Found by** two independent testers, of durability and of the storage layer (models).

**How it showed.** With 150 MB of undo in its source's checkpoint, a data copy timed out before its first chunk, forever.
With 1,200 MB, a restart took 45 s and passed the node's memory bound. Background verification made the data file grow to
five times its size.

**Cause.** The undo is the tail of the manifest, a linked chain of pages. One function read the whole chain in single
pages, into a string that it then copied. Startup needs the content, but a copy and the verification called it only for
the list of blocks, and kept the checkpoint pinned meanwhile. Writing also built the whole undo as one string.

**Fix.**

- The store keeps the locations of its committed chain and map pages in memory. A copy starts from those. It reads the
  page map 32 pages at a time and sends a chunk after each, since that silence also grew with the database.
- The verification pins nothing, and ignores a page that has moved. A pinned checkpoint no longer keeps the chains of
  later ones.
- The chain is written from its end into ascending blocks, so the reader reads up to 1 MiB before the page that it needs.
- The undo is streamed in both directions. Writing passes groups of 64 KiB in reverse order; restoring decodes chunks.

**Cost.** No format changes. Startup reads the chain twice: for its blocks, and later for its content. `holdfast restore`
still holds the undo of a backup in memory, once.

**Tests.** `LargeMetadataTest`.

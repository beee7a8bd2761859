#pragma once

#include <list>

#include "common/latch.h"

namespace holdfast::storage {

// Keeps other threads out of the trees while the store's thread changes anything but the content of
// one leaf. Each reader has a latch of its own, so reading writes no shared cache line.
class StructureLatch {
 public:
  struct alignas(kFalseSharingSize) ReaderLatch : Latch {
    std::uint64_t structure_version = 1;  // Incremented by each lock() below.
  };

  ReaderLatch& add_reader() { return readers_.emplace_back(); }
  void remove_reader(const ReaderLatch& latch) {
    readers_.remove_if([&](const ReaderLatch& reader) { return &reader == &latch; });
  }

  // Recursive.
  void lock() {
    if (depth_++ > 0) return;
    for (ReaderLatch& reader : readers_) {
      reader.lock();
      ++reader.structure_version;
    }
  }
  void unlock() {
    if (--depth_ > 0) return;
    for (ReaderLatch& reader : readers_) reader.unlock();
  }

 private:
  std::list<ReaderLatch> readers_;
  unsigned depth_ = 0;
};

}  // namespace holdfast::storage

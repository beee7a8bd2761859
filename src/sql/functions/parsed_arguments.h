#pragma once

#include <array>
#include <memory>
#include <string>
#include <string_view>

namespace holdfast::sql {

// Returns `kParse(bytes)`, from a small cache of the thread, because a query usually passes the
// same argument for each row. `kParse` must depend only on `bytes`, and must not suspend.
template <auto kParse>
[[gnu::noinline]] auto parse_repeated_argument(std::string_view bytes) {
  using Result = decltype(kParse(bytes));
  constexpr std::size_t kMaxCachedSize = 1024;
  struct CacheEntry {
    std::string bytes;
    std::shared_ptr<const Result> result;
  };
  thread_local std::array<CacheEntry, 8> entries;
  thread_local std::size_t miss_count = 0;
  for (const CacheEntry& entry : entries) {
    if (entry.result != nullptr && entry.bytes == bytes) return entry.result;
  }
  auto result = std::make_shared<const Result>(kParse(bytes));
  if (bytes.size() <= kMaxCachedSize)
    entries[miss_count++ % entries.size()] = {std::string(bytes), result};
  return result;
}

}  // namespace holdfast::sql

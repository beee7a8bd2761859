#include "txn/entry_assembler.h"

#include "common/check.h"
#include "common/large_strings.h"

namespace holdfast {

void EntryAssembler::apply_fragment(SessionId session_id, const WriteFragmentRecord& fragment) {
  PartialEntry& entry = entries_[session_id];
  if (fragment.offset == 0) {
    entry = {.payload_size = fragment.payload_size, .bytes = std::make_shared<std::string>()};
    entry.bytes->reserve(kMaxVersionTagSize + fragment.payload_size);
    append_version(*entry.bytes, {fragment.write_id, false, {}});
  }
  HOLDFAST_CHECK(fragment.offset == entry.received_size &&
                 fragment.offset + fragment.bytes.size() <= entry.payload_size);
  entry.bytes->append(fragment.bytes);
  entry.received_size += fragment.bytes.size();
}

std::shared_ptr<const std::string> EntryAssembler::take_entry(SessionId session_id) {
  const auto node = entries_.extract(session_id);
  HOLDFAST_CHECK(node && node.mapped().received_size == node.mapped().payload_size);
  return node.mapped().bytes;
}

std::size_t EntryAssembler::count_received_bytes() const {
  std::size_t size = 0;
  for (const auto& [session_id, entry] : entries_) size += entry.received_size;
  return size;
}

void EntryAssembler::visit_fragments(
    const std::function<void(SessionId, const WriteFragmentRecord&)>& visit) const {
  for (const auto& [session_id, entry] : entries_) {
    const Version version = decode_version(*entry.bytes);
    const std::string_view bytes = version.payload.substr(0, entry.received_size);
    for (std::uint32_t offset = 0; offset < bytes.size(); offset += kFragmentSize) {
      visit(session_id,
            {version.write_id, entry.payload_size, offset, bytes.substr(offset, kFragmentSize)});
    }
  }
}

}  // namespace holdfast

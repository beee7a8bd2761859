#include "session/reply_buffer.h"

#include <xxhash.h>

#include <boost/endian/conversion.hpp>

#include "protocol/postgres_messages.h"
#include "session/message_packing.h"
#include "session/stream_dictionary.h"

namespace holdfast {
namespace {

using postgres::BackendType;

std::uint64_t hash_rows(std::string_view rows) { return XXH3_64bits(rows.data(), rows.size()); }

// Returns the first RowDescription of `messages`, or an empty view. It precedes its rows, so the
// search ends after a few messages.
std::string_view find_row_description(std::string_view messages) {
  constexpr int kMaxSearchedCount = 6;
  for (int count = 0; count < kMaxSearchedCount && messages.size() >= postgres::kHeaderSize;
       ++count) {
    const std::string_view message =
        messages.substr(0, 1 + std::size_t{boost::endian::load_big_u32(
                                   reinterpret_cast<const unsigned char*>(messages.data() + 1))});
    if (static_cast<BackendType>(message.front()) == BackendType::kRowDescription) return message;
    messages.remove_prefix(message.size());
  }
  return {};
}

}  // namespace

void ReplyBuffer::omit_rows(std::size_t offset, std::size_t size, std::string recipe,
                            std::optional<CommitSequence> snapshot_sequence) {
  if (offset < sent_size_) return;
  omitted_rows_ = std::make_unique<OmittedRows>(
      OmittedRows{offset, size, hash_rows(get_accepted_bytes().substr(offset, size)),
                  std::move(recipe), snapshot_sequence});
}

void ReplyBuffer::discard_recipe() {
  omitted_rows_->recipe.clear();
  omitted_rows_->snapshot_sequence.reset();
  if (!lacks_rows_) omitted_rows_.reset();
  header_.is_replaced = is_changed_ = true;
  sent_size_ = 0;
}

bool ReplyBuffer::restore_rows(std::string_view rows) {
  if (rows.size() != omitted_rows_->size || hash_rows(rows) != omitted_rows_->hash) return false;
  bytes_.insert(omitted_rows_->offset, rows);
  sent_size_ = bytes_.size();
  lacks_rows_ = false;
  return true;
}

// The encoding is the header; optionally the index of a RowDescription and the bytes before it; the
// bytes up to the omitted rows or the end; and optionally OmittedRows and the bytes after them.
void ReplyBuffer::append_from(std::string& output, std::size_t offset,
                              StreamDictionary* dictionary) const {
  const std::string_view bytes = get_accepted_bytes();
  const bool has_omitted_rows = omitted_rows_ && omitted_rows_->offset >= offset;
  std::string_view head =
      bytes.substr(0, has_omitted_rows ? omitted_rows_->offset : bytes.size()).substr(offset);
  const std::string_view description = dictionary != nullptr ? find_row_description(head) : "";
  const std::optional<std::uint32_t> index =
      description.empty() ? std::nullopt : dictionary->intern_string(description);

  append_encoded(output, header_);
  append_encoded(output, index);
  if (index) {
    const auto prefix_size = static_cast<std::size_t>(description.data() - head.data());
    append_packed_messages(output, head.substr(0, prefix_size));
    head.remove_prefix(prefix_size + description.size());
  }
  append_packed_messages(output, head);
  append_encoded(output, has_omitted_rows);
  if (!has_omitted_rows) return;
  append_encoded(output, *omitted_rows_);
  append_packed_messages(
      output, bytes.substr(omitted_rows_->offset + (lacks_rows_ ? 0 : omitted_rows_->size)));
}

// A reference to a staged string stands for the whole reply.
void ReplyBuffer::append_changes(std::string& output, StreamDictionary* dictionary,
                                 StagedStrings& staged) {
  is_changed_ = false;
  const std::size_t offset = std::exchange(sent_size_, bytes_.size());
  std::string reference;
  if (!needs_fragments(sent_size_ - offset) || !staged.append_reference(reference, bytes_)) {
    return append_from(output, offset, dictionary);
  }
  append_encoded(output, header_);
  append_encoded(output, false);
  output += reference;
  append_encoded(output, false);
}

void ReplyBuffer::apply_changes(Decoder& decoder, const StreamDictionary& dictionary,
                                StagedStrings& staged) {
  const auto header = decoder.read_value<Header>();
  if (header.sequence_number != header_.sequence_number ||
      header.is_replaced != header_.is_replaced)
    start_reply(header.sequence_number);
  header_ = header;
  if (const auto index = decoder.read_value<std::optional<std::uint32_t>>()) {
    append_unpacked_messages(bytes_, decoder);
    bytes_ += dictionary.get_string(*index);
  }
  if (staged.is_empty() || !staged.read_reference(decoder, bytes_)) {
    append_unpacked_messages(bytes_, decoder);
  }
  if (decoder.read_value<bool>()) {
    auto rows = std::make_unique<OmittedRows>(decoder.read_value<OmittedRows>());
    if (rows->offset != bytes_.size()) throw DecodeError("omitted rows have an invalid offset");
    omitted_rows_ = std::move(rows);
    lacks_rows_ = true;
    append_unpacked_messages(bytes_, decoder);
  }
  sent_size_ = bytes_.size();
  is_changed_ = false;
}

}  // namespace holdfast

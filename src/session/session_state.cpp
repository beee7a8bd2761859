#include "session/session_state.h"

#include "common/overloaded.h"
#include "session/part_encoding.h"

namespace holdfast {
namespace {

// An encoding starts with a mask that has one bit for each part that follows.
template <typename Predicate>
std::uint64_t make_mask(const SessionState& state, Predicate is_included) {
  std::uint64_t mask = 0;
  int index = 0;
  SessionState::visit_parts(
      state, [&](const auto& part) { mask |= std::uint64_t{is_included(part)} << index++; });
  return mask;
}

std::uint64_t make_change_mask(const SessionState& state) {
  return make_mask(state, [](const auto& part) { return part.is_changed(); });
}

auto make_image_appender(std::string& output, StreamDictionary* dictionary) {
  return Overloaded{
      [&output, dictionary](const ReplyBuffer& part) { part.append_image(output, dictionary); },
      [&output](const StagedStrings& part) { part.append_image(output); },
      [&output, dictionary](const auto& part) {
        PartEncoder codec(dictionary, nullptr);
        part.append_image(output, codec);
      }};
}

}  // namespace

std::size_t SessionState::get_memory_size() const {
  return statements.get_memory_size() + portals.get_memory_size() +
         portal_positions.get_memory_size() + row_chunks.get_memory_size() +
         row_segments.get_memory_size() + savepoints.get_memory_size() +
         unlocked_reads.get_memory_size() + loop_rows.get_memory_size() +
         snapshot_reads.get_memory_size() + advisory_lock_counts.get_memory_size() +
         request->size() + query_text->size() + reply.get_accepted_bytes().size() +
         copy_loader_state->size() + suspended_call->size() + staged_strings.get_memory_size() +
         settings->get_memory_size() +
         (transaction->initial_settings ? transaction->initial_settings->get_memory_size() : 0);
}

bool SessionState::is_changed() const { return make_change_mask(*this) != 0; }

void SessionState::append_changes(std::string& output, StreamDictionary* dictionary) {
  append_varint(output, make_change_mask(*this));
  PartEncoder codec(dictionary, &staged_strings);
  const Overloaded append_part{
      [&](ReplyBuffer& part) { part.append_changes(output, dictionary, staged_strings); },
      [&](StagedStrings& part) { part.append_changes(output); },
      [&](auto& part) { part.append_changes(output, codec); }};
  visit_parts(*this, [&](auto& part) {
    if (part.is_changed()) append_part(part);
  });
}

void SessionState::append_image(std::string& output, StreamDictionary* dictionary) const {
  append_varint(output, make_mask(*this, [](const auto&) { return true; }));
  visit_parts(*this, make_image_appender(output, dictionary));
}

void SessionState::append_image_without_maps(std::string& output) const {
  append_varint(output,
                make_mask(*this, []<typename Part>(const Part&) { return !IsMirroredMap<Part>; }));
  const auto append_part = make_image_appender(output, nullptr);
  visit_parts(*this, [&]<typename Part>(const Part& part) {
    if constexpr (!IsMirroredMap<Part>) append_part(part);
  });
}

void SessionState::append_digest_input(std::string& output) const {
  visit_parts(*this, Overloaded{[](const decltype(idle_statement)&) {},
                                make_image_appender(output, nullptr)});
}

void SessionState::apply_changes(std::string_view changes, StatementPool& statement_pool,
                                 const StreamDictionary& dictionary) {
  Decoder decoder(changes);
  PartDecoder codec(dictionary, staged_strings, statement_pool);
  const Overloaded apply_part{
      [&](ReplyBuffer& part) { part.apply_changes(decoder, dictionary, staged_strings); },
      [&](StagedStrings& part) { part.apply_changes(decoder); },
      // Sessions are indexed by their identity.
      [&](decltype(identity)& part) {
        if (part->token != SessionToken{}) throw DecodeError("record changes a session's identity");
        part.apply_changes(decoder, codec);
      },
      [&](auto& part) { part.apply_changes(decoder, codec); }};
  std::uint64_t mask = decoder.read_varint();
  visit_parts(*this, [&](auto& part) {
    if ((mask & 1) != 0) apply_part(part);
    mask >>= 1;
  });
}

}  // namespace holdfast

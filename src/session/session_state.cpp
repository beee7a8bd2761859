#include "session/session_state.h"

#include "common/overloaded.h"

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

}  // namespace

std::size_t SessionState::get_memory_size() const {
  return statements.get_memory_size() + portals.get_memory_size() +
         portal_positions.get_memory_size() + row_chunks.get_memory_size() +
         savepoints.get_memory_size() + advisory_lock_counts.get_memory_size() + request->size() +
         query_text->size() + reply.get_accepted_bytes().size() + copy_loader_state->size() +
         staged_strings.get_memory_size();
}

bool SessionState::is_changed() const { return make_change_mask(*this) != 0; }

void SessionState::append_changes(std::string& output, RowDescriptionTable& descriptions) {
  append_varint(output, make_change_mask(*this));
  const Overloaded append_part{
      [&](ReplyBuffer& part) { part.append_changes(output, descriptions, staged_strings); },
      [&](StagedStrings& part) { part.append_changes(output); },
      [&](auto& part) { part.append_changes(output, staged_strings); }};
  visit_parts(*this, [&](auto& part) {
    if (part.is_changed()) append_part(part);
  });
}

void SessionState::append_image(std::string& output) const {
  append_varint(output, make_mask(*this, [](const auto&) { return true; }));
  visit_parts(*this, [&](const auto& part) { part.append_image(output); });
}

void SessionState::append_digest_input(std::string& output) const {
  visit_parts(*this, Overloaded{[](const decltype(idle_statement)&) {},
                                [&](const auto& part) { part.append_image(output); }});
}

void SessionState::apply_changes(std::string_view changes, StatementPool& statement_pool,
                                 const RowDescriptionTable& descriptions) {
  Decoder decoder(changes);
  const Overloaded apply_part{
      [&](decltype(statements)& part) {
        part.apply_entries(decoder, staged_strings, [&](StatementPointer& pointer) {
          StatementSource source;
          staged_strings.read_into(decoder, source);
          pointer = statement_pool.intern_source(std::move(source));
        });
      },
      [&](ReplyBuffer& part) { part.apply_changes(decoder, descriptions, staged_strings); },
      [&](StagedStrings& part) { part.apply_changes(decoder); },
      // Sessions are indexed by their identity.
      [&](decltype(identity)& part) {
        if (part->token != SessionToken{}) throw DecodeError("record changes a session's identity");
        part.apply_changes(decoder, staged_strings);
      },
      [&](auto& part) { part.apply_changes(decoder, staged_strings); }};
  std::uint64_t mask = decoder.read_varint();
  visit_parts(*this, [&](auto& part) {
    if ((mask & 1) != 0) apply_part(part);
    mask >>= 1;
  });
}

}  // namespace holdfast

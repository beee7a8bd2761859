#include "request/string_staging.h"

namespace holdfast {

void stage_parts(SessionEnvironment& environment, Session& session,
                 std::initializer_list<std::string_view> parts, DataAccess* access) {
  session.handle->abandon_write_list();
  std::size_t size = 0;
  for (const std::string_view part : parts) size += part.size();

  const TransactionManager& manager = session.handle->get_link().get_manager();
  const auto mirror_change = [&](const auto& change_strings) {
    const auto change_session = [&] {
      change_strings();
      environment.mark_changed(session);
    };
    if (access != nullptr && access->is_on_write_thread()) {
      environment.directory.run_on_owner(session.id, change_session);
      manager.pace_fragments();
    } else {
      change_session();
      session.handle->call_write_thread([&](Interrupts&) { manager.pace_fragments(); });
    }
  };
  mirror_change([&] { session.staged_strings.start_string(size); });
  for (const std::string_view part : parts) {
    for (std::size_t offset = 0; offset < part.size(); offset += kFragmentSize) {
      mirror_change(
          [&] { session.staged_strings.append_fragment(part.substr(offset, kFragmentSize)); });
    }
  }
}

}  // namespace holdfast

#pragma once

// Mirrors large strings before a step stores them; see session/staged_strings.h. These functions
// suspend, so the step rule of README.md applies. `access`,
// if given, may be on the write thread; otherwise the caller is on the session's worker.

#include <initializer_list>
#include <string_view>

#include "session/session.h"

namespace holdfast {

// Stages the concatenation of `parts`.
void stage_parts(SessionEnvironment& environment, Session& session,
                 std::initializer_list<std::string_view> parts, DataAccess* access);

// These two skip short strings.
inline void stage_string(SessionEnvironment& environment, Session& session, std::string_view bytes,
                         DataAccess* access = nullptr) {
  if (needs_fragments(bytes.size())) [[unlikely]]
    stage_parts(environment, session, {bytes}, access);
}

// Stages the reply if the step's notices have made it large.
inline void stage_notices(SessionEnvironment& environment, Session& session) {
  ReplyBuffer& reply = session.reply;
  if (needs_fragments(reply.get_notice_size())) [[unlikely]]
    stage_parts(environment, session, {reply.get_accepted_bytes(), reply.get_output()}, nullptr);
}

inline void stage_portal(SessionEnvironment& environment, Session& session, const Portal& portal,
                         DataAccess* access = nullptr) {
  stage_string(environment, session, portal.source->text, access);
  stage_string(environment, session, portal.parameters, access);
}

}  // namespace holdfast

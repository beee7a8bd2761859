#pragma once

// A redirect of a long Query carries only its next few statements, so that the time stays linear.
// The pair that has received the Query keeps its text, and the request returns there for more.

#include "request/branch_messages.h"

namespace holdfast {

// Shortens the Query of `work`, if it is long. Returns whether the session must keep its text.
bool open_script_window(Session& session, ContinueWork& work);
// Gives the session the Query of `work`, whose progress it already has.
void adopt_query_text(Session& session, const ContinueWork& work);

}  // namespace holdfast

#pragma once

namespace holdfast {

// The entries of OpenRequest::parameters that hold the application's address, for pg_stat_activity
// and the log. For a Unix socket, the host is empty and the port is -1.
inline constexpr const char* kClientHostParameter = "holdfast.client_addr";
inline constexpr const char* kClientPortParameter = "holdfast.client_port";

}  // namespace holdfast

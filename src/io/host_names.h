#pragma once

#include <future>
#include <stdexcept>
#include <string>

namespace holdfast {

class UnresolvedHostError : public std::invalid_argument {
 public:
  using std::invalid_argument::invalid_argument;
};

// Returns whether the HOST of "HOST:PORT" is a name instead of a numeric address.
bool has_host_name(const std::string& text);

// Returns the numeric form of "HOST:PORT"; a host name is resolved now, which blocks. Throws
// UnresolvedHostError if that fails, and std::invalid_argument if the result is malformed.
std::string resolve_address(const std::string& text);

// The first call for `text` in this process starts a thread that repeats resolve_address() until
// the name resolves. May be called on any thread.
std::shared_future<std::string> resolve_in_background(const std::string& text);

}  // namespace holdfast

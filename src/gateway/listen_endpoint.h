#pragma once

#include <memory>
#include <string>

#include "io/file_descriptor.h"

namespace holdfast {

// An address for applications, which two gateways can use at once while one replaces the other.
class ListenEndpoint {
 public:
  explicit ListenEndpoint(std::string address) : address_(std::move(address)) {}
  virtual ~ListenEndpoint() = default;

  [[nodiscard]] const std::string& get_address() const { return address_; }

  // Returns a non-blocking listening socket: `inherited` if that is usable. Throws an exception
  // that names the address.
  virtual FileDescriptor open_socket(FileDescriptor inherited) = 0;
  // Throws as open_socket() would, but takes no connection from the present listener.
  virtual void check_availability() const = 0;
  // Tells other gateways that this one is no successor. May be repeated.
  virtual void announce_drain() {}
  // Returns whether another process would get the new connections if the socket closed.
  [[nodiscard]] virtual bool has_successor() const = 0;
  // Stops new connections from reaching `listener`. Those that have begun still arrive.
  virtual void divert_connections(int listener) = 0;

 private:
  std::string address_;
};

std::unique_ptr<ListenEndpoint> make_tcp_endpoint(const std::string& address);
std::unique_ptr<ListenEndpoint> make_unix_endpoint(const std::string& path);

}  // namespace holdfast

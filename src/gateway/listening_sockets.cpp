#include "gateway/listening_sockets.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <limits>

#include "gateway/client_id_file.h"
#include "io/descriptor_store.h"
#include "protocol/digest.h"

namespace holdfast {
namespace {

std::string make_store_name(const ListenEndpoint& endpoint) {
  return absl::BytesToHexString(compute_sha256(endpoint.get_address()));
}

}  // namespace

ListeningSockets::ListeningSockets(SystemEventLoop& loop,
                                   std::vector<std::unique_ptr<ListenEndpoint>> endpoints,
                                   const TcpAcceptor::DescriptorHandler& on_accept,
                                   const std::function<bool()>& has_capacity,
                                   SharedGatewayState* shared_state) {
  std::map<std::string, FileDescriptor> stored_descriptors;
  if (shared_state != nullptr) {
    for (const auto& [name, descriptor] : shared_state->list_kept_descriptors()) {
      if (name != ClientIdFile::kDescriptorName) stored_descriptors.emplace(name, descriptor);
    }
  }
  // The previous process may have had other addresses.
  for (auto& [name, descriptor] : stored_descriptors) {
    if (std::ranges::count(endpoints, name,
                           [](const auto& endpoint) { return make_store_name(*endpoint); }) == 0) {
      shutdown(descriptor.get_value(), SHUT_RDWR);
      remove_stored_descriptor(name);
      shared_state->forget_descriptor(name);
    }
  }
  for (std::unique_ptr<ListenEndpoint>& endpoint : endpoints) {
    const std::string name = make_store_name(*endpoint);
    FileDescriptor listener = endpoint->open_socket(std::move(stored_descriptors[name]));
    remove_stored_descriptor(name);
    const bool is_stored = store_descriptor(name, listener.get_value());
    if (shared_state != nullptr) shared_state->keep_descriptor(name, listener.get_value());
    auto acceptor = std::make_unique<TcpAcceptor>(loop, endpoint->get_address(),
                                                  std::move(listener), on_accept);
    acceptor->set_capacity_check(has_capacity);
    entries_.push_back({std::move(endpoint), std::move(acceptor), shared_state, is_stored});
  }
}

bool ListeningSockets::yield_to_successors() {
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    if (entry->is_diverted) {
      spdlog::info("another gateway now serves {}", entry->endpoint->get_address());
      entry->accept_remaining_connections();
      entry = entries_.erase(entry);
      continue;
    }
    entry->endpoint->announce_drain();
    if (entry->endpoint->has_successor()) entry->divert_connections();
    ++entry;
  }
  return std::ranges::any_of(entries_, &Entry::is_diverted);
}

void ListeningSockets::close_listeners() {
  for (Entry& entry : entries_) {
    if (entry.is_stored) continue;
    entry.divert_connections();
    entry.accept_remaining_connections();
  }
  entries_.clear();
}

std::vector<FileDescriptor> ListeningSockets::release_listeners() {
  std::vector<FileDescriptor> descriptors;
  for (const Entry& entry : std::exchange(entries_, {}))
    descriptors.push_back(entry.acceptor->release_descriptor());
  return descriptors;
}

void ListeningSockets::Entry::divert_connections() {
  if (shared_state != nullptr) shared_state->forget_descriptor(make_store_name(*endpoint));
  if (std::exchange(is_stored, false)) remove_stored_descriptor(make_store_name(*endpoint));
  if (!std::exchange(is_diverted, true)) endpoint->divert_connections(acceptor->get_descriptor());
}

void ListeningSockets::Entry::accept_remaining_connections() const {
  acceptor->accept_connections(std::numeric_limits<int>::max());
}

}  // namespace holdfast

#include "gateway/listening_sockets.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <limits>

#include "io/descriptor_store.h"
#include "protocol/digest.h"

namespace holdfast {
namespace {

constexpr Duration kRetryInterval = std::chrono::milliseconds(250);
constexpr std::size_t kStoreNameSize = 64;  // The name of no other kept descriptor is as long.

std::string make_store_name(const ListenEndpoint& endpoint) {
  return absl::BytesToHexString(compute_sha256(endpoint.get_address()));
}

}  // namespace

ListeningSockets::ListeningSockets(SystemEventLoop& loop,
                                   std::vector<std::unique_ptr<ListenEndpoint>> endpoints,
                                   TcpAcceptor::DescriptorHandler on_accept,
                                   std::function<bool()> has_capacity,
                                   SharedGatewayState* shared_state)
    : loop_(loop),
      on_accept_(std::move(on_accept)),
      has_capacity_(std::move(has_capacity)),
      shared_state_(shared_state) {
  std::map<std::string, FileDescriptor> stored_descriptors;
  if (shared_state != nullptr) {
    for (const auto& [name, descriptor] : shared_state->list_kept_descriptors()) {
      if (name.size() == kStoreNameSize) stored_descriptors.emplace(name, descriptor);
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
    try {
      open_listener(endpoint, std::move(stored_descriptors[name]));
    } catch (const std::system_error& error) {
      if (shared_state == nullptr || shared_state->start_count == 1) throw;
      spdlog::error("{}; retrying", error.what());
      shared_state->forget_descriptor(name);
      unavailable_endpoints_.push_back(std::move(endpoint));
      retry_timer_.start_after(kRetryInterval);
    }
  }
}

void ListeningSockets::open_listener(std::unique_ptr<ListenEndpoint>& endpoint,
                                     FileDescriptor inherited) {
  const std::string name = make_store_name(*endpoint);
  FileDescriptor listener = endpoint->open_socket(std::move(inherited));
  remove_stored_descriptor(name);
  const bool is_stored = store_descriptor(name, listener.get_value());
  if (shared_state_ != nullptr) shared_state_->keep_descriptor(name, listener.get_value());
  auto acceptor = std::make_unique<TcpAcceptor>(loop_, endpoint->get_address(), std::move(listener),
                                                on_accept_);
  acceptor->set_capacity_check(has_capacity_);
  entries_.push_back({std::move(endpoint), std::move(acceptor), shared_state_, is_stored});
}

void ListeningSockets::retry_endpoints() {
  for (std::unique_ptr<ListenEndpoint>& endpoint : unavailable_endpoints_) {
    try {
      open_listener(endpoint, {});
      spdlog::info("{} is available again", entries_.back().endpoint->get_address());
    } catch (const std::system_error&) {
      retry_timer_.start_after(kRetryInterval);
    }
  }
  std::erase(unavailable_endpoints_, nullptr);
}

bool ListeningSockets::yield_to_successors() {
  retry_timer_.cancel();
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
  retry_timer_.cancel();
  for (Entry& entry : entries_) {
    if (entry.is_stored) continue;
    entry.divert_connections();
    entry.accept_remaining_connections();
  }
  entries_.clear();
}

std::vector<FileDescriptor> ListeningSockets::release_listeners() {
  retry_timer_.cancel();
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

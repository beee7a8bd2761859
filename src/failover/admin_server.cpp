#include "failover/admin_server.h"

#include <fmt/core.h>

namespace holdfast {
namespace {

// A client closes its connection when it has the reply; this covers one whose machine has failed.
constexpr Duration kMaxFinishedCallAge = std::chrono::seconds(10);

}  // namespace

void AdminServer::accept_request(const AdminEnvelope& envelope,
                                 std::unique_ptr<PeerChannel> channel) {
  channel->set_handlers({.on_message = [](std::string_view) {}});
  Call& call = calls_.emplace_back(std::move(channel));
  call.task = context_.scheduler.start_task([this, &call, request = envelope.encoded_request] {
    call.channel->send_message(encode_value(run_request(request)));
  });
}

void AdminServer::handle_tick() {
  calls_.remove_if([](const Call& call) {
    return !call.channel->is_open() ||
           (!call.task.is_active() && call.channel->get_silence() > kMaxFinishedCallAge);
  });
}

AdminReply AdminServer::run_request(std::string_view encoded_request) {
  AdminRequest request;
  try {
    request = decode_value<AdminRequest>(encoded_request);
  } catch (const DecodeError& error) {
    return AdminError{fmt::format("node {} does not support this request ({}); upgrade it first",
                                  context_.options.node_name, error.what())};
  }
  return handle_request_(request);
}

}  // namespace holdfast

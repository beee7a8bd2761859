#include "failover/admin_server.h"

#include <fmt/core.h>

namespace holdfast {
namespace {

// A client closes its connection when it has the reply; this covers one whose machine has failed.
constexpr Duration kMaxFinishedCallAge = std::chrono::seconds(10);

}  // namespace

void AdminServer::start_call(std::unique_ptr<PeerChannel> channel, RequestHandler handle_request) {
  channel->set_handlers({.on_message = [](std::string_view) {}});
  Call& call = calls_.emplace_back(std::move(channel));
  call.task = context_.scheduler.start_task([&call, handle_request = std::move(handle_request)] {
    call.channel->send_message(encode_value(handle_request()));
  });
}

void AdminServer::handle_tick() {
  calls_.remove_if([](const Call& call) {
    return !call.channel->is_open() ||
           (!call.task.is_active() && call.channel->get_silence() > kMaxFinishedCallAge);
  });
}

}  // namespace holdfast

#include "distributed/decision_relay.h"

#include <algorithm>

#include "distributed/database_client.h"

namespace holdfast {

void DecisionRelay::send_offer(PairIndex pair, BranchLogin& login) {
  send_input(pair, login, RelayOffer{});
}

void DecisionRelay::expire_requests(TimePoint time) {
  std::erase_if(requests_, [&](const PendingRequest& request) { return request.send_time < time; });
}

void DecisionRelay::send_input(PairIndex pair, BranchLogin& login, const RoutingInput& input) {
  if (!database_.is_pair_serving(pair)) return;
  std::string payload;
  append_routing_input(payload, input);
  requests_.push_back(
      {database_.acquire_session(pair, login, nullptr), database_.get_loop().get_time()});
  BranchSession& session = *requests_.back().session;
  session.set_observer(*this);
  session.send_request(payload);
}

void DecisionRelay::handle_branch_reply(BranchSession& branch, ReplyStatus status,
                                        std::string_view payload) {
  std::vector<Directive> directives;
  std::string buffer;
  split_directives(payload, directives, buffer);
  for (const Directive& directive : directives) {
    const auto* call = std::get_if<BranchCall>(&directive);
    if (call == nullptr) continue;
    for (const CallTarget& target : call->targets)
      send_input(target.pair, branch.get_login(), WorkInput{call->work});
  }
  const auto request = std::ranges::find(
      requests_, &branch, [](const PendingRequest& entry) { return entry.session.get(); });
  std::unique_ptr<BranchSession> session = std::move(request->session);
  requests_.erase(request);
  if (status == ReplyStatus::kComplete) database_.release_session(std::move(session));
}

}  // namespace holdfast

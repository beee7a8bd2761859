#include "failover/voter_host.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "common/check.h"
#include "common/overloaded.h"
#include "failover/admin_server.h"
#include "failover/pair_register.h"
#include "failover/record_change.h"

namespace holdfast {

class VoterHost::Implementation {
 public:
  Implementation(VoterEnvironment environment, ReplicaOptions options);

  [[nodiscard]] std::vector<Configuration> list_records() const;
  [[nodiscard]] bool is_continuous() const;
  [[nodiscard]] bool is_disk_working() const;
  LocalVoter& install_record(const Configuration& record);
  AdminReply change_record(PairId pair_id, const RecordChange& change, Duration timeout);
  void set_address_hints(AddressHints addresses) { address_hints_ = std::move(addresses); }
  PairRegister& attach_replica(NodeContext& replica, RequestHandler on_request);
  void detach_replica();

 private:
  void load_voters();
  PairRegister& open_register(PairId pair_id);
  // Returns null unless this node has a record of the pair.
  PairRegister* find_register(PairId pair_id);
  void handle_request(const PeerRequest& request, std::unique_ptr<PeerChannel> channel);
  AdminReply handle_admin_request(PairId pair_id, const AdminRequest& request);
  NodeInspection inspect_node(PairId pair_id);
  void handle_tick();

  VoterEnvironment environment_;
  ReplicaOptions options_;
  NodeContext context_;
  AddressHints address_hints_;
  bool is_loaded_ = false;
  PairId replica_pair_id_{};
  RequestHandler on_replica_request_;  // Empty without a replica.
  Timer tick_timer_{context_.loop, [this] { handle_tick(); }};
  Timer notification_timer_{context_.loop, [this] { environment_.on_records_changed(); }};
  std::map<PairId, PairRegister> registers_;
  PeerListener listener_;
  AdminServer admin_server_{context_};
  Task load_task_;
};

VoterHost::Implementation::Implementation(VoterEnvironment environment, ReplicaOptions options)
    : environment_(std::move(environment)),
      options_(std::move(options)),
      context_(make_node_context(environment_.scheduler, environment_.network, environment_.disk,
                                 environment_.random, options_)),
      listener_(context_,
                [this](const PeerRequest& request, std::unique_ptr<PeerChannel> channel) {
                  handle_request(request, std::move(channel));
                }),
      load_task_(context_.scheduler.start_task([this] { load_voters(); })) {}

void VoterHost::Implementation::load_voters() {
  std::vector<VoterStore*> outdated_stores;
  for (const std::string& file_name : context_.disk.list_files()) {
    if (const std::optional<PairId> pair_id = parse_voter_file_name(file_name)) {
      VoterStore& store = open_register(*pair_id).get_voter().get_store();
      if (!store.load_file()) outdated_stores.push_back(&store);
    }
  }
  ContinuityId& continuity_id = context_.self.continuity_id;
  continuity_id = read_continuity_id(environment_.memory);
  if (continuity_id == ContinuityId{} || !outdated_stores.empty())
    continuity_id = renew_continuity_id(environment_.memory, context_.random);
  for (VoterStore* store : outdated_stores) store->set_state(store->get_current().state);
  is_loaded_ = true;
  notification_timer_.start_soon();
  tick_timer_.start_soon();
}

PairRegister& VoterHost::Implementation::open_register(PairId pair_id) {
  const auto [entry, is_new] =
      registers_.try_emplace(pair_id, context_, environment_.memory, pair_id, address_hints_,
                             [this] { notification_timer_.start_soon(); });
  // Continuity memory may have a record that the disk has lost.
  if (is_new && is_loaded_) notification_timer_.start_soon();
  return entry->second;
}

PairRegister* VoterHost::Implementation::find_register(PairId pair_id) {
  const auto entry = registers_.find(pair_id);
  return entry != registers_.end() && entry->second.get_voter().has_record() ? &entry->second
                                                                             : nullptr;
}

std::vector<Configuration> VoterHost::Implementation::list_records() const {
  std::vector<Configuration> records;
  for (const auto& [pair_id, pair_register] : registers_) {
    if (pair_register.get_voter().has_record()) records.push_back(pair_register.get_record());
  }
  return records;
}

bool VoterHost::Implementation::is_continuous() const {
  return std::ranges::all_of(list_records(), [&](const Configuration& record) {
    const Voter* self = record.find_voter(options_.node_name);
    return record.is_deleted || self == nullptr ||
           self->continuity_id == context_.self.continuity_id;
  });
}

bool VoterHost::Implementation::is_disk_working() const {
  return std::ranges::all_of(
      registers_, [](const auto& entry) { return entry.second.get_voter().is_disk_working(); });
}

LocalVoter& VoterHost::Implementation::install_record(const Configuration& record) {
  if (const std::optional<std::string> error = find_record_error(record))
    throw std::runtime_error(*error);
  LocalVoter& voter = open_register(record.pair_id).get_voter();
  voter.adopt_record(record);
  return voter;
}

AdminReply VoterHost::Implementation::change_record(PairId pair_id, const RecordChange& change,
                                                    Duration timeout) try {
  PairRegister* pair_register = find_register(pair_id);
  if (pair_register == nullptr)
    return AdminError{fmt::format("node {} has no record of the pair", options_.node_name)};
  // A stale record may seem to have the change, so only a later one counts.
  const RecordId initial_id = pair_register->get_record().get_id();
  const auto make_successor = [&](const Configuration& current) {
    Configuration next = apply_record_change(current, change);
    // The change may have waited for the return of the voter that it removes.
    if (next.voters != current.voters && pair_register->would_lose_quorum(next)) {
      throw std::runtime_error(fmt::format(
          "cannot change pair {}: the voters that answer would be no quorum", current.name));
    }
    const bool is_done = next == current && (current.get_id() > initial_id || current.is_deleted);
    return is_done ? std::nullopt : std::optional(std::move(next));
  };
  if (pair_register->propose_records(make_successor, context_.loop.get_time() + timeout))
    return RecordReply{pair_register->get_record()};
  return AdminError{fmt::format("no quorum of the voters of pair {} has answered node {}",
                                pair_register->get_record().name, options_.node_name)};
} catch (const std::runtime_error& error) {
  return AdminError{error.what()};
}

PairRegister& VoterHost::Implementation::attach_replica(NodeContext& replica,
                                                        RequestHandler on_request) {
  PairRegister* pair_register = find_register(replica.options.pair_id);
  HOLDFAST_CHECK(pair_register != nullptr && !on_replica_request_);
  replica_pair_id_ = replica.options.pair_id;
  on_replica_request_ = std::move(on_request);
  replica.self.continuity_id = context_.self.continuity_id;
  pair_register->attach_replica(replica);
  return *pair_register;
}

void VoterHost::Implementation::detach_replica() {
  if (std::exchange(on_replica_request_, nullptr)) registers_.at(replica_pair_id_).detach_replica();
}

void VoterHost::Implementation::handle_request(const PeerRequest& request,
                                               std::unique_ptr<PeerChannel> channel) {
  if (!is_loaded_) return;
  if (const auto* subscription = std::get_if<VoterSubscription>(&request.body)) {
    try {
      open_register(request.pair_id)
          .get_voter()
          .accept_subscription(*subscription, std::move(channel));
    } catch (const std::runtime_error& error) {
      context_.logger.error("cannot become a voter for node {}: {}", subscription->node_name,
                            error.what());
    }
    return;
  }
  const auto* admin_request = std::get_if<AdminRequest>(&request.body);
  const bool is_for_voter =
      admin_request != nullptr && (std::holds_alternative<RecordChangeRequest>(*admin_request) ||
                                   std::holds_alternative<InstallRecordRequest>(*admin_request));
  const bool is_for_any_pair = request.pair_id == PairId{} && admin_request != nullptr &&
                               std::holds_alternative<StatusRequest>(*admin_request);
  if (on_replica_request_ && (request.pair_id == replica_pair_id_ || is_for_any_pair) &&
      !is_for_voter) {
    on_replica_request_(request, std::move(channel));
  } else if (admin_request != nullptr) {
    admin_server_.start_call(std::move(channel),
                             [this, pair_id = request.pair_id, body = *admin_request] {
                               return handle_admin_request(pair_id, body);
                             });
  }
}

AdminReply VoterHost::Implementation::handle_admin_request(PairId pair_id,
                                                           const AdminRequest& request) try {
  return std::visit(
      Overloaded{[&](const InspectionRequest&) -> AdminReply { return inspect_node(pair_id); },
                 [&](const RecordChangeRequest& change) {
                   return change_record(pair_id, change.change, context_.timeouts.record_change);
                 },
                 [&](const InstallRecordRequest& install) -> AdminReply {
                   LocalVoter& voter = install_record(install.record);
                   voter.sync_state();
                   return RecordReply{voter.get_state().record};
                 },
                 [&](const auto&) -> AdminReply {
                   return AdminError{
                       fmt::format("node {} is not a data node of the pair", options_.node_name)};
                 }},
      request);
} catch (const std::runtime_error& error) {
  return AdminError{error.what()};
}

NodeInspection VoterHost::Implementation::inspect_node(PairId pair_id) {
  NodeInspection inspection{.status = {.member = context_.self},
                            .peer_address = options_.peer_address};
  if (environment_.describe_stored_log) inspection.status.log = environment_.describe_stored_log();
  if (const PairRegister* pair_register = find_register(pair_id))
    pair_register->get_voter().complete_inspection(inspection);
  return inspection;
}

void VoterHost::Implementation::handle_tick() {
  tick_timer_.start_after(context_.timeouts.tick);
  context_.clock.record_tick();
  for (auto& [pair_id, pair_register] : registers_) pair_register.handle_tick();
  listener_.handle_tick();
  admin_server_.handle_tick();
}

VoterHost::VoterHost(VoterEnvironment environment, ReplicaOptions options)
    : implementation_(
          std::make_unique<Implementation>(std::move(environment), std::move(options))) {}

VoterHost::~VoterHost() = default;

std::vector<Configuration> VoterHost::list_records() const {
  return implementation_->list_records();
}

bool VoterHost::is_continuous() const { return implementation_->is_continuous(); }

bool VoterHost::is_disk_working() const { return implementation_->is_disk_working(); }

void VoterHost::install_record(const Configuration& record) {
  implementation_->install_record(record);
}

AdminReply VoterHost::change_record(PairId pair_id, const RecordChange& change, Duration timeout) {
  return implementation_->change_record(pair_id, change, timeout);
}

void VoterHost::set_address_hints(std::map<std::string, std::string> addresses) {
  implementation_->set_address_hints(std::move(addresses));
}

PairRegister& VoterHost::attach_replica(NodeContext& replica, RequestHandler on_request) {
  return implementation_->attach_replica(replica, std::move(on_request));
}

void VoterHost::detach_replica() { implementation_->detach_replica(); }

}  // namespace holdfast

#pragma once

#include <optional>
#include <string>

#include "failover/admission_policy.h"
#include "failover/candidate_search.h"
#include "failover/failure_detector.h"
#include "failover/member_replacement.h"
#include "failover/peer_monitor.h"
#include "failover/replica_resources.h"
#include "failover/role_log.h"
#include "failover/role_policy.h"
#include "failover/site_monitor.h"
#include "failover/switchover_policy.h"

namespace holdfast {

// What a replica asks of its controller. It outlasts an incarnation.
struct ControllerRequests {
  bool is_witness_pending = false;  // See Replica::set_witness_pending().
  // An inspection needs the state, which a node otherwise loads only to follow or to serve.
  TimePoint state_load_deadline = TimePoint::min();
  RolePolicy policy = select_transition;
};

// Runs the policy of failover/role_policy.h in a task: it observes, selects a
// transition and executes it. The order of the steps within each transition is the fencing argument
// of journal/fencing.md.
class RoleController {
 public:
  RoleController(NodeContext& context, ReplicaResources& resources, PairRegister& pair_register,
                 PeerMonitor& peers, RoleLog& role_log, SwitchoverPolicy& switchover,
                 AdmissionPolicy& admission, const ControllerRequests& requests,
                 std::function<PeerStatus()> make_status);

  [[nodiscard]] const std::string& get_activity() const { return activity_; }
  [[nodiscard]] OperatorAction get_operator_action() const { return operator_action_; }
  // Returns whether this node is a member whose partner answers and, on a primary, can commit.
  [[nodiscard]] bool is_in_sync() const;
  // See PeerStatus.
  [[nodiscard]] bool is_seeking_candidate() const;
  [[nodiscard]] bool requests_takeover() const;
  [[nodiscard]] SiteLink get_site_link() const;

 private:
  void run_transitions();
  [[nodiscard]] Observation observe_node() const;
  [[nodiscard]] bool is_mirror() const { return configuration_.get_mirror() == context_.self; }
  [[nodiscard]] CandidateSearch::Filter make_admission_filter() const;
  [[nodiscard]] bool can_admit_follower() const;
  [[nodiscard]] std::optional<MemberReplacement> find_replacement(
      const std::optional<Member>& member) const;
  void log_standby_change();

  void execute_transition(const transition::Remain& remain);
  void execute_transition(const transition::Bootstrap&);
  void execute_transition(const transition::CreateData&);
  void execute_transition(const transition::OpenLog&);
  void execute_transition(const transition::Recover& recover);
  void execute_transition(const transition::SeekCandidate& seek);
  void execute_transition(const transition::TakeOver& take_over);
  void execute_transition(const transition::Evict& evict);
  void execute_transition(const transition::Admit&);
  void execute_transition(const transition::HandOver& hand_over);
  void execute_transition(const transition::StepDown&);
  void execute_transition(const transition::StopServing& stop);
  void execute_transition(const transition::Follow& follow);
  void execute_transition(const transition::CopyData& copy);
  void execute_transition(const transition::DemoteSite& demote);
  void execute_transition(const transition::FollowOtherSite&);
  void execute_transition(const transition::LeaveOtherSite&);
  void execute_transition(const transition::PromoteSite&);
  [[noreturn]] static void execute_transition(const transition::Stop& stop);

  [[nodiscard]] bool is_offered_role() const;
  bool confirm_transition(const Transition& step);
  void start_search();
  void cancel_search();
  bool start_epoch(Position start_position, Lsn published_lsn, EpochKind kind,
                   const std::optional<Mirror>& candidate = std::nullopt);
  bool propose_roles(Configuration next);
  void admit_follower(const FollowerFeed& feed);
  void propose_admission(const Member& member, Position barrier);
  bool wait_for_barrier(Position barrier);
  bool offer_handover(const HandoverOffer& offer);
  bool reclaim_role();
  bool follow_first_source(const std::vector<SiteSource>& sources);
  [[nodiscard]] bool is_drained() const;
  void record_quorum_wait();
  std::optional<MemberReplacement> begin_replacement(const Member& member);
  void start_silence_backoff(const Member& partner);
  bool fetch_missing_slot_log(const std::optional<Member>& preferred_source);
  void load_state_if_requested();
  void discard_state();
  void set_activity(std::string activity) { report_step({.activity = std::move(activity)}); }
  void report_step(const transition::Remain& remain);
  void sleep_for_tick();
  [[nodiscard]] double get_elapsed_milliseconds() const;

  NodeContext& context_;
  ReplicaResources& resources_;
  PairRegister& register_;
  PeerMonitor& peers_;
  RoleLog& role_log_;
  SwitchoverPolicy& switchover_;
  AdmissionPolicy& admission_;
  const ControllerRequests& requests_;
  std::function<PeerStatus()> make_status_;
  TimePoint creation_time_;
  std::string activity_ = "opening the data directory";
  OperatorAction operator_action_ = OperatorAction::kNone;

  // The record that the transition in progress was selected for, and when.
  Configuration configuration_;
  TimePoint transition_start_time_;

  bool is_standby_ = false;  // In configuration_.
  TimePoint next_admission_time_;
  TimePoint next_replacement_time_;               // Of a member that still works.
  std::optional<TimePoint> proposal_start_time_;  // Of the record that starts an epoch.
  // The last wait for a quorum during which clients were not served.
  Epoch quorum_wait_epoch_{};
  TimePoint quorum_wait_start_time_;
  std::optional<SiteRole> site_role_;  // In configuration_, since site_role_time_.
  TimePoint site_role_time_;
  SiteLink site_link_ = SiteLink::kNone;  // Never kCurrent; see get_site_link().
  TimePoint next_relay_time_;
  bool has_fetched_slot_log_ = false;  // Since the last data copy, or has found that impossible.
  SiteMonitor site_monitor_{context_, register_};
  FailureDetector detector_{context_, resources_, peers_, register_};
  CandidateSearch search_{context_, resources_};
  Task task_;
};

}  // namespace holdfast

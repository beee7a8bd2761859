#include "failover/witnesses.h"

#include <algorithm>

#include "replication/notice_signature.h"

namespace holdfast {

void Witnesses::add_promotion(DataId data_id, Epoch forced_epoch) {
  if (data_id != register_.get_record().data_id || forced_epoch <= get_forced_epoch()) return;
  forced_epoch_ = forced_epoch;
  promotion_time_ = context_.loop.get_time();
  context_.role_event.notify_all();
}

void Witnesses::add_peer_status(const PeerStatus& peer, const LogDescription& own_log) {
  add_promotion(peer.configuration.data_id, peer.forced_epoch);
  commits_.add_log(peer.log, peer.member.node_name, own_log);
  for (const WitnessedCommit& commit : peer.missing_commits) commits_.add_commit(commit);
}

void Witnesses::add_notice(const CommitNotice& notice) {
  const DataId data_id = register_.get_record().data_id;
  if (is_signature_valid(context_.options.node_secret, data_id, notice))
    commits_.add_commit({data_id, notice.position, "a client"});
}

void Witnesses::add_notice(const PromotionNotice& notice) {
  const DataId data_id = register_.get_record().data_id;
  if (is_signature_valid(context_.options.node_secret, data_id, notice))
    add_promotion(data_id, notice.forced_epoch);
}

void Witnesses::add_voter_commits() {
  const DataId data_id = register_.get_record().data_id;
  commits_.add_commit(
      make_voter_commit(data_id, register_.get_voter().get_last_commit(), context_.self.node_name));
  for (const auto& [node_name, link] : register_.get_links()) {
    if (link.get_last_reply())
      commits_.add_commit(
          make_voter_commit(data_id, link.get_last_reply()->last_commit, node_name));
  }
}

Epoch Witnesses::get_forced_epoch() const {
  return std::max(forced_epoch_, register_.get_record().forced_epoch);
}

}  // namespace holdfast

#include "failover/record_change.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "common/overloaded.h"

namespace holdfast {
namespace {

void add_voter(Configuration& record, const Voter& added) {
  auto voter = std::ranges::find(record.voters, added.node_name, &Voter::node_name);
  if (voter == record.voters.end()) voter = record.voters.insert(voter, Voter{added.node_name});
  voter->peer_address = added.peer_address;
  voter->is_arbiter = added.is_arbiter;
}

void change_voters(Configuration& record, const VoterChange& change) {
  std::erase_if(record.voters, [&](const Voter& voter) {
    return std::ranges::count(change.removed_node_names, voter.node_name) > 0;
  });
  for (const Voter& voter : change.added_voters) add_voter(record, voter);
  record.spare_count = change.spare_count.value_or(record.spare_count);
}

[[noreturn]] void refuse_change(const Configuration& record, std::string_view cause) {
  throw std::runtime_error(fmt::format("cannot change pair {}: {}", record.name, cause));
}

void attach_site(Configuration& record, const SiteAttachment& attachment) {
  if (record.is_replica() && record.data_id == DataId{}) record.data_id = attachment.data_id;
  if (record.data_id != attachment.data_id) refuse_change(record, "it has other data");
  if (!record.site) {
    record.site = SiteSettings{
        .source_epoch = std::max(record.epoch, get_successor(attachment.replica_source_epoch))};
  }
  if (record.site->pair_id != PairId{} && record.site->pair_id != attachment.other_pair_id)
    refuse_change(record, "it has another site already");
  record.site->pair_id = attachment.other_pair_id;
  record.site->addresses = attachment.addresses;
}

void detach_site(Configuration& record) {
  if (record.site && record.site->role != SiteRole::kSource)
    refuse_change(record, "it is not the source");
  record.site.reset();
}

void change_site_role(Configuration& record, const SiteRoleChange& change) {
  if (!record.site) refuse_change(record, "it has no other site");
  SiteSettings& site = *record.site;
  if (change.role != SiteRole::kDraining && site.source_epoch > change.source_epoch) return;
  if (site.source_epoch != change.source_epoch) refuse_change(record, "it was promoted meanwhile");
  if (change.role == SiteRole::kDraining) {
    if (site.role == SiteRole::kSource) site.role = change.role;
  } else if (change.role == SiteRole::kSource) {
    if (site.role != SiteRole::kSource) refuse_change(record, "it is no longer the source");
    site.source_epoch = std::max(site.source_epoch, change.next_source_epoch);
  } else if (change.role == SiteRole::kPromoting && record.is_replica()) {
    site.role = change.role;
    site.required_position = change.required_position;
    site.other_site_epoch = std::max(site.other_site_epoch, change.other_site_epoch);
    site.next_source_epoch = std::max(site.next_source_epoch, change.next_source_epoch);
  } else {
    refuse_change(record, "it is not a replica");
  }
}

std::optional<std::string> find_change_error(const Configuration& record,
                                             const Configuration& next) {
  if (record.is_deleted) return "it is deleted";
  if (next.name != record.name && next.name_version == record.name_version)
    return "it was renamed meanwhile";
  // rebase_role_change() may need one more.
  if (next.voters.size() >= kMaxVoterCount && next.voters != record.voters)
    return fmt::format("it would have more than {} voters", kMaxVoterCount - 1);
  if (next.voters != record.voters && std::ranges::none_of(next.voters, &Voter::has_vote))
    return "none of its voters would have a vote";
  return find_record_error(next);
}

}  // namespace

Configuration apply_record_change(const Configuration& record, const RecordChange& change) {
  Configuration next = record;
  std::visit(Overloaded{[&](const PairRename& rename) {
                          if (rename.name_version < record.name_version) return;
                          next.name = rename.name;
                          next.name_version = rename.name_version;
                        },
                        [&](const PairDeletion&) { next.is_deleted = true; },
                        [&](const ArchiveChange& archive) { next.archive = archive.settings; },
                        [&](const SiteAttachment& attachment) { attach_site(next, attachment); },
                        [&](const SiteDetachment&) { detach_site(next); },
                        [&](const SiteRoleChange& role) { change_site_role(next, role); },
                        [&](const VoterChange& voters) { change_voters(next, voters); }},
             change);
  if (next == record) return next;
  if (const std::optional<std::string> error = find_change_error(record, next))
    refuse_change(record, *error);
  return next;
}

// Frames after the start position are volatile, and a recovery may reuse their LSNs. An unclamped
// published_lsn would then cover commit records that did not exist when it was chosen.
Configuration make_single_member_configuration(const Configuration& current, const Member& primary,
                                               Position start_position, Lsn published_lsn) {
  Configuration next = current;
  next.epoch = get_successor(current.epoch);
  next.primary = primary;
  next.standby.reset();
  next.candidate.reset();
  next.start_position = start_position;
  next.published_lsn = std::min(published_lsn, start_position.lsn);
  next.published_epoch = {};
  return next;
}

Configuration make_pair_configuration(const Configuration& current, const Member& standby,
                                      Position barrier) {
  Configuration next = current;
  next.epoch = get_successor(current.epoch);
  next.standby = standby;
  next.candidate.reset();
  next.start_position = barrier;
  return next;
}

Configuration rebase_role_change(Configuration next, const Configuration& current) {
  next.name = current.name;
  next.name_version = current.name_version;
  next.spare_count = current.spare_count;
  next.archive = current.archive;
  if (next.is_replica() == current.is_replica()) next.site = current.site;
  for (const Voter& voter : std::exchange(next.voters, current.voters)) {
    if (next.has_member(voter.node_name) && !next.has_data_node(voter.node_name))
      add_voter(next, voter);
  }
  return next;
}

}  // namespace holdfast

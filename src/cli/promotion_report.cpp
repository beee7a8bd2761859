#include "cli/promotion_report.h"

#include <fmt/format.h>

#include <ranges>

#include "cli/progress_printer.h"
#include "common/check.h"
#include "failover/recovery.h"
#include "fleet/directory.h"

namespace holdfast::cli {
namespace {

std::string format_positions(const std::vector<Position>& positions) {
  return fmt::to_string(fmt::join(positions | std::views::transform(format_position), ", "));
}

std::string describe_missing_commits(const PromotionPlan& plan) {
  const std::string end = format_position(plan.record.start_position);
  const std::string last_commit = format_position(plan.record.get_published_position());
  const Configuration& record = plan.latest_record;
  if (plan.lost_commit) {
    return fmt::format(
        "Commits ARE LOST: that log ends at {2} without the commit at {0}, which {1} has seen.",
        format_position(plan.lost_commit->position), plan.lost_commit->witness, end);
  }
  switch (plan.loss_risk) {
    case LossRisk::kNone:
      return "No acknowledged commit is lost.";
    case LossRisk::kOnlyIfDiskIsOld:
      return "No acknowledged commit is lost, unless that node's disk was restored from a snapshot "
             "or lost synced writes.";
    case LossRisk::kAfterRecord:
      return fmt::format("Commits after {} MAY BE LOST. Those acknowledged before {} are kept.",
                         last_commit, format_wall_time(record.write_time));
    case LossRisk::kBeforeRecord:
      return fmt::format(
          "Commits after {} ARE LOST, and so may be the last ones before it. The pair had reached "
          "{} by {}.",
          end, format_position(record.start_position), format_wall_time(record.write_time));
    case LossRisk::kUnknown:
      return fmt::format(
          "Commits after {} MAY BE LOST, because no record shows how far the pair got.",
          last_commit);
  }
  HOLDFAST_UNREACHABLE();
}

std::string describe_deleted_pair(const PromotionPlan& plan) {
  std::string text;
  if (plan.deleted_record && plan.record.archive)
    text += fmt::format(
        "\nThe pair archives to {}, beside the deleted one. Restore it with --source {}.",
        plan.record.archive->location.url, format_pair_id(plan.record.pair_id));
  if (plan.deleted_record && plan.deleted_record->site)
    text += "\nThe deleted pair had another site, which does not follow this one.";
  return text;
}

}  // namespace

std::string describe_record(const Configuration& record) {
  if (record.is_replica()) return "The pair is a replica without a quorum. It becomes the source.";
  if (record.epoch == Epoch{}) return "No record names the last members of the pair.";
  const std::string members =
      record.standby ? fmt::format("{} is the primary and {} the standby, both at {} or later",
                                   record.primary.node_name, record.standby->node_name,
                                   format_position(record.start_position))
                     : fmt::format("{} is the only member, and the last commit is at LSN {}",
                                   record.primary.node_name, to_integer(record.published_lsn));
  return fmt::format("Record of epoch {}, as of {}: {}.", to_integer(record.epoch),
                     format_wall_time(record.write_time), members);
}

std::string describe_log(const NodeInspection& inspection) {
  const LogDescription& log = inspection.status.log;
  if (log.condition == DataCondition::kClosed) return "opening its data";
  if (log.condition == DataCondition::kEmpty) return "no data";
  if (log.condition != DataCondition::kIntact) return "corrupt data";
  std::string text = "the log ends at " + format_position(log.end_position);
  text += ", published up to " + format_position(log.get_published_position());
  if (inspection.last_frame_time)
    text += ", received " + format_wall_time(*inspection.last_frame_time);
  return text;
}

std::string describe_loss(const PromotionPlan& plan, std::optional<InDoubtChoice> in_doubt_choice) {
  if (plan.commits_in_doubt.empty() || !in_doubt_choice)
    return describe_missing_commits(plan) + describe_deleted_pair(plan);
  return fmt::format("The commits at {} are {}. Apart from them:\n{}",
                     format_positions(plan.commits_in_doubt),
                     in_doubt_choice == InDoubtChoice::kKeep
                         ? "kept, although they MAY HAVE BEEN REFUSED"
                         : "rolled back, although they MAY HAVE BEEN ACKNOWLEDGED",
                     describe_missing_commits(plan) + describe_deleted_pair(plan));
}

std::vector<std::string> list_missing_statements(const PromotionPlan& plan) {
  std::vector<std::string> statements;
  if (!plan.unfenced_node_names.empty()) {
    statements.push_back(fmt::format(
        "The nodes that do not answer may still acknowledge commits. Power off or erase them "
        "(pausing does not suffice), and add: --powered-off {}",
        fmt::join(plan.unfenced_node_names, " ")));
  }
  if (plan.needs_choice) {
    statements.push_back(
        fmt::format("The commits at {} are in doubt: they may have been acknowledged, or may have "
                    "been refused. "
                    "Start more of the pair's voters, or add --in-doubt keep or --in-doubt discard",
                    format_positions(plan.commits_in_doubt)));
  }
  return statements;
}

}  // namespace holdfast::cli

#include "engine/branch_login.h"

#include "protocol/digest.h"

namespace holdfast {
namespace {

constexpr Duration kAnswerTimeout = std::chrono::seconds(1);

bool is_ticket_of(std::string_view ticket, std::string_view login_key, sql::RoleId role_id) {
  return are_digests_equal(ticket, MessageSigner(login_key, to_integer(role_id)).make_ticket());
}

}  // namespace

std::string derive_login_key(const sql::Membership& membership,
                             const scram::Verifier& node_verifier, std::string_view role_verifier) {
  return compute_hmac(membership.member.signing_key + node_verifier.server_key, role_verifier)
      .substr(0, kSigningKeySize);
}

std::optional<std::string> find_login_key(const OpenRequest& request,
                                          const sql::RoleDefinition& role,
                                          const sql::Membership& membership,
                                          const EngineOptions& options) {
  for (const scram::Verifier& verifier : options.initial_role_verifier.list_accepted()) {
    std::string key = derive_login_key(membership, verifier, role.verifier);
    if (role.can_log_in && is_ticket_of(request.parameters.at(kTicketParameter), key, role.id))
      return key;
  }
  return std::nullopt;
}

SponsorChecker::SponsorChecker(Scheduler& scheduler, const EngineOptions& options,
                               const sql::Membership& membership)
    : membership_(membership),
      peers_(scheduler, options, membership),
      check_queued_(scheduler),
      task_(scheduler.start_task([this] { run_checks(); })) {}

bool SponsorChecker::start_check(const OpenRequest& request, Callback on_answer) {
  const auto parameter = request.parameters.find(kSponsorParameter);
  const std::optional<Sponsor> sponsor =
      parameter != request.parameters.end() ? parse_sponsor(parameter->second) : std::nullopt;
  if (!sponsor || to_integer(sponsor->pair) >= membership_.pair_ids.size()) return false;
  checks_.push_back({*sponsor, request.parameters.at(kTicketParameter), std::move(on_answer)});
  check_queued_.notify_all();
  return true;
}

void SponsorChecker::run_checks() {
  while (true) {
    check_queued_.wait_until([this] { return !checks_.empty(); });
    const std::vector<Check> checks = std::exchange(checks_, {});
    std::map<PairIndex, BranchWork> queries;
    for (const Check& check : checks) {
      BranchWork& query = queries.try_emplace(check.sponsor.pair, SponsorQuery{}).first->second;
      std::get<SponsorQuery>(query).tokens.push_back(check.sponsor.token);
    }
    SponsorAnswers answers;
    for (const auto& [pair, bytes] : peers_.send_work(queries, kAnswerTimeout))
      answers.merge(decode_value<SponsorAnswers>(bytes));
    for (const Check& check : checks) {
      const auto entry = answers.find(check.sponsor.token);
      const bool is_valid =
          entry != answers.end() &&
          is_ticket_of(check.ticket, entry->second.login_key, entry->second.role_id);
      check.on_answer(is_valid ? std::optional(entry->second) : std::nullopt);
    }
  }
}

}  // namespace holdfast

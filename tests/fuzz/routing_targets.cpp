// The target for the messages between a gateway and the pairs of a distributed database.

#include "common/encoding.h"
#include "distributed/routing_messages.h"
#include "fuzz/fuzz_target.h"

namespace holdfast::fuzz {
namespace {

void run_routing_messages(std::string_view input) {
  parse_sponsor(std::string(input));
  decode_work_answer(input);
  run_allowing<SqlException>([&] { decode_routing_input(input); });
  run_allowing<SqlException>([&] {
    std::vector<Directive> directives;
    std::string buffer;
    run_allowing<DecodeError>([&] { split_directives(input, directives, buffer); });
  });
}

Strings make_routing_seeds() {
  Strings seeds = {format_sponsor({})};
  for (const RoutingInput& input :
       std::vector<RoutingInput>{AttachInput{"profile", "context"}, WorkInput{"work"},
                                 ResultsInput{{{PairIndex{1}, "output"}}}}) {
    std::string message;
    append_routing_input(message, input);
    std::string_view bytes = message;
    seeds.emplace_back(postgres::take_frontend_message(bytes).body);
  }
  for (const Directive& directive : std::vector<Directive>{
           LoginTicket{"ticket"}, SessionProfile{"profile", {{"statement", KeyParameter()}}},
           MovableNotice{"context"}, Redirect{.pair = PairIndex{1}, .shards = ShardRange()},
           BranchCall{.targets = {{PairIndex{2}}}, .work = "work"}, WorkAnswer{"answer"}}) {
    append_directive(seeds.emplace_back(), directive);
  }
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> make_routing_targets() {
  return {{.name = "routing_messages",
           .run_input = run_routing_messages,
           .make_seeds = make_routing_seeds,
           .quick_input_count = 5000}};
}

}  // namespace holdfast::fuzz

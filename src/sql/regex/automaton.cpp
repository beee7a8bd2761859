#include "sql/regex/automaton.h"

#include <span>

#include "common/fiber.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql::regex {
namespace {

using Kind = Node::Kind;

constexpr std::size_t kMaxPatternSize = 64 << 10;
constexpr std::size_t kMaxStateCount = 1 << 17;
// A group or an empty branch adds no state, but is built again in each iteration of a repetition.
constexpr std::size_t kMaxNodeCount = 1 << 20;

// Returns how many leading `nodes` divide a match as one unit, and stores that unit's preference.
// A unit is one node, or several that have neither captures nor conflicting preferences.
std::size_t measure_unit(std::span<const Node> nodes, Preference& preference) {
  std::size_t count = 0;
  for (const Node& node : nodes) {
    const bool is_separate =
        node.has_capture || node.has_mixed_preferences ||
        (preference != Preference::kNone && node.preference != Preference::kNone &&
         node.preference != preference);
    if (is_separate && count > 0) break;
    if (preference == Preference::kNone) preference = node.preference;
    ++count;
    if (is_separate) break;
  }
  return count;
}

// Each add_* function continues from the state `begin`, which has no forward transition yet.
class AutomatonBuilder {
 public:
  explicit AutomatonBuilder(Automaton& automaton) : automaton_(automaton) {}

  Subexpression add_detached_node(const Node& node) { return add_node(node, add_state()); }

 private:
  StateId add_state() {
    if (automaton_.states.size() == kMaxStateCount) {
      throw_formatted_error(sqlstate::kProgramLimitExceeded,
                            "regular expression exceeds the maximum of {} states", kMaxStateCount);
    }
    automaton_.states.emplace_back();
    return static_cast<StateId>(automaton_.states.size() - 1);
  }

  // Returns `target`.
  StateId connect_states(StateId source, StateId target,
                         Transition::Kind kind = Transition::Kind::kEmpty, std::size_t index = 0) {
    automaton_.states[source].front().push_back({kind, static_cast<std::uint32_t>(index), target});
    automaton_.states[target].back().push_back({kind, static_cast<std::uint32_t>(index), source});
    return target;
  }

  Subexpression add_node(const Node& node, StateId begin) {
    check_stack_depth();
    if (++automaton_.node_count > kMaxNodeCount) {
      throw_formatted_error(sqlstate::kProgramLimitExceeded,
                            "regular expression exceeds the maximum of {} items with its "
                            "repetitions expanded",
                            kMaxNodeCount);
    }
    Subexpression result{node.kind, {begin, begin}};
    StateId& end = result.fragment.end;
    switch (node.kind) {
      case Kind::kCharacter:
        end = connect_states(begin, add_state(), Transition::Kind::kCharacter, node.index);
        break;
      case Kind::kConstraint:
        end = add_constraint(node, begin);
        break;
      case Kind::kCapture:
        result.group_number = node.index;
        end = result.children.emplace_back(add_node(node.children[0], begin)).fragment.end;
        break;
      case Kind::kAlternation:
        end = add_state();
        for (const Node& child : node.children) {
          const Fragment branch = result.children.emplace_back(add_detached_node(child)).fragment;
          connect_states(begin, branch.begin);
          connect_states(branch.end, end);
        }
        break;
      case Kind::kSequence:
        result = add_sequence(node.children, begin);
        break;
      case Kind::kRepetition:
        result = add_repetition(node, begin);
        break;
    }
    result.preference = node.preference;
    if (!node.has_capture) result.children = {};
    return result;
  }

  StateId add_constraint(const Node& node, StateId begin) {
    ConstraintTest test{node.constraint, node.is_negated};
    if (!node.children.empty()) test.lookaround = add_detached_node(node.children[0]).fragment;
    automaton_.constraints.push_back(test);
    return connect_states(begin, add_state(), Transition::Kind::kConstraint,
                          automaton_.constraints.size() - 1);
  }

  Subexpression add_sequence(std::span<const Node> nodes, StateId begin) {
    Subexpression result{Kind::kSequence, {begin, begin}};
    StateId& end = result.fragment.end;
    while (!nodes.empty()) {
      Subexpression unit{Kind::kSequence, {end, end}};
      const std::size_t count = measure_unit(nodes, unit.preference);
      if (count == 1) {
        unit = add_node(nodes[0], end);
      } else {
        for (const Node& node : nodes.first(count)) {
          unit.fragment.end = add_node(node, unit.fragment.end).fragment.end;
        }
      }
      end = result.children.emplace_back(std::move(unit)).fragment.end;
      nodes = nodes.subspan(count);
    }
    return result;
  }

  // With m > 0, x{m,n} is x{m-1,n-1}x, of which only the last x captures.
  Subexpression add_repetition(const Node& node, StateId begin) {
    const Node& operand = node.children[0];
    if (node.min_count == 0) return add_optional_iterations(operand, node.max_count, begin);
    StateId end = begin;
    for (int count = 1; count < node.min_count; ++count) end = add_node(operand, end).fragment.end;
    const int optional_count =
        node.max_count == Node::kUnbounded ? Node::kUnbounded : node.max_count - node.min_count;
    if (optional_count == Node::kUnbounded && !node.has_capture) {
      const Fragment body = add_detached_node(operand).fragment;
      connect_states(end, body.begin);
      connect_states(body.end, body.begin);
      return {Kind::kSequence, {begin, connect_states(body.end, add_state())}};
    }
    end = add_optional_iterations(operand, optional_count, end).fragment.end;
    Subexpression result;
    result.children.push_back({Kind::kSequence, {begin, end}, node.preference});
    result.fragment = {begin, result.children.emplace_back(add_node(operand, end)).fragment.end};
    return result;
  }

  Subexpression add_optional_iterations(const Node& operand, int max_count, StateId begin) {
    const StateId end = add_state();
    Subexpression result{.kind = Kind::kRepetition,
                         .fragment = {begin, end},
                         .is_loop = max_count == Node::kUnbounded};
    // The iterations that are still optional. With captures, x{0,2} is built as (x(x)?)?, so that
    // no backward path leaves a suffix through the transition that skips an earlier iteration.
    Fragment suffix{begin, end};
    for (int count = 0; count < (result.is_loop ? 1 : max_count); ++count) {
      const Fragment body = result.children.emplace_back(add_detached_node(operand)).fragment;
      connect_states(suffix.begin, body.begin);
      connect_states(suffix.begin, suffix.end);
      suffix.begin = body.end;
      if (result.is_loop) {
        connect_states(body.end, body.begin);
      } else if (operand.has_capture) {
        const StateId inner_end = add_state();
        connect_states(inner_end, std::exchange(suffix.end, inner_end));
        result.suffixes.push_back(suffix);
      }
    }
    connect_states(suffix.begin, suffix.end);
    return result;
  }

  Automaton& automaton_;
};

std::bitset<256> find_start_bytes(const Automaton& automaton) {
  constexpr std::size_t kFirstLeadByte = 0xC0;
  std::bitset<CharacterSet::kAsciiCount> ascii_bytes;
  bool is_anchored = true;
  std::vector<bool> is_visited(automaton.states.size());
  for (std::vector<StateId> pending = {automaton.root.fragment.begin}; !pending.empty();) {
    const StateId state = pending.back();
    pending.pop_back();
    if (is_visited[state]) continue;
    is_visited[state] = true;
    if (state == automaton.root.fragment.end) {
      ascii_bytes.set();
      is_anchored = false;
    }
    for (const Transition& transition : automaton.states[state].front()) {
      if (transition.kind == Transition::Kind::kCharacter) {
        ascii_bytes |= automaton.sets[transition.index].get_ascii_members();
        is_anchored = false;
      } else if (transition.kind == Transition::Kind::kEmpty ||
                 automaton.constraints[transition.index].constraint != Constraint::kTextStart) {
        pending.push_back(transition.target);
      }
    }
  }
  std::bitset<256> bytes;
  for (std::size_t byte = 0; byte < bytes.size() && !is_anchored; ++byte) {
    bytes[byte] = byte < ascii_bytes.size() ? ascii_bytes.test(byte) : byte >= kFirstLeadByte;
  }
  return bytes;
}

}  // namespace

Automaton compile_pattern(std::string_view pattern, Options options) {
  if (pattern.size() > kMaxPatternSize) {
    throw_formatted_error(sqlstate::kProgramLimitExceeded,
                          "regular expression exceeds the maximum of {} bytes", kMaxPatternSize);
  }
  Syntax syntax = parse_pattern(pattern, options);
  Automaton automaton{
      .sets = std::move(syntax.sets), .group_count = syntax.group_count, .locale = options.locale};
  automaton.root = AutomatonBuilder(automaton).add_detached_node(syntax.root);
  automaton.start_bytes = find_start_bytes(automaton);
  return automaton;
}

}  // namespace holdfast::sql::regex

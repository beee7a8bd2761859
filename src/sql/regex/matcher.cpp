#include "sql/regex/matcher.h"

#include "common/check.h"
#include "common/fiber.h"
#include "sql/types/utf8.h"

namespace holdfast::sql::regex {
namespace {

using enum Direction;

constexpr std::uint64_t kVisitsPerInterruptCheck = 1024;
constexpr std::size_t kMaxFailedBytesPerByte = 16;
constexpr char32_t kNoCharacter = 0xFFFFFFFF;

}  // namespace

inline void Matcher::count_visit() {
  if (++visit_count_ % kVisitsPerInterruptCheck == 0) context_.check_interrupts();
}

// Like visit_match_ends(). Returns false if the table has no row for some offset. Leaves that
// offset, or else the last one that it has reached, in `offset`.
template <typename Visitor>
bool Matcher::run_table(const TransitionTable::Run& run, std::size_t& offset, std::size_t limit,
                        Visitor&& visit) {
  if (text_.empty()) return false;
  const bool is_forward = run.direction == kForward;
  const std::size_t last_offset = is_forward ? text_.size() : 0;
  for (auto row = table_.get_first_row(run, offset == text_.size() - last_offset);
       row != TransitionTable::kNoRow;
       row = table_.get_next_row(row, text_[is_forward ? offset++ : --offset])) {
    if (table_.is_match(row, offset == last_offset) && !visit(offset)) return true;
    if (offset == limit || !table_.has_active_states(row)) return true;
    count_visit();
  }
  return false;
}

bool Matcher::has_match() {
  const Fragment root = automaton_.root.fragment;
  bool is_found = false;
  const auto stop_at_match = [&](std::size_t) {
    is_found = true;
    return false;
  };
  std::size_t offset = 0;
  if (run_table({root.begin, root.end, kForward, true}, offset, text_.size(), stop_at_match))
    return is_found;
  return search_text(0, Preference::kNone).has_value();
}

std::optional<Span> Matcher::find_match(std::size_t offset) {
  const Fragment root = automaton_.root.fragment;
  const Preference preference = std::max(automaton_.root.preference, Preference::kLongest);
  std::optional<Span> match;
  const auto record_match = [&](std::size_t end) {
    match = {offset, end};
    return preference == Preference::kLongest;
  };
  // The table tries one start at a time, which takes quadratic time if many of them fail late.
  const std::size_t first_offset = offset;
  for (std::size_t failed_size = 0;
       failed_size <= kMaxFailedBytesPerByte * (offset - first_offset + kMaxFailedBytesPerByte);
       ++offset) {
    offset = find_possible_start(offset);
    if (offset > text_.size()) return std::nullopt;
    std::size_t end = offset;
    if (!run_table({root.begin, root.end, kForward, false}, end, text_.size(), record_match)) break;
    if (match) return match;
    failed_size += end - offset;
  }
  return search_text(offset, preference);
}

// Returns an offset past the text if no match can start from `offset` on.
std::size_t Matcher::find_possible_start(std::size_t offset) const {
  if (offset == 0) return 0;
  if (automaton_.start_bytes.none()) return text_.size() + 1;
  while (offset < text_.size() &&
         !automaton_.start_bytes[static_cast<unsigned char>(text_[offset])])
    ++offset;
  return offset;
}

std::vector<std::optional<Span>> Matcher::find_groups(Span match) {
  groups_.assign(automaton_.group_count + 1, std::nullopt);
  groups_[0] = match;
  divide_match(automaton_.root, match);
  return std::move(groups_);
}

// With Preference::kNone, returns any match.
std::optional<Span> Matcher::search_text(std::size_t offset, Preference preference) {
  const Fragment fragment = automaton_.root.fragment;
  std::optional<Span> match;
  Threads threads;
  while (offset <= text_.size() && (!match || !threads.empty())) {
    if (threads.empty()) offset = find_possible_start(offset);
    if (offset > text_.size()) break;
    if (!match) threads.push_back({fragment.begin, offset});
    const std::size_t end = offset;
    const std::optional<std::size_t> start =
        advance_threads(threads, offset, fragment.end, kForward);
    if (!start) continue;
    match = {*start, end};
    if (preference == Preference::kNone) break;
    const std::size_t start_limit = *start + (preference == Preference::kLongest ? 1 : 0);
    while (!threads.empty() && threads.back().start >= start_limit) threads.pop_back();
  }
  return match;
}

// Moves `threads` and `offset` across one character. Returns the earliest start of a thread that
// reached `final_state` before that character.
std::optional<std::size_t> Matcher::advance_threads(Threads& threads, std::size_t& offset,
                                                    StateId final_state, Direction direction) {
  const std::size_t constraint_offset = offset;
  const char32_t character = read_character(offset, direction);
  const std::uint64_t step = ++step_count_;
  // A lookaround constraint calls this function again, for other states.
  const std::size_t outer_pending_count = pending_states_.size();
  const std::size_t thread_count = threads.size();
  std::optional<std::size_t> match_start;
  for (std::size_t index = 0; index < thread_count; ++index) {
    const std::size_t start = threads[index].start;
    pending_states_.push_back(threads[index].state);
    while (pending_states_.size() > outer_pending_count) {
      const StateId state = pending_states_.back();
      pending_states_.pop_back();
      if (std::exchange(visit_marks_[state], step) == step) continue;
      count_visit();
      if (state == final_state) {
        match_start = start;
        continue;
      }
      for (const Transition& transition : automaton_.get_transitions(state, direction)) {
        if (transition.kind == Transition::Kind::kCharacter) {
          if (character != kNoCharacter && automaton_.sets[transition.index].contains(character)) {
            threads.push_back({transition.target, start});
          }
        } else if (transition.kind == Transition::Kind::kEmpty ||
                   test_constraint(automaton_.constraints[transition.index], constraint_offset)) {
          pending_states_.push_back(transition.target);
        }
      }
    }
  }
  threads.erase(threads.begin(), threads.begin() + thread_count);
  return match_start;
}

// Calls `visit` with the other end of each match of `fragment` between `offset` and `limit`,
// shortest first, until it returns false.
template <typename Visitor>
void Matcher::visit_match_ends(Fragment fragment, std::size_t offset, std::size_t limit,
                               Direction direction, Visitor visit) {
  check_stack_depth();
  if (direction == kBackward) std::swap(fragment.begin, fragment.end);
  std::size_t table_offset = offset;
  if (run_table({fragment.begin, fragment.end, direction, false}, table_offset, limit, visit))
    return;
  for (Threads threads = {{fragment.begin, offset}}; !threads.empty();) {
    const std::size_t end = offset;
    const bool is_visited = direction == kForward ? end < table_offset : end > table_offset;
    if (advance_threads(threads, offset, fragment.end, direction) && !is_visited && !visit(end))
      return;
    if (end == limit) return;
  }
}

// At an end of the text, returns kNoCharacter and moves `offset` past the text.
char32_t Matcher::read_character(std::size_t& offset, Direction direction) const {
  if (offset == (direction == kForward ? text_.size() : 0)) {
    offset = text_.size() + 1;
    return kNoCharacter;
  }
  if (direction == kBackward) {
    offset = truncate_utf8(text_, offset - 1).size();
  } else if (static_cast<unsigned char>(text_[offset]) < CharacterSet::kAsciiCount) {
    return text_[offset++];
  }
  std::string_view rest = text_.substr(offset);
  const char32_t character = read_code_point(rest);
  if (direction == kForward) offset = text_.size() - rest.size();
  return character;
}

bool Matcher::test_constraint(const ConstraintTest& test, std::size_t offset) {
  const auto has_word_character = [&](Direction direction) {
    std::size_t moved_offset = offset;
    const char32_t character = read_character(moved_offset, direction);
    return character != kNoCharacter &&
           is_in_class(character, CharacterClass::kWord, automaton_.locale);
  };
  const auto test_lookaround = [&](std::size_t limit, Direction direction) {
    bool is_found = false;
    visit_match_ends(test.lookaround, offset, limit, direction, [&](std::size_t) {
      is_found = true;
      return false;
    });
    return is_found != test.is_negated;
  };
  switch (test.constraint) {
    case Constraint::kTextStart:
      return offset == 0;
    case Constraint::kTextEnd:
      return offset == text_.size();
    case Constraint::kLineStart:
      return offset == 0 || text_[offset - 1] == '\n';
    case Constraint::kLineEnd:
      return offset == text_.size() || text_[offset] == '\n';
    case Constraint::kWordStart:
      return !has_word_character(kBackward) && has_word_character(kForward);
    case Constraint::kWordEnd:
      return has_word_character(kBackward) && !has_word_character(kForward);
    case Constraint::kWordBoundary:
      return (has_word_character(kBackward) != has_word_character(kForward)) != test.is_negated;
    case Constraint::kLookahead:
      return test_lookaround(text_.size(), kForward);
    case Constraint::kLookbehind:
      return test_lookaround(0, kBackward);
  }
  HOLDFAST_UNREACHABLE();
}

// Precondition: `expression` matches exactly `span`.
void Matcher::divide_match(const Subexpression& expression, Span span) {
  if (expression.children.empty()) return;
  check_stack_depth();
  if (expression.kind == Node::Kind::kRepetition) return divide_repetition(expression, span);
  if (expression.kind == Node::Kind::kCapture) groups_[expression.group_number] = span;
  for (const Subexpression& child : expression.children) {
    if (&child == &expression.children.back()) return divide_match(child, span);
    if (expression.kind == Node::Kind::kAlternation) {
      if (matches_exactly(child.fragment, span)) return divide_match(child, span);
      continue;
    }
    const Fragment suffix{child.fragment.end, expression.fragment.end};
    std::size_t boundary = 0;
    int candidate_count = 0;
    visit_match_ends(child.fragment, span.begin, span.end, kForward, [&](std::size_t end) {
      boundary = end;
      return ++candidate_count == 1;
    });
    if (candidate_count > 1)
      boundary = find_boundary(child, span, 0, find_suffix_starts(suffix, span));
    divide_match(child, {span.begin, boundary});
    span.begin = boundary;
  }
}

// Only the last iteration captures. An iteration is empty only if the whole span is.
void Matcher::divide_repetition(const Subexpression& repetition, Span span) {
  if (span.begin == span.end) {
    const Subexpression& body = repetition.children.front();
    if (body.preference != Preference::kShortest && matches_exactly(body.fragment, span))
      divide_match(body, span);
    return;
  }
  OffsetSet suffix_starts;
  if (repetition.is_loop) suffix_starts = find_suffix_starts(repetition.fragment, span);
  for (std::size_t index = 0;; ++index) {
    const Subexpression& body = repetition.children.at(repetition.is_loop ? 0 : index);
    if (!repetition.is_loop) suffix_starts = find_suffix_starts(repetition.suffixes[index], span);
    const std::size_t boundary = find_boundary(body, span, 1, suffix_starts);
    if (boundary == span.end) return divide_match(body, span);
    span.begin = boundary;
  }
}

bool Matcher::matches_exactly(Fragment fragment, Span span) {
  return find_suffix_starts(fragment, span).back();
}

Matcher::OffsetSet Matcher::find_suffix_starts(Fragment suffix, Span span) {
  OffsetSet starts(span.end - span.begin + 1);
  visit_match_ends(suffix, span.end, span.begin, kBackward, [&](std::size_t start) {
    starts[span.end - start] = true;
    return true;
  });
  return starts;
}

// Returns the end of the preferred match of `prefix` after which the rest of `span` matches too.
std::size_t Matcher::find_boundary(const Subexpression& prefix, Span span, std::size_t min_size,
                                   const OffsetSet& suffix_starts) {
  std::size_t boundary = span.end;
  visit_match_ends(prefix.fragment, span.begin, span.end, kForward, [&](std::size_t end) {
    if (end < span.begin + min_size || !suffix_starts[span.end - end]) return true;
    boundary = end;
    return prefix.preference != Preference::kShortest;
  });
  return boundary;
}

}  // namespace holdfast::sql::regex

#include "simulation/random_policy.h"

#include <algorithm>
#include <chrono>
#include <cstdint>

namespace holdfast::testing {
namespace {

using namespace transition;

constexpr const char* kCause = "the policy is random";

// A controller selects a step twice before it executes it, so a choice lasts for a while.
enum class Choice : std::uint8_t {
  kReplacePartner,
  kHandOver,
  kSeekCandidate,
  kRemain,
  kUsualStep
};

Transition apply_choice(Choice choice, const PeerStatus& self, Transition usual_step) {
  const Configuration& record = self.configuration;
  const bool is_member =
      record.get_mirror() &&
      (self.is_primary ? record.primary == self.member : record.get_mirror() == self.member);
  // The other steps are not a matter of policy.
  if (!is_member || !is_one_of<Remain, SeekCandidate, TakeOver, Evict, HandOver, Admit>(usual_step))
    return usual_step;
  switch (choice) {
    case Choice::kReplacePartner:
      return self.is_primary ? Transition(Evict{kCause}) : TakeOver{kCause};
    case Choice::kHandOver:
      return self.is_primary && record.standby ? HandOver{kCause} : usual_step;
    case Choice::kSeekCandidate:
      return SeekCandidate{};
    case Choice::kRemain:
      return Remain{.activity = kCause};
    case Choice::kUsualStep:
      break;
  }
  return usual_step;
}

}  // namespace

RolePolicy make_random_policy(SimulatedWorld& world) {
  return [&world, choice = Choice::kUsualStep, end_time = TimePoint{}](
             const Observation& observation, const FailoverTimeouts& timeouts) mutable {
    Transition usual_step = select_transition(observation, timeouts);
    if (!world.has_random_policy) return usual_step;
    if (world.clock.get_time() >= end_time) {
      constexpr auto kUsualIndex = to_integer(Choice::kUsualStep);
      choice = static_cast<Choice>(
          std::min<std::uint64_t>(world.random.generate_below(2 * kUsualIndex), kUsualIndex));
      end_time = world.clock.get_time() +
                 world.generate_duration(std::chrono::milliseconds(1), std::chrono::seconds(1));
    }
    return apply_choice(choice, observation.self, std::move(usual_step));
  };
}

}  // namespace holdfast::testing

#include "session/effect_log.h"

#include <algorithm>

#include "common/encoding.h"

namespace holdfast {

// The arithmetic wraps around.
std::int64_t EffectLog::predict_number(std::size_t period) const {
  const auto get_number = [&](std::size_t distance) {
    return static_cast<std::uint64_t>(get_recent_effect(distance).result.number);
  };
  return static_cast<std::int64_t>(2 * get_number(period) - get_number(2 * period));
}

Effect EffectLog::predict_effect(std::size_t period) const {
  if (period > kMaxPeriod || 2 * period > effect_count_)
    throw DecodeError("effect log has a run with an invalid period");
  Effect effect = get_recent_effect(period);
  effect.result.number = predict_number(period);
  return effect;
}

bool EffectLog::is_predicted(const Effect& effect, std::size_t period) const {
  return effect.result.number == predict_number(period) && effect == predict_effect(period);
}

std::size_t EffectLog::find_period(const Effect& effect) const {
  std::size_t best_period = 0;
  std::size_t best_distance = 0;
  for (std::size_t period = 1; period <= std::min(kMaxPeriod, effect_count_ / 2); ++period) {
    if (!is_predicted(effect, period)) continue;
    std::size_t distance = 1;
    while (distance <= std::min(kMaxPeriod, effect_count_ - period) &&
           get_recent_effect(distance).call == get_recent_effect(distance + period).call) {
      ++distance;
    }
    if (distance > kMaxPeriod) return period;
    if (distance > best_distance) {
      best_period = period;
      best_distance = distance;
    }
  }
  return best_period;
}

void EffectLog::remember_effect(Effect effect) {
  if (effect_count_ < 2 * kMaxPeriod) recent_effects_.emplace_back();
  recent_effects_[effect_count_++ % (2 * kMaxPeriod)] = std::move(effect);
}

Effect EffectLog::peek_effect() const {
  Decoder decoder(std::string_view(bytes_).substr(offset_));
  const std::uint64_t period = unread_run_length_ > 0 ? run_.period : decoder.read_varint();
  return period > 0 ? predict_effect(period) : decoder.read_value<Effect>();
}

const Effect& EffectLog::read_effect() {
  Decoder decoder(std::string_view(bytes_).substr(offset_));
  if (unread_run_length_ == 0) {
    run_ = {.period = decoder.read_varint()};
    run_offset_ = offset_;
    if (run_.period > 0) unread_run_length_ = decoder.read_varint();
  }
  if (run_.period > 0) {
    if (unread_run_length_ == 0) throw DecodeError("effect log has an empty run");
    --unread_run_length_;
    ++run_.length;
  }
  remember_effect(run_.period > 0 ? predict_effect(run_.period) : decoder.read_value<Effect>());
  offset_ = bytes_.size() - decoder.get_remaining_bytes().size();
  return get_recent_effect(1);
}

std::size_t EffectLog::append_effect(Effect effect) {
  const bool is_in_run = run_.length > 0;
  const bool extends_run = is_in_run && is_predicted(effect, run_.period);
  const std::size_t changed_offset = is_in_run ? run_offset_ : offset_;
  bytes_.resize(changed_offset);
  if (extends_run) ++run_.length;
  if (is_in_run) append_encoded(bytes_, run_);
  if (!extends_run) {
    run_ = {.period = find_period(effect)};
    run_offset_ = bytes_.size();
    append_varint(bytes_, run_.period);
    run_.period > 0 ? append_varint(bytes_, ++run_.length) : append_encoded(bytes_, effect);
  }
  offset_ = bytes_.size();
  unread_run_length_ = 0;
  remember_effect(std::move(effect));
  return changed_offset;
}

}  // namespace holdfast

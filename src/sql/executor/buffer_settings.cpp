#include "sql/executor/buffer_settings.h"

#include <absl/cleanup/cleanup.h>

#include "common/encoding.h"
#include "sql/types/format_settings.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {

void BufferSettings::compute_buffer(BufferId buffer_id, ExecutionContext& context,
                                    absl::FunctionRef<void()> compute) {
  FormatSettings& settings = context.format_settings;
  const Settings current{settings.time_zone.name(),
                         settings.extra_float_digits,
                         settings.is_day_first,
                         settings.has_iso_intervals,
                         {context.get_time_zone_text(), context.get_search_path_text()}};
  const Settings& first = settings_.try_emplace(buffer_id, current).first->second;
  if (first == current) return compute();

  const absl::Cleanup restore = [&context, original = settings,
                                 texts = context.replaced_setting_texts] {
    context.format_settings = original;
    context.replaced_setting_texts = texts;
  };
  context.replaced_setting_texts = &first.texts;
  if (!absl::LoadTimeZone(first.time_zone_name, &settings.time_zone)) {
    throw_formatted_error(sqlstate::kInvalidParameterValue, "time zone {} not recognized",
                          quote_input(first.time_zone_name));
  }
  settings.extra_float_digits = first.extra_float_digits;
  settings.is_day_first = first.is_day_first;
  settings.has_iso_intervals = first.has_iso_intervals;
  compute();
}

std::string BufferSettings::encode_settings() const { return encode_value(settings_); }

void BufferSettings::restore_settings(std::string_view bytes) {
  settings_ = decode_value<std::map<BufferId, Settings>>(bytes);
}

}  // namespace holdfast::sql

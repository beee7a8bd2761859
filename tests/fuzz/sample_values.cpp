#include "fuzz/sample_values.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <map>

#include "sql/types/type_info.h"

namespace holdfast::fuzz {
namespace {

using SampleMap = std::map<sql::TypeId, Strings>;

Strings make_array_samples(const Strings& elements) {
  Strings arrays{"{}", "{NULL}"};
  std::string previous_element = "NULL";
  for (const std::string& element : elements) {
    std::string quoted = '"' + absl::StrReplaceAll(element, {{"\\", "\\\\"}, {"\"", "\\\""}}) + '"';
    arrays.push_back(fmt::format("{{{},{}}}", quoted, previous_element));
    previous_element = std::move(quoted);
  }
  return arrays;
}

const SampleMap& get_samples() {
  static const SampleMap kSamples = [] {
    SampleMap samples;
    for (const std::string& line : read_seed_lines("values.txt")) {
      const Strings fields = absl::StrSplit(line, " | ");
      const Strings values(fields.begin() + 1, fields.end());
      for (const std::string& type_name : Strings(absl::StrSplit(fields.front(), ' '))) {
        const sql::TypeInfo& type = sql::get_type_info(sql::get_type_by_name(type_name));
        samples[type.id].insert(samples[type.id].end(), values.begin(), values.end());
        if (type.array_type != sql::TypeId::kUnspecified) {
          samples[type.array_type] = make_array_samples(samples[type.id]);
        }
      }
    }
    return samples;
  }();
  return kSamples;
}

}  // namespace

const std::vector<sql::TypeId>& get_sample_types() {
  static const std::vector<sql::TypeId> kTypes = [] {
    std::vector<sql::TypeId> types;
    for (const auto& [type, values] : get_samples()) types.push_back(type);
    return types;
  }();
  return kTypes;
}

const Strings& get_sample_values(sql::TypeId type) { return get_samples().at(type); }

Strings list_sample_values() {
  Strings all_values;
  for (const auto& [type, values] : get_samples()) {
    if (!sql::is_array_type(type))
      all_values.insert(all_values.end(), values.begin(), values.end());
  }
  std::erase(all_values, "");
  return all_values;
}

}  // namespace holdfast::fuzz

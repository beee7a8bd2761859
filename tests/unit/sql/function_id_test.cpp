#include <fmt/format.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <string>
#include <vector>

#include "common/ids.h"
#include "sql/catalog/standard_functions.h"
#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

// Stored definitions hold these ids. Lines may be added, but never changed or removed.
std::set<std::string> read_golden_lines() {
  std::ifstream file(GOLDEN_FILE);
  std::set<std::string> lines;
  for (std::string line; std::getline(file, line);) lines.insert(line);
  return lines;
}

std::string format_golden_line(const Function& function) {
  std::vector<std::string_view> type_names;
  type_names.reserve(function.parameter_types.size());
  for (const TypeId type : function.parameter_types) type_names.push_back(get_type_info(type).name);
  return fmt::format("{}({}) {} {}", function.name, fmt::join(type_names, ","),
                     get_type_info(function.result_type).name, to_integer(function.id));
}

TEST(FunctionIdTest, EachRecordedIdFindsTheSameSignature) {
  const std::set<std::string> lines = read_golden_lines();
  ASSERT_FALSE(lines.empty());
  for (const std::string& line : lines) {
    const auto id = static_cast<FunctionId>(std::stoul(line.substr(line.rfind(' '))));
    const Function* function = get_function_registry().find_function(id);
    ASSERT_NE(function, nullptr) << line;
    EXPECT_EQ(format_golden_line(*function), line);
  }
}

TEST(FunctionIdTest, EachFunctionIsRecorded) {
  const std::set<std::string> lines = read_golden_lines();
  std::set<std::string> missing_lines;
  for (const Function* function : get_function_registry().list_functions()) {
    std::string line = format_golden_line(*function);
    if (!lines.contains(line)) missing_lines.insert(std::move(line));
  }
  EXPECT_TRUE(missing_lines.empty())
      << fmt::format("Add these lines to function_ids.txt:\n{}", fmt::join(missing_lines, "\n"));
}

TEST(FunctionIdTest, FindsTheResultsOfCastResolution) {
  using enum TypeId;
  const FunctionRegistry& registry = get_function_registry();
  const std::pair<TypeId, TypeId> casts[] = {{kInt4, kNumeric},
                                             {kText, kInt4},
                                             {kText, kDate},
                                             {kInt4Array, kNumericArray},
                                             {kText, kRegclassArray}};
  for (const auto& [source_type, target_type] : casts) {
    const Function* function =
        registry.find_cast(source_type, target_type, CastContext::kExplicit).value().function;
    EXPECT_EQ(registry.find_function(function->id), function);
  }
}

TEST(FunctionIdTest, DistinguishesAnAsciiVariant) {
  const FunctionRegistry& registry = get_function_registry();
  const Function& function = registry.find_functions("initcap").front();
  EXPECT_EQ(registry.find_function(function.id), &function);
  EXPECT_EQ(registry.find_function(function.ascii_variant->id), function.ascii_variant.get());
  EXPECT_EQ(registry.find_function(FunctionId{}), nullptr);
}

}  // namespace
}  // namespace holdfast::sql

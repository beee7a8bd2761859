#include "sql/catalog/standard_functions.h"
#include "sql/functions/large_values.h"
#include "sql/parser/name_text.h"
#include "sql/types/numeric.h"
#include "sql/types/wire_format.h"
#include "sql_fixture.h"

namespace holdfast::sql {
namespace {

using FunctionLimitsTest = SqlTest;

TEST_F(FunctionLimitsTest, UnimplementedFormsAreRefused) {
  for (const char* statement : {
           "SELECT to_date('2027105', 'YYYYWWD')",
           "SELECT to_date('202710', 'YYYYIW')",
           "SELECT to_timestamp('20273600', 'YYYYSSSS')",
           "SELECT 'aa' ~ '(a)\\1'",
           "SELECT ' ' ~ '[[.space.]]'",
           "SELECT (SELECT 1 WHERE sum(seat) > 0) FROM generate_series(1, 2) seat",
       }) {
    EXPECT_EQ(get_sql_error(statement).sqlstate, sqlstate::kFeatureNotSupported) << statement;
  }
  try {
    parse_binary_value(TypeId::kRecord, std::string(4, '\0'));
    FAIL();
  } catch (const SqlException& exception) {
    EXPECT_EQ(exception.get_error().sqlstate, sqlstate::kFeatureNotSupported);
  }
}

TEST(FunctionFailureTest, FailsOnlyTheStatementUnlessSharedStateMayHaveChanged) {
  Function function{.name = "defective", .evaluate = [](Arguments, const CallContext&) -> Value {
                      throw std::out_of_range("index 3");
                    }};
  try {
    call_scalar_function(function, {}, {});
    FAIL();
  } catch (const SqlException& exception) {
    EXPECT_EQ(exception.get_error().sqlstate, sqlstate::kInternalError);
    EXPECT_EQ(exception.get_error().message, "internal error in function \"defective\": index 3");
  }
  function.volatility = Volatility::kVolatile;
  EXPECT_THROW(call_scalar_function(function, {}, {}), std::out_of_range);
}

TEST_F(FunctionLimitsTest, ExpensiveOperatorsCheckForInterrupts) {
  const Value numbers = Value::from_array({parse_numeric("1e16000"), parse_numeric("2e16000")});
  const std::tuple<std::string_view, TypeId, Value, Value> test_cases[] = {
      {"~", TypeId::kText, Value::from_string(std::string(200'000, 'a')),
       Value::from_string("[ab]*a[ab]{250}[ab]{250}[ab]{50}c")},
      {"&&", TypeId::kNumericArray, numbers, numbers},
      {"<@", TypeId::kNumericArray, numbers, numbers},
  };
  const std::atomic<bool> is_abandoned = true;
  for (const auto& [name, type, left, right] : test_cases) {
    const ResolvedCall call = get_function_registry().resolve_operator(name, type, type);
    const std::array arguments = {left, right};
    const CallContext context{call.argument_types, call.result_type, nullptr, &is_abandoned};
    EXPECT_THROW(call.function->evaluate(arguments, context), SqlException) << name;
  }
}

TEST_F(FunctionLimitsTest, NestedJsonbKeysSortByMemberCountThenContent) {
  set_up_database(R"(CREATE TABLE documents (body jsonb PRIMARY KEY);
    INSERT INTO documents VALUES ('[{"a": 1, "b": "]"}]'), ('[{"z": [[], {}]}]'), ('[[9, true]]'),
                                 ('[{"z": ["a:"]}]'), ('[[1, null, 2]]'))");
  EXPECT_EQ(run_sql("SELECT string_agg(body::text, ' ') FROM documents"),
            R"([[9, true]] [[1, null, 2]] [{"z": ["a:"]}] [{"z": [[], {}]}] [{"a": 1, "b": "]"}])");
}

TEST_F(FunctionLimitsTest, NameWithTooManyPartsIsMalformed) {
  std::string name = "a";
  for (int count = 1; count < 32'768; ++count) name += ".a";
  EXPECT_TRUE(parse_identifier_list(name, '.').has_value());
  EXPECT_FALSE(parse_identifier_list(name + ".a", '.').has_value());
}

}  // namespace
}  // namespace holdfast::sql

#pragma once

#include <gmock/gmock.h>

#include <functional>

#include "common/sql_error.h"

namespace holdfast::testing {

inline void expect_sql_error(const std::function<void()>& action, SqlState expected_sqlstate,
                             std::string_view expected_text) {
  try {
    action();
    ADD_FAILURE() << "expected an error that contains: " << expected_text;
  } catch (const SqlException& exception) {
    EXPECT_EQ(exception.get_error().sqlstate.code, expected_sqlstate.code);
    EXPECT_THAT(exception.get_error().message, ::testing::HasSubstr(expected_text));
  }
}

}  // namespace holdfast::testing

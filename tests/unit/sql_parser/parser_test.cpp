#include "sql/parser/parser.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/sql_error.h"
#include "sql/parser/sql_text.h"

namespace holdfast::sql {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

ast::Statement parse_one(std::string_view text) { return parse_statements(text).at(0).statement; }

template <typename Command>
Command parse_command(std::string_view text) {
  return std::get<Command>(std::get<ast::SessionStatement>(parse_one(text).node).command);
}

template <typename Node>
Node parse_ddl(std::string_view text) {
  return std::get<Node>(std::get<ast::DdlStatement>(parse_one(text).node));
}

SqlError get_parse_error(const std::string& text) {
  try {
    parse_statements(text);
  } catch (const SqlException& exception) {
    return exception.get_error();
  }
  return {.sqlstate = sqlstate::kSuccessfulCompletion};
}

std::string repeat_text(std::string_view text, int count) {
  std::string result;
  for (int index = 0; index < count; ++index) result += text;
  return result;
}

TEST(ParserTest, SplitsScriptAndMakesLocationsRelativeToEachStatement) {
  const std::string script = " SELECT ';' ;; \n SELECT 'é', -12 \n";
  const std::vector<ParsedStatement> statements = parse_statements(script);
  ASSERT_EQ(statements.size(), 2U);
  EXPECT_EQ(script.substr(statements[0].text_offset, statements[0].text_size), "SELECT ';'");
  const std::string text = script.substr(statements[1].text_offset, statements[1].text_size);
  EXPECT_EQ(text, "SELECT 'é', -12");

  const auto& query = std::get<ast::QueryPtr>(statements[1].statement.node);
  const ast::Expression& number = *std::get<ast::Select>(query->body).items[1].expression;
  EXPECT_EQ(std::get<ast::Literal>(number.node).text, "-12");
  EXPECT_EQ(number.location, text.find('-'));
  EXPECT_TRUE(parse_statements(" -- comment\n;").empty());
}

TEST(ParserTest, ReportsSyntaxErrorAtByteOffset) {
  const std::string script = "SELECT 'éé'; SELECT FROM FROM";
  const SqlError error = get_parse_error(script);
  EXPECT_EQ(error.sqlstate, sqlstate::kSyntaxError);
  EXPECT_EQ(error.message, "syntax error at or near \"FROM\"");
  EXPECT_EQ(error.position, script.rfind("FROM") + 1);
}

TEST(ParserTest, CountsParametersAndDetectsWrites) {
  EXPECT_EQ(parse_one("SELECT $3, (SELECT $7)").parameter_count, 7);
  EXPECT_FALSE(parse_one("SELECT * FROM t").has_write_or_lock);
  EXPECT_TRUE(parse_one("SELECT (SELECT 1 FROM t FOR SHARE)").has_write_or_lock);
  EXPECT_TRUE(parse_one("WITH d AS (DELETE FROM t RETURNING 1) TABLE d").has_write_or_lock);
}

TEST(ParserTest, RejectsDeepNestingOfEveryKind) {
  for (const int depth : {kMaxSyntaxDepth + 1, 100'000}) {
    for (const std::string& text :
         {"SELECT 1" + repeat_text("+1", depth), "SELECT 1" + repeat_text("::int", depth),
          "SELECT " + repeat_text("NOT ", depth) + "true",
          "SELECT 1" + repeat_text(" UNION SELECT 1", depth),
          "SELECT FROM t" + repeat_text(" CROSS JOIN t", depth),
          "SELECT " + repeat_text("(SELECT ", depth) + repeat_text(")", depth),
          "SELECT a" + repeat_text(" IS NULL", depth)}) {
      EXPECT_EQ(get_parse_error(text).sqlstate.code, "54001") << text.substr(0, 40);
    }
  }
}

TEST(ParserTest, FlattensLongConnectiveChains) {
  constexpr int kCount = 2 * kMaxSyntaxDepth;
  for (const std::string& text : {"a" + repeat_text(" AND a", kCount),
                                  repeat_text("a OR (", kCount) + "a" + repeat_text(")", kCount)}) {
    EXPECT_EQ(std::get<ast::BooleanOperation>(parse_expression(text)->node).operands.size(),
              kCount + 1U);
  }
}

TEST(ParserTest, NamesUnsupportedFeatures) {
  const std::pair<std::string, std::string> test_cases[] = {
      {"/* comment */ REASSIGN OWNED BY a TO b", "REASSIGN"},
      {"SELECT a FROM t ORDER BY a FETCH FIRST 1 ROW WITH TIES", "WITH TIES"},
      {"SELECT a FROM t TABLESAMPLE system (1)", "TABLESAMPLE"},
      {"SELECT a COLLATE \"en_US\"", "en_US"},
      {"DELETE FROM t WHERE CURRENT OF c", "CURRENT OF"},
      {"DECLARE c SCROLL CURSOR FOR SELECT 1", "SCROLL"},
      {"COPY t FROM 'rows.csv'", "server-side file"},
  };
  for (const auto& [text, feature] : test_cases) {
    const SqlError error = get_parse_error(text);
    EXPECT_EQ(error.sqlstate.code, "0A000") << text;
    EXPECT_THAT(error.message, HasSubstr(feature));
  }
}

TEST(ParserTest, AcceptsLimitWithoutTies) {
  EXPECT_NE(parse_query("SELECT a FROM t ORDER BY a LIMIT 1")->limit, nullptr);
  EXPECT_NE(parse_query("SELECT a FROM t FETCH FIRST ROW ONLY")->limit, nullptr);
}

TEST(ParserTest, ResolvesNamedWindows) {
  const ast::QueryPtr query = parse_query(
      "SELECT rank() OVER (w2 ROWS BETWEEN 1 PRECEDING AND UNBOUNDED FOLLOWING) FROM t "
      "WINDOW w1 AS (PARTITION BY a), w2 AS (w1 ORDER BY b DESC)");
  const ast::ExpressionPtr& call = std::get<ast::Select>(query->body).items[0].expression;
  const ast::Window& window = *std::get<ast::FunctionCall>(call->node).window;
  EXPECT_EQ(window.partition_by.size(), 1U);
  EXPECT_TRUE(window.order_by.at(0).is_nulls_first);
  EXPECT_EQ(window.frame.unit, ast::WindowFrame::Unit::kRows);
  EXPECT_EQ(window.frame.start.kind, ast::FrameBound::Kind::kPreceding);
  EXPECT_EQ(window.frame.end.kind, ast::FrameBound::Kind::kUnboundedFollowing);
  EXPECT_EQ(get_parse_error("SELECT rank() OVER w WINDOW w AS (ORDER BY rank() OVER w)").sqlstate,
            sqlstate::kUndefinedObject);
}

TEST(ParserTest, ConvertsSessionCommands) {
  const auto begin =
      parse_command<BeginCommand>("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY");
  EXPECT_EQ(begin.modes.isolation_level, IsolationLevel::kRepeatableRead);
  EXPECT_EQ(begin.modes.is_read_only, true);
  EXPECT_TRUE(parse_command<CommitCommand>("END AND CHAIN").is_chained);
  EXPECT_TRUE(
      parse_command<SetTransactionCommand>("SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE")
          .is_session_default);
  const auto set = parse_command<SetCommand>("SET LOCAL \"DateStyle\" TO ISO, 'MDY'");
  EXPECT_EQ(set.name, "datestyle");
  EXPECT_EQ(set.value, "iso, MDY");
  EXPECT_TRUE(set.is_local);
  EXPECT_EQ(parse_command<SetCommand>("SET TIME ZONE -7").value, "-7");
  EXPECT_EQ(parse_command<SetCommand>("SET search_path = \"$user\", public").value,
            "\"$user\", public");
  EXPECT_EQ(parse_command<SetCommand>("RESET ALL").name, "");
  EXPECT_EQ(parse_command<ShowCommand>("SHOW TRANSACTION ISOLATION LEVEL").name,
            "transaction_isolation");
  EXPECT_EQ(parse_command<FetchCommand>("FETCH FORWARD 50 FROM c").row_count, 50U);
  EXPECT_EQ(parse_command<FetchCommand>("MOVE ALL c").row_count, std::nullopt);
  EXPECT_EQ(get_parse_error("FETCH PRIOR c").sqlstate.code, "55000");
}

TEST(ParserTest, TurnsColumnConstraintsIntoTableConstraints) {
  const auto table = parse_ddl<ast::CreateTable>(
      "CREATE TABLE t (a int PRIMARY KEY, b int NOT NULL REFERENCES u ON DELETE CASCADE "
      "DEFERRABLE INITIALLY DEFERRED) WITH (fillfactor = 100)");
  ASSERT_EQ(table.constraints.size(), 2U);
  EXPECT_THAT(std::get<ast::KeyConstraint>(table.constraints[0].node).column_names,
              ElementsAre("a"));
  const auto& key = std::get<ast::ForeignKeyConstraint>(table.constraints[1].node);
  EXPECT_THAT(key.column_names, ElementsAre("b"));
  EXPECT_EQ(key.on_delete, ReferentialAction::kCascade);
  EXPECT_TRUE(table.constraints[1].is_deferrable && table.constraints[1].is_initially_deferred);
}

TEST(ParserTest, ValidatesCopyOptions) {
  const auto copy =
      std::get<ast::CopyFrom>(parse_one("COPY t FROM STDIN WITH csv header QUOTE AS ''''").node);
  EXPECT_EQ(copy.options.delimiter, ',');
  EXPECT_EQ(copy.options.escape, '\'');
  EXPECT_EQ(copy.options.header, ast::CopyOptions::Header::kPresent);
  EXPECT_EQ(get_parse_error("COPY t FROM STDIN (FORMAT xml)").sqlstate.code, "22023");
  EXPECT_EQ(get_parse_error("COPY t FROM STDIN (DELIMITER 'ab')").sqlstate.code, "0A000");
  EXPECT_EQ(get_parse_error("COPY t FROM STDIN (HEADER, HEADER)").sqlstate.code, "42601");
}

TEST(SqlTextTest, FormatsExpressionsThatParseToTheSameTree) {
  const std::pair<std::string, std::string> test_cases[] = {
      {"a + b * -1 > 0", "((a + (b * (-1))) > 0)"},
      {"(-1)::text || 'it''s'", "((-1)::text || 'it''s')"},
      {"NOT \"Order\" IS NULL OR \"select\"", "((NOT (\"Order\" IS NULL)) OR \"select\")"},
      {"a NOT BETWEEN SYMMETRIC 1 AND 2", "(a NOT BETWEEN SYMMETRIC 1 AND 2)"},
      {"a NOT IN (1, 2.50)", "(a NOT IN (1, 2.50))"},
      {"a LIKE ANY (ARRAY['x%'])", "(a ~~ ANY (ARRAY['x%']))"},
      {"CASE a WHEN 1 THEN true END", "CASE a WHEN 1 THEN true END"},
      {"extract(year FROM d)", "EXTRACT('year' FROM d)"},
      {"CAST(a AS char(3))", "a::bpchar(3)"},
      {"a::timestamp(0)", "a::\"timestamp\"(0)"},
      {"interval '1' day", "'1'::\"interval\"(8)"},
      {"a[1:] IS DISTINCT FROM NULL", "((a)[1 : ] IS DISTINCT FROM NULL)"},
      {"nullif(current_timestamp(3), b)", "NULLIF(CURRENT_TIMESTAMP(3), b)"},
  };
  for (const auto& [input, expected_text] : test_cases) {
    EXPECT_EQ(format_expression(*parse_expression(input)), expected_text);
    EXPECT_EQ(format_expression(*parse_expression(expected_text)), expected_text);
  }
}

}  // namespace
}  // namespace holdfast::sql

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <fstream>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "sql/binder/definition_binder.h"
#include "sql/catalog/standard_functions.h"
#include "sql/parser/parser.h"
#include "sql/resolved/deparser.h"
#include "sql/resolved/dependencies.h"
#include "sql/resolved/tree_encoding.h"
#include "sql_fixture.h"

namespace holdfast::sql {
namespace {

// In a production, `$` and a letter stand for an expression of that kind: a boolean, a number, a
// string, a date or time, or an integer array. The first kLeafCount productions contain none.
constexpr std::size_t kLeafCount = 5;
const std::map<char, std::vector<std::string_view>> kProductions = {
    {'b',
     {"flag",
      "true",
      "(small > 1)",
      "NULL",
      "'f'",
      "(NOT $b)",
      "($b AND $b)",
      "($b OR $b OR $b)",
      "($n < $n)",
      "($s = $s)",
      "($d >= $d)",
      "($b = $b)",
      "($b IS NOT TRUE)",
      "($s IS NULL)",
      "($n IS DISTINCT FROM $n)",
      "($d IS NOT DISTINCT FROM $d)",
      "($n BETWEEN $n AND $n)",
      "($d NOT BETWEEN SYMMETRIC $d AND $d)",
      "($b BETWEEN $b AND $b)",
      "($n IN ($n, $n, $n))",
      "($s NOT IN ($s, 'a', 'b'))",
      "($d IN ($d, $d, $d))",
      "($s ILIKE $s)",
      "($n = ANY ($a))",
      "(($n, $s) <= ($n, $s))",
      "(($n, $d) IN (($n, $d), ($n, $d)))",
      "(($n, $s) IS NULL)",
      "(($n, $n) BETWEEN ($n, $n) AND ($n, $n))",
      "(state > 'open')"}},
    {'n',
     {"small",
      "big",
      "price",
      "-3",
      "1.50",
      "1e3",
      "ratio",
      "5000000000",
      "($n + $n)",
      "($n - $n)",
      "($n * $n)",
      "($n ^ 2)",
      "(- $n)",
      "($n)::int",
      "($n)::numeric(6,1)",
      "length($s)",
      "abs($n)",
      "($a)[$n]",
      "coalesce($n, $n)",
      "nullif($n, $n)",
      "CASE WHEN $b THEN $n ELSE $n END",
      "CASE $d WHEN $d THEN $n END",
      "extract(day FROM $d)",
      "position($s IN $s)",
      "random()",
      "(ROW($n, $s)).f1"}},
    {'s',
     {"note", "code", "fixed", "'it''s'", "current_user", "($s || $s)", "($s || $n)", "lower($s)",
      "($s COLLATE \"C\")", "($s)::varchar(2)", "($n)::text", "($b)::text", "substring($s FROM 2)",
      "trim($s FROM $s)", "greatest($s, $s)", "nullif($s, $s)", "CASE $s WHEN $s THEN $s END",
      "(document[$s] ->> 1)"}},
    {'d',
     {"day", "start", "instant", "date '2030-01-02'", "localtimestamp(2)",
      "($d + interval '1' day)", "($d)::date", "($d AT TIME ZONE $s)", "least($d, '2030-01-02')",
      "nullif($d, $d)"}},
    {'a',
     {"numbers", "'{1,NULL}'::int[]", "ARRAY[]::int8[]", "ARRAY[1, 2]", "numbers[:2]",
      "ARRAY[$n, $n]", "ARRAY[$n, 1]::int[]", "($a)[$n:$n]", "($a || $a)"}}};

std::string generate_expression(testing::SeededRandom& random, char kind, int depth) {
  const std::vector<std::string_view>& productions = kProductions.at(kind);
  const std::string_view production =
      productions[random.generate_below(depth == 0 ? kLeafCount : productions.size())];
  std::string text;
  for (std::size_t index = 0; index < production.size(); ++index) {
    if (production[index] == '$') {
      text += generate_expression(random, production[++index], depth - 1);
    } else {
      text += production[index];
    }
  }
  return text;
}

// A printed cast is explicit. That has an effect only if the cast applies a type modifier.
ResolvedPtr make_casts_explicit(const ResolvedPtr& expression) {
  if (expression == nullptr) return nullptr;
  ResolvedExpression result = *expression;
  if (auto* cast = std::get_if<resolved::Cast>(&result.node)) {
    cast->is_explicit |= result.type.modifier == kNoTypeModifier;
  } else if (auto* subscript = std::get_if<resolved::Subscript>(&result.node)) {
    for (resolved::SubscriptDimension& dimension : subscript->dimensions) {
      dimension.lower = make_casts_explicit(dimension.lower);
      dimension.upper = make_casts_explicit(dimension.upper);
    }
  }
  for (ResolvedPtr& argument : result.arguments) argument = make_casts_explicit(argument);
  return std::make_shared<const ResolvedExpression>(std::move(result));
}

class ResolvedTreeTest : public SqlTest {
 protected:
  ResolvedTreeTest() {
    set_up_database(
        "CREATE TYPE state AS ENUM ('open', 'paid');"
        "CREATE TABLE orders (small int2, big int8 PRIMARY KEY, price numeric(8,2), ratio float8,"
        " flag bool, note text, code varchar(5), fixed char(3), day date, start timestamp,"
        " instant timestamptz, numbers int[], document jsonb, state state)");
  }

  void run_with_context(const std::function<void(const BindingContext&)>& body) {
    database.run_task([&] {
      session.run_as_statement(/*is_read_only_query=*/true, [&](ExecutionContext& execution) {
        CatalogReader catalog(execution);
        body({get_function_registry(), catalog, execution});
      });
    });
  }
};

TEST_F(ResolvedTreeTest, PrintedExpressionResolvesToTheSameTree) {
  run_with_context([](const BindingContext& context) {
    const TablePtr table = context.catalog.get_table({.name = "orders"});
    const ExpressionOptions options{.construct = "check constraints", .table = table.get()};
    const auto resolve_text = [&](const std::string& text) {
      return define_expression(*parse_expression(text), options, context);
    };
    testing::SeededRandom random(1);
    int valid_count = 0;
    for (int index = 0; index < 3000 && !HasFailure(); ++index) {
      const std::string text = generate_expression(random, "bbnsda"[index % 6], 1 + index % 5);
      StoredExpression stored;
      try {
        stored = resolve_text(text);
      } catch (const SqlException&) {
        continue;  // The grammar does not ensure that an operator exists.
      }
      ++valid_count;
      for (const bool is_pretty : {false, true}) {
        const std::string printed_text = format_resolved_expression(
            stored, *table, {context.catalog, context.execution, is_pretty});
        SCOPED_TRACE(fmt::format("{}\n{}", text, printed_text));
        StoredExpression restored;
        ASSERT_NO_THROW(restored = resolve_text(printed_text));
        EXPECT_TRUE(are_trees_equal(make_casts_explicit(decode_expression(stored)),
                                    make_casts_explicit(decode_expression(restored))));
      }
    }
    EXPECT_GT(valid_count, 2500);
  });
}

// Each line of the file has a query over built-in objects, a tab, and the hexadecimal bytes that
// format version 1 stores for it. Do not change those bytes: data directories contain such trees.
TEST_F(ResolvedTreeTest, RecordedTreesKeepTheirMeaning) {
  run_with_context([](const BindingContext& context) {
    std::ifstream file(GOLDEN_FILE);
    int line_count = 0;
    for (std::string text, bytes; std::getline(file, text, '\t') && std::getline(file, bytes);
         ++line_count) {
      const StoredQuery current = define_view_query(*parse_query(text), context).query;
      const DeparseContext deparse_context{context.catalog, context.execution};
      ASSERT_FALSE(bytes.empty()) << text << '\t' << absl::BytesToHexString(current.bytes);
      EXPECT_EQ(format_resolved_query({absl::HexStringToBytes(bytes)}, {}, deparse_context),
                format_resolved_query(current, {}, deparse_context));
    }
    EXPECT_GT(line_count, 0);
  });
}

TEST_F(ResolvedTreeTest, CollectsTheDependenciesOfAQuery) {
  set_up_database(
      "CREATE SCHEMA sales; CREATE SEQUENCE numbers; CREATE TABLE unread (id int);"
      "CREATE VIEW notes AS SELECT big, note FROM orders GROUP BY big");
  run_with_context([](const BindingContext& context) {
    const auto get_id = [&](std::string_view name) {
      return context.catalog.find_relation({}, name)->id;
    };
    const auto collect_from_text = [&](std::string_view text) {
      return collect_dependencies(define_view_query(*parse_query(text), context).query);
    };
    const ObjectId orders_id = get_id("orders");
    const TreeDependencies dependencies = collect_from_text(
        "SELECT (o).price, (SELECT flag), nextval('numbers'), 'sales'::regnamespace,"
        " '{unread}'::regclass[], NULL::state[] FROM orders o GROUP BY big");
    EXPECT_EQ(dependencies.relation_ids, (std::set{orders_id, get_id("numbers")}));
    EXPECT_EQ(dependencies.columns, (std::set<std::pair<ObjectId, ColumnNumber>>{
                                        {orders_id, 2}, {orders_id, 3}, {orders_id, 5}}));
    EXPECT_EQ(dependencies.enum_ids, std::set{context.catalog.find_enum({}, "state")->id});
    EXPECT_EQ(dependencies.schema_ids, std::set{context.catalog.find_schema("sales")->id});
    EXPECT_EQ(dependencies.primary_key_table_ids, std::set{orders_id});

    const TreeDependencies indirect = collect_from_text("SELECT note FROM notes");
    EXPECT_EQ(indirect.relation_ids, std::set{get_id("notes")});
    EXPECT_TRUE(indirect.primary_key_table_ids.empty());
  });
}

TEST_F(ResolvedTreeTest, DeepDefinitionIsRefusedOrUsable) {
  for (const int depth : {200, 500, 1000}) {
    std::string sum = "1";
    std::string branches = "SELECT 1 AS n";
    for (int level = 1; level < depth; ++level) {
      sum += " + 1";
      branches += " UNION ALL SELECT 1";
    }
    for (const std::string& query : {"SELECT " + sum + " AS n", branches}) {
      const std::string outcome = run_sql("CREATE VIEW deep AS " + query);
      if (depth > 200 && outcome.starts_with("ERROR 54001")) continue;
      EXPECT_EQ(run_sql("SELECT sum(n) FROM deep"), std::to_string(depth));
      EXPECT_EQ(run_sql("SELECT length(pg_get_viewdef('deep')) > 0"), "t");
      set_up_database("DROP VIEW deep");
    }
  }
}

}  // namespace
}  // namespace holdfast::sql

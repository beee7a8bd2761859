#include "sql/catalog/catalog_keys.h"
#include "sql/migration/refused_definitions.h"
#include "sql/migration/released_format.h"
#include "sql_fixture.h"
#include "txn/system_trees.h"

namespace holdfast::sql {
namespace {

class ReleasedCheckTest : public SqlTest {
 protected:
  // Replaces the catalog with that of an earlier release, whose only table has `checks`.
  void store_released_table(std::vector<released::Check> checks) {
    set_up_database(
        "CREATE TABLE departures (local_time timestamp, zone text);"
        "INSERT INTO departures VALUES ('2011-03-27 02:30', 'MSK')");
    run_statement([&](DataAccess& access) {
      const TablePtr current = CatalogReader(access, ReadMode::kLatest).list_tables().at(0);
      released::Table table{.id = current->id,
                            .name = current->name,
                            .kind = current->kind,
                            .tree_id = current->tree_id,
                            .checks = std::move(checks)};
      for (const ColumnDefinition& column : current->columns)
        table.columns.push_back({column.name, column.number, column.type_id, column.type_modifier});
      for (const auto& [key, value] : scan_catalog_tree(access, {}, ReadMode::kLatest))
        access.get_writer().erase_entry(kCatalogTree, key);
      const auto put_entry = [&](const std::string& key, const std::string& value) {
        access.get_writer().put_entry(kCatalogTree, key.substr(1), value);
      };
      const std::string relation =
          encode_value(released::Relation{table.kind, table.id, table.id, table.name});
      put_entry(make_definition_key(table.id), encode_value<released::Definition>(table));
      put_entry(make_id_key(table.id), relation);
      put_entry(make_name_key(kPublicSchema, table.name), relation);
    });
  }

  std::vector<std::string> list_names(decltype(list_refused_definitions)* list_definitions) {
    std::vector<std::string> names;
    run_statement([&](DataAccess& access) {
      CatalogReader catalog(access, ReadMode::kLatest);
      for (const RefusedDefinition& definition : list_definitions(catalog))
        names.push_back(definition.name);
    });
    return names;
  }

 private:
  void run_statement(const std::function<void(DataAccess&)>& body) {
    database.run_task([&] {
      session.run_as_statement(false, [&](ExecutionContext& context) { body(context.access); });
    });
  }
};

TEST_F(ReleasedCheckTest, NamesEachCheckThatConvertsTheSkippedHourDifferently) {
  const auto make_check = [](std::uint32_t id, const std::string& name, const std::string& time) {
    return released::Check{ObjectId{id}, name, time + " = '2011-03-26 23:30+00'", {1, 2}, true};
  };
  store_released_table({make_check(90001, "constant", "local_time AT TIME ZONE 'MSK'"),
                        make_check(90002, "computed", "local_time AT TIME ZONE zone"),
                        make_check(90003, "input", "(local_time || ' ' || zone)::timestamptz"),
                        make_check(90004, "named", "local_time AT TIME ZONE 'Europe/Moscow'")});
  using Names = std::vector<std::string>;
  EXPECT_EQ(list_names(list_refused_definitions), Names{"constant"});
  EXPECT_EQ(list_names(list_changed_zone_checks), (Names{"computed", "input"}));

  set_up_database("ALTER TABLE departures DROP CONSTRAINT constant");
  set_up_database("DELETE FROM departures WHERE false");
  EXPECT_EQ(run_sql("SELECT conname FROM pg_constraint WHERE NOT convalidated ORDER BY 1"),
            "computed\ninput");
  EXPECT_EQ(list_names(list_changed_zone_checks), Names{});
}

}  // namespace
}  // namespace holdfast::sql

#include "bench/sale_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <stdexcept>

#include "bench/integer_query.h"

namespace holdfast::bench {
namespace {

std::vector<Purchase> fetch_purchases(Target& target, std::string_view table, Duration timeout) {
  const std::string text = fmt::format(
      "SELECT train, seat, buyer_id FROM {} WHERE buyer_id IS NOT NULL ORDER BY 1, 2, 3", table);
  std::vector<Purchase> purchases;
  for (const auto& row : fetch_integer_rows(target, {text, "read the sale", "sale.sql"}, timeout))
    purchases.push_back({row.at(0), row.at(1), row.at(2)});
  return purchases;
}

}  // namespace

void check_sale_is_unopened(Target& target, Duration timeout) {
  if (const std::size_t count = fetch_purchases(target, "sale_seats", timeout).size(); count > 0) {
    throw std::runtime_error(fmt::format(
        "{} seats of the sale are sold already; load sale.sql of bench/workload again", count));
  }
}

void check_purchases(Target& target, Duration timeout, Statistics& statistics) {
  std::ranges::sort(statistics.sale.purchases);
  for (const std::string_view table : {"sale_seats", "sale_tickets"}) {
    std::vector<Purchase> differences;
    std::ranges::set_symmetric_difference(statistics.sale.purchases,
                                          fetch_purchases(target, table, timeout),
                                          std::back_inserter(differences));
    if (differences.empty()) continue;
    const auto [train, seat, buyer_id] = differences.front();
    statistics.add_failures(
        FailureKind::kWrongAnswer,
        {differences.size(),
         fmt::format("{} and the acknowledged commits differ in train {}, seat {}, buyer {}", table,
                     train, seat, buyer_id)});
  }
}

}  // namespace holdfast::bench

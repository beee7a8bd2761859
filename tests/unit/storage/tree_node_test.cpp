#include "storage/tree_node.h"

#include <gtest/gtest.h>

#include <map>
#include <memory>

#include "support/seeded_random.h"

namespace holdfast::storage {
namespace {

// Changes one node and a map alike. The keys consist of the bytes that heads could confuse with
// their padding or their maximum.
class NodeSimulation {
 public:
  explicit NodeSimulation(std::uint64_t seed)
      : random_(seed), level_(seed % 2), common_prefix_(random_.generate_below(3) * 22, 'p') {
    node_->initialize_node(TreeId{1}, level_, {});
  }

  void run_step() {
    const std::string key = generate_key();
    const auto [index, is_exact] = node_->search_key(key);
    ASSERT_EQ(index, std::distance(model_.begin(), model_.lower_bound(key)));
    ASSERT_EQ(is_exact, model_.contains(key));
    if (is_exact && (level_ > 0 || random_.generate_bool(0.3))) {
      node_->erase_entry(index);
      model_.erase(key);
      return;
    }
    const std::string& value = model_[key] = generate_value();
    if (is_exact) {
      if (node_->try_replace_entry(index, {key, value})) return;
      node_->erase_entry(index);
    }
    if (!node_->try_insert_entry(index, {key, value})) keep_half(index, {key, value});
  }

  void verify_entries() {
    ASSERT_EQ(node_->get_entry_count(), model_.size());
    std::size_t index = 0;
    for (const auto& [key, value] : model_) {
      const NodeEntry entry = level_ == 0
                                  ? node_->get_entry(index)
                                  : NodeEntry{node_->get_separator(index),
                                              get_object_bytes(node_->get_child(index + 1))};
      ASSERT_EQ(entry.key, key);
      ASSERT_EQ(entry.value, value);
      ++index;
    }
  }

 private:
  std::string generate_key() {
    constexpr std::string_view kBytes("\x00\x00\x01\xFF\xFF", 5);
    std::string key = common_prefix_;
    if (random_.generate_bool(0.002)) key.resize(random_.generate_below(key.size() + 1));
    for (auto count = random_.generate_below(9); count > 0; --count) {
      key += kBytes[random_.generate_below(kBytes.size())];
    }
    return key;
  }

  std::string generate_value() {
    std::string value(level_ == 0 ? random_.generate_below(40) : sizeof(PageReference), '\0');
    for (char& byte : value) byte = static_cast<char>(random_.generate_below(256));
    return value;
  }

  void keep_half(std::size_t index, const NodeEntry& entry) {
    auto right = std::make_unique<TreeNode>();
    const std::string separator = node_->split_node(index, entry, *right);
    if (random_.generate_bool(0.5)) {
      model_.erase(model_.lower_bound(separator), model_.end());
      return;
    }
    model_.erase(model_.begin(),
                 level_ == 0 ? model_.lower_bound(separator) : model_.upper_bound(separator));
    node_ = std::move(right);
  }

  testing::SeededRandom random_;
  std::size_t level_;
  std::string common_prefix_;
  std::unique_ptr<TreeNode> node_ = std::make_unique<TreeNode>();
  std::map<std::string, std::string> model_;
};

TEST(TreeNodeTest, LeavesAndInnerNodesMatchTheModel) {
  for (std::uint64_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    NodeSimulation simulation(seed);
    for (int step = 0; step < 5000 && !HasFailure(); ++step) {
      simulation.run_step();
      if (step % 50 == 0) simulation.verify_entries();
    }
  }
}

}  // namespace
}  // namespace holdfast::storage

#include "txn/interval_tree.h"

#include <xxhash.h>

#include <utility>

namespace holdfast {

void IntervalTree::insert_interval(const Interval& interval) {
  auto node = std::make_unique<Node>(
      Node{.interval = interval,
           .priority = XXH3_64bits(&interval.sequence_number, sizeof interval.sequence_number)});
  node->furthest_target = &node->interval.target;
  insert_node(root_, std::move(node));
}

void IntervalTree::erase_interval(std::string_view begin, std::uint64_t sequence_number) {
  erase_node(root_, begin, sequence_number);
}

bool IntervalTree::search_subtree(const Node& node, const LockTarget& target, Visitor visit) {
  if (!node.furthest_target->extends_to(target.begin)) return false;
  if (node.left && search_subtree(*node.left, target, visit)) return true;
  if (!target.extends_to(node.interval.target.begin)) return false;
  if (node.interval.target.extends_to(target.begin) && visit(node.interval)) return true;
  return node.right && search_subtree(*node.right, target, visit);
}

void IntervalTree::insert_node(Link& link, Link node) {
  if (!link) {
    link = std::move(node);
    return;
  }
  if (link->furthest_target->ends_before(node->interval.target)) {
    link->furthest_target = &node->interval.target;
  }
  const bool is_left = std::pair(node->interval.target.begin, node->interval.sequence_number) <
                       std::pair(link->interval.target.begin, link->interval.sequence_number);
  const auto child_side = is_left ? &Node::left : &Node::right;
  insert_node((*link).*child_side, std::move(node));
  if (((*link).*child_side)->priority > link->priority) {
    rotate_up(link, child_side, is_left ? &Node::right : &Node::left);
  }
}

void IntervalTree::rotate_up(Link& link, Link Node::* child_side, Link Node::* other_side) {
  Link child = std::move((*link).*child_side);
  (*link).*child_side = std::move((*child).*other_side);
  update_furthest_target(*link);
  (*child).*other_side = std::move(link);
  link = std::move(child);
  update_furthest_target(*link);
}

void IntervalTree::erase_node(Link& link, std::string_view begin, std::uint64_t sequence_number) {
  const auto order = std::pair(begin, sequence_number) <=>
                     std::pair(link->interval.target.begin, link->interval.sequence_number);
  if (std::is_eq(order)) {
    link = merge_subtrees(std::move(link->left), std::move(link->right));
    return;
  }
  erase_node(std::is_lt(order) ? link->left : link->right, begin, sequence_number);
  update_furthest_target(*link);
}

IntervalTree::Link IntervalTree::merge_subtrees(Link left, Link right) {
  if (!left) return right;
  if (!right) return left;
  if (left->priority > right->priority) {
    left->right = merge_subtrees(std::move(left->right), std::move(right));
    update_furthest_target(*left);
    return left;
  }
  right->left = merge_subtrees(std::move(left), std::move(right->left));
  update_furthest_target(*right);
  return right;
}

void IntervalTree::update_furthest_target(Node& node) {
  node.furthest_target = &node.interval.target;
  for (const Node* child : {node.left.get(), node.right.get()}) {
    if (child != nullptr && node.furthest_target->ends_before(*child->furthest_target)) {
      node.furthest_target = child->furthest_target;
    }
  }
}

}  // namespace holdfast

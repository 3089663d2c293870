// An ordered map whose copies share all that they have in common: copying is O(1), a change
// O(log n), and comparing two versions costs about as much as the changes between them.
//
// It is a treap whose priorities are hashes of the keys, so a set of keys has one shape. Nodes
// never change, and any number of threads may read or copy a map. A change ends its iterators.
#pragma once

#include <absl/hash/hash.h>

#include <iterator>
#include <memory>
#include <utility>

namespace underway {

template <class Key, class Value>
class PersistentMap {
 public:
  using value_type = std::pair<const Key, Value>;

 private:
  struct Node;
  using Link = std::shared_ptr<const Node>;
  struct Node {
    const Key& key() const { return item->first; }
    bool Above(const Node& other) const {
      return priority != other.priority ? priority > other.priority : key() < other.key();
    }
    Link With(Link new_left, Link new_right) const {
      return std::make_shared<Node>(item, priority, std::move(new_left), std::move(new_right));
    }

    std::shared_ptr<const value_type> item;
    size_t priority = 0;
    Link left, right;
  };

 public:
  class Iterator {
   public:
    using value_type = PersistentMap::value_type;
    using difference_type = std::ptrdiff_t;

    Iterator() = default;
    Iterator(const Node* root, const Node* at) : root_(root), at_(at) {}

    const value_type& operator*() const { return *at_->item; }
    const value_type* operator->() const { return at_->item.get(); }
    Iterator& operator++() {
      const Key& key = at_->key();
      at_ = First(at_->right ? at_->right.get() : root_, [&](const Key& k) { return key < k; });
      return *this;
    }
    Iterator operator++(int) { return std::exchange(*this, ++Iterator(*this)); }
    bool operator==(const Iterator& other) const { return at_ == other.at_; }

   private:
    const Node* root_ = nullptr;
    const Node* at_ = nullptr;
  };

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  Iterator begin() const {
    return {root_.get(), First(root_.get(), [](const Key&) { return true; })};
  }
  Iterator end() const { return {}; }
  Iterator lower_bound(const auto& key) const {
    return {root_.get(), First(root_.get(), [&](const Key& k) { return k >= key; })};
  }
  Iterator find(const auto& key) const {
    for (const Node* node = root_.get(); node != nullptr;) {
      const auto order = key <=> node->key();
      if (std::is_eq(order)) return {root_.get(), node};
      node = (std::is_lt(order) ? node->left : node->right).get();
    }
    return end();
  }
  bool contains(const auto& key) const { return find(key) != end(); }
  // Null if there is none.
  const Value* Find(const auto& key) const {
    const Iterator found = find(key);
    return found == end() ? nullptr : &found->second;
  }

  // The stored value may be changed through the result until the map is next copied.
  Value& Put(Key key, Value value) {
    const auto item = std::make_shared<value_type>(std::move(key), std::move(value));
    root_ = Insert(root_, {item, absl::Hash<Key>()(item->first), nullptr, nullptr});
    return item->second;
  }
  // As containers have it.
  void insert(Iterator /*hint*/, value_type item) { Put(item.first, std::move(item.second)); }
  void Erase(const Key& key) {
    if (!contains(key)) return;
    const auto [left, right] = Split(root_, key);
    root_ = Join(left, right);
    --size_;
  }

  // Calls `visit(key, old_value, new_value)`, in order, for each key that was put or erased between
  // two versions. A value is null where the key is absent.
  static void Diff(const PersistentMap& before, const PersistentMap& after, const auto& visit) {
    DiffTrees(before.root_, after.root_, visit);
  }

 private:
  // The least node whose key passes a test that, once true, stays true for greater keys.
  static const Node* First(const Node* node, const auto& passes) {
    const Node* first = nullptr;
    while (node != nullptr) {
      if (passes(node->key())) first = node;
      node = (first == node ? node->left : node->right).get();
    }
    return first;
  }

  // The keys below `key`, and those above.
  static std::pair<Link, Link> Split(const Link& node, const Key& key) {
    if (!node) return {};
    if (key == node->key()) return {node->left, node->right};
    if (key < node->key()) {
      auto [left, right] = Split(node->left, key);
      return {std::move(left), right == node->left ? node : node->With(right, node->right)};
    }
    auto [left, right] = Split(node->right, key);
    return {left == node->right ? node : node->With(node->left, left), std::move(right)};
  }

  static Link Join(const Link& left, const Link& right) {
    if (!left || !right) return left ? left : right;
    return left->Above(*right) ? left->With(left->left, Join(left->right, right))
                               : right->With(Join(left, right->left), right->right);
  }

  Link Insert(const Link& node, const Node& added) {
    if (node && added.key() == node->key()) return added.With(node->left, node->right);
    if (!node || added.Above(*node)) {
      ++size_;
      auto [left, right] = Split(node, added.key());
      return added.With(std::move(left), std::move(right));
    }
    return added.key() < node->key() ? node->With(Insert(node->left, added), node->right)
                                     : node->With(node->left, Insert(node->right, added));
  }

  // The higher root's key is in the other tree only if it is that tree's root too.
  static void DiffTrees(const Link& before, const Link& after, const auto& visit) {
    if (before == after) return;
    const Node& top = !after || (before && before->Above(*after)) ? *before : *after;
    const auto item = [&](const Link& node) {
      return node && node->key() == top.key() ? &node->item->second : nullptr;
    };
    const auto [left_before, right_before] = Split(before, top.key());
    const auto [left_after, right_after] = Split(after, top.key());
    DiffTrees(left_before, left_after, visit);
    if (item(before) != item(after)) visit(top.key(), item(before), item(after));
    DiffTrees(right_before, right_after, visit);
  }

  Link root_;
  size_t size_ = 0;
};

}  // namespace underway

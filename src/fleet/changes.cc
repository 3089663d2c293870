#include "fleet/changes.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "fleet/schema_file.h"
#include "index/spec.h"

namespace underway::fleet {
namespace {

using catalog::IndexSpec;
using Kind = Change::Kind;
using Indexes = std::map<std::string, Index>;

std::string Json(bson::View document) { return CompactJson(document.AsDocument()); }

bool SameFilter(const IndexSpec& a, const IndexSpec& b) {
  return a.partial_filter && b.partial_filter
             ? index::SamePartialFilter(*a.partial_filter, *b.partial_filter)
             : !a.partial_filter && !b.partial_filter;
}

bool RefusesDuplicates(const Index& index) {
  return index.committed && (index.spec.unique || index.prepared);
}

// Whether `other` refuses every duplicate that `unique` does.
bool Implies(const IndexSpec& other, const IndexSpec& unique) {
  const auto is_shared = [&](const bson::Element& field) {
    return !unique.key[field.name].missing();
  };
  const bool same_fields = other.key.view().Count() == unique.key.view().Count();
  return other.unique && other.collator == unique.collator &&
         std::ranges::all_of(other.key, is_shared) &&
         (!other.partial_filter || SameFilter(other, unique)) &&
         (!other.sparse || (unique.sparse && same_fields));
}

// Whether `wanted` deletes documents that no present index would.
bool ExpiresMore(const IndexSpec& wanted, const Collection& present) {
  return wanted.expire_after_seconds &&
         std::ranges::none_of(present.indexes, [&](const auto& each) {
           const IndexSpec& old = each.second.spec;
           return each.second.committed && old.expire_after_seconds &&
                  old.expire_after_seconds <= wanted.expire_after_seconds &&
                  old.key.view().front().name == wanted.key.view().front().name &&
                  (!old.partial_filter ||
                   (SameFilter(old, wanted) && old.collator == wanted.collator));
         });
}

bool SameSettings(const IndexSpec& a, const IndexSpec& b) {
  return a.hidden == b.hidden && a.expire_after_seconds == b.expire_after_seconds;
}

Change ToIndex(Kind kind, const std::string& ns, const IndexSpec& wanted, const Collection& present,
               std::string_view verb) {
  const std::string json = Json(Definition(wanted, present.collator));
  return {.kind = kind,
          .ns = ns,
          .text = fmt::format("{}: {} {}", ns, verb, json),
          .goal = fmt::format("{} index {}", ns, json),
          .index = wanted,
          .inherited = present.collator,
          .expires = ExpiresMore(wanted, present)};
}

class IndexDiff {
 public:
  IndexDiff(const std::string& ns, const Indexes& wanted, const Collection& present, Changes& out)
      : ns_(ns), wanted_(wanted), present_(present), out_(out) {}

  void Run() {
    for (const auto& [name, index] : present_.indexes) {
      const auto wanted = wanted_.find(name);
      const bool fits = wanted != wanted_.end() && SameEntries(wanted->second.spec, index.spec);
      if (!fits && (!index.committed || IsInTheWay(index.spec))) {
        Remove(Kind::kClear, index, index.committed ? "drop, to build it anew," : "stop building");
        if (wanted != wanted_.end()) out_.push_back(Build(ns_, wanted->second.spec, present_));
      } else if (wanted != wanted_.end()) {
        Match(wanted->second.spec, index);
      } else {
        AbortSuccessor(name);
        if (!index.spec.hidden) Remove(Kind::kHide, index, "hide");
        Remove(Kind::kDrop, index, "drop");
      }
    }
    for (const auto& [name, index] : wanted_) {
      if (!present_.indexes.contains(name)) out_.push_back(Build(ns_, index.spec, present_));
    }
  }

 private:
  // A set refuses a second name for one index, and a second text index.
  bool IsInTheWay(const IndexSpec& old) const {
    return std::ranges::any_of(wanted_, [&](const auto& each) {
      const IndexSpec& wanted = each.second.spec;
      return wanted.name != old.name &&
             (SameEntries(wanted, old) || (!wanted.text.empty() && !old.text.empty()));
    });
  }

  // Replacements come one by one, so one of them cannot count on another. Drops come after all.
  bool LosesUniqueness(const Index& old, bool after_replacements) const {
    return RefusesDuplicates(old) && std::ranges::none_of(wanted_, [&](const auto& each) {
             const auto& [name, other] = each;
             const auto present = present_.indexes.find(name);
             const bool in_time = after_replacements || name == old.spec.name ||
                                  present == present_.indexes.end() ||
                                  SameEntries(present->second.spec, other.spec);
             return in_time && other.committed && Implies(other.spec, old.spec);
           });
  }

  void Remove(Kind kind, const Index& old, std::string_view verb) {
    const bool clears = kind == Kind::kClear && old.committed;
    out_.push_back({.kind = kind,
                    .ns = ns_,
                    .text = fmt::format("{}: {} the index {}", ns_, verb, old.spec.name),
                    .goal = fmt::format("{} no index {}", ns_, old.spec.name),
                    .old = old.spec,
                    .loses_uniqueness = clears
                                            ? RefusesDuplicates(old)
                                            : kind == Kind::kDrop &&
                                                  LosesUniqueness(old, /*after_replacements=*/true),
                    .drops_visible = (clears || kind == Kind::kDrop) && !old.spec.hidden});
  }

  void AbortSuccessor(const std::string& name) {
    const auto successor = present_.successors.find(name);
    if (successor == present_.successors.end()) return;
    out_.push_back({.kind = Kind::kAbort,
                    .ns = ns_,
                    .text = fmt::format("{}: stop replacing the index {}", ns_, name),
                    .goal = fmt::format("{} no successor of {}", ns_, name),
                    .job = successor->second.job});
  }

  void Match(const IndexSpec& wanted, const Index& old) {
    const auto successor = present_.successors.find(wanted.name);
    const bool under_way = successor != present_.successors.end() &&
                           SameEntries(successor->second.spec, wanted) &&
                           SameSettings(successor->second.spec, wanted);
    if (!under_way) AbortSuccessor(wanted.name);
    // No command takes an index's expiry away.
    if (under_way || !SameEntries(wanted, old.spec) ||
        (old.spec.expire_after_seconds && !wanted.expire_after_seconds)) {
      Change& change =
          out_.emplace_back(ToIndex(Kind::kReplace, ns_, wanted, present_, "replace an index by"));
      change.old = old.spec;
      change.loses_uniqueness = LosesUniqueness(old, /*after_replacements=*/false);
      return;
    }
    if (old.job != 0 || !old.committed) {
      Change& change =
          out_.emplace_back(ToIndex(Kind::kBuild, ns_, wanted, present_, "finish building"));
      change.index = old.spec;
      change.joins = true;
      change.expires = false;
    }
    if (SameSettings(wanted, old.spec)) return;
    const bool shows = old.spec.hidden && !wanted.hidden;
    out_.emplace_back(ToIndex(Kind::kAlter, ns_, wanted, present_,
                              shows ? "show the hidden index" : "change an index to"))
        .old = old.spec;
  }

  const std::string& ns_;
  const Indexes& wanted_;
  const Collection& present_;
  Changes& out_;
};

Change ToOptions(const std::string& ns, const bson::Document& wanted, const bson::Document& old) {
  return {.kind = Kind::kOptions,
          .ns = ns,
          .text = wanted.empty() ? fmt::format("{}: remove the options {}", ns, Json(old))
                                 : fmt::format("{}: set the options {}", ns, Json(wanted)),
          .goal = fmt::format("{} options {}", ns, Json(wanted)),
          .fields = wanted,
          .previous = old};
}

// An empty definition stands for no view.
Change ToView(const std::string& ns, const bson::Document& wanted, const bson::Document& old) {
  return {.kind = wanted.empty() ? Kind::kDropView : Kind::kView,
          .ns = ns,
          .text = wanted.empty() ? ns + ": drop the view"
                                 : fmt::format("{}: define the view {}", ns, Json(wanted)),
          .goal = fmt::format("{} view {}", ns, Json(wanted)),
          .fields = wanted,
          .previous = old};
}

void DiffCollection(const std::string& ns, const Collection& wanted, const Collection& present,
                    Changes& out) {
  if (wanted.collator != present.collator) {
    return out.push_back(Impossible(ns, "it has another default collation, which cannot change"));
  }
  if (const auto change = DiffFormat(ns, wanted.format, present)) out.push_back(*change);
  if (!SameInJson(wanted.options, present.options)) {
    out.push_back(ToOptions(ns, wanted.options, present.options));
  }
  IndexDiff(ns, wanted.indexes, present, out).Run();
}

void Create(const std::string& ns, const Collection& wanted, Changes& out) {
  const size_t first = out.size();
  out.push_back({.kind = Kind::kCreate,
                 .ns = ns,
                 .text = ns + ": create the collection",
                 .goal = ns,
                 .inherited = wanted.collator,
                 .format = wanted.format});
  DiffCollection(ns, wanted, {.format = wanted.format, .collator = wanted.collator}, out);
  for (Change& change : std::span(out).subspan(first)) change.fresh = true;
}

// How many views lie beneath it. Those are defined first.
size_t Depth(const Schema& schema, std::string ns) {
  size_t depth = 0;
  for (; depth <= schema.views.size() && schema.views.contains(ns); ++depth) {
    ns = fmt::format("{}.{}", ns.substr(0, ns.find('.')), schema.views.at(ns)["viewOn"].AsString());
  }
  return depth;
}

void DiffViews(const Schema& wanted, const Schema& present, Changes& out) {
  Changes views;
  for (const auto& [ns, view] : wanted.views) {
    const auto old = present.views.find(ns);
    if (present.collections.contains(ns)) {
      views.push_back(Impossible(ns, "it is a collection here, and only you may drop that"));
    } else if (Depth(wanted, ns) > wanted.views.size()) {
      views.push_back(Impossible(ns, "its views are defined on each other"));
    } else if (old == present.views.end() || !SameInJson(view, old->second)) {
      views.push_back(
          ToView(ns, view, old == present.views.end() ? bson::Document() : old->second));
    }
  }
  std::ranges::stable_sort(views, {}, [&](const Change& view) { return Depth(wanted, view.ns); });
  std::ranges::move(views, std::back_inserter(out));
  for (const auto& [ns, view] : present.views) {
    if (!wanted.views.contains(ns) && !wanted.collections.contains(ns))
      out.push_back(ToView(ns, {}, view));
  }
}

Changes InOrder(Changes changes) {
  std::ranges::stable_sort(changes, {}, &Change::kind);
  return changes;
}

}  // namespace

bool Change::NeedsSoak() const {
  return !fresh && kind >= Kind::kClear && kind <= Kind::kStatement;
}

std::vector<std::string> Texts(const Changes& changes) {
  std::vector<std::string> texts;
  texts.reserve(changes.size());
  for (const Change& change : changes) texts.push_back(change.text);
  return texts;
}

Change Impossible(const std::string& ns, std::string_view why) {
  return {.ns = ns, .text = fmt::format("{}: {}", ns, why), .goal = ns};
}

Change Build(const std::string& ns, const IndexSpec& wanted, const Collection& present) {
  return ToIndex(Kind::kBuild, ns, wanted, present, "build the index");
}

std::optional<Change> DiffFormat(const std::string& ns, const catalog::Format& wanted,
                                 const Collection& present) {
  const bool same = wanted == present.format;
  if (same && present.migration == 0) return std::nullopt;
  const std::string format = fmt::format(
      "format {}{}{}", wanted.version, wanted.cluster_by.empty() ? "" : " by ", wanted.cluster_by);
  return Change{
      .kind = Kind::kMigrate,
      .ns = ns,
      .text = fmt::format("{}: {} to {}", ns, same ? "finish migrating" : "migrate", format),
      .goal = fmt::format("{} {}", ns, format),
      .format = wanted,
      .job = same ? 0 : present.migration,
      .joins = same};
}

Changes Diff(const Schema& wanted, const Schema& present) {
  Changes changes;
  for (const auto& [ns, collection] : wanted.collections) {
    if (const auto found = present.collections.find(ns); found != present.collections.end()) {
      DiffCollection(ns, collection, found->second, changes);
    } else if (present.views.contains(ns)) {
      changes.push_back(Impossible(ns, "it is a view here: first apply a file without it"));
    } else {
      Create(ns, collection, changes);
    }
  }
  DiffViews(wanted, present, changes);
  return InOrder(std::move(changes));
}

Changes DiffIndex(const std::string& ns, const std::string& name,
                  const std::optional<IndexSpec>& wanted, const Collection& present) {
  Indexes all = present.indexes;
  all.erase(name);
  if (wanted) all[name] = {*wanted};
  Changes changes;
  IndexDiff(ns, all, present, changes).Run();
  std::erase_if(changes, [&](const Change& change) {
    const std::optional<IndexSpec>& spec = change.index ? change.index : change.old;
    return !spec || spec->name != name;
  });
  return InOrder(std::move(changes));
}

Changes Undo(const Changes& tried) {
  Changes undo;
  const auto alter = [&](const Change& change, IndexSpec from, IndexSpec to,
                         std::string_view verb) {
    const char* remark = !to.hidden                ? ""
                         : to.unique               ? ", which still refuses duplicates"
                         : to.expire_after_seconds ? ", which still expires documents"
                                                   : "";
    undo.push_back({.kind = Kind::kAlter,
                    .ns = change.ns,
                    .text = fmt::format("{}: {} the index {}{}", change.ns, verb, to.name, remark),
                    .index = std::move(to),
                    .old = std::move(from)});
  };
  const auto hidden = [](IndexSpec spec) {
    spec.hidden = true;
    return spec;
  };
  // Neither a replacement nor a rebuild under another name has an old index left to fall back on.
  const auto is_successor = [&](const Change& build) {
    return std::ranges::any_of(tried, [&](const Change& other) {
      return other.ns == build.ns && other.old &&
             (other.kind == Kind::kReplace ? other.old->name == build.index->name
                                           : other.kind == Kind::kClear && other.drops_visible);
    });
  };
  for (const Change& change : tried) {
    if (change.fresh) continue;
    if (change.kind == Kind::kOptions) {
      undo.push_back(ToOptions(change.ns, change.previous, change.fields));
    } else if (change.kind == Kind::kView || change.kind == Kind::kDropView) {
      undo.push_back(ToView(change.ns, change.previous, change.fields));
    } else if (change.kind == Kind::kBuild && change.index && !change.index->hidden &&
               !is_successor(change)) {
      alter(change, *change.index, hidden(*change.index), "hide");
    } else if (change.kind == Kind::kHide && change.old) {
      alter(change, hidden(*change.old), *change.old, "show");
    } else if (change.kind == Kind::kAlter && change.index && change.old) {
      IndexSpec back = *change.old;  // But never so that more documents expire.
      back.expire_after_seconds =
          std::max(back.expire_after_seconds, change.index->expire_after_seconds);
      if (!SameSettings(back, *change.index))
        alter(change, *change.index, back, back.hidden ? "hide" : "restore");
    }
  }
  return InOrder(std::move(undo));
}

}  // namespace underway::fleet

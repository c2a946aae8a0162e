package acl

import (
	"iter"
	"slices"
	"sort"
	"strings"
)

// Table is an immutable set of rules. A nil Table is empty. Its methods return rules in
// the order of Rule.Compare, in slices that the caller must not modify.
type Table struct{ rules []Rule }

// ListRules returns all rules.
func (t *Table) ListRules() []Rule {
	if t == nil {
		return nil
	}
	return t.rules
}

// Contains reports whether t has rule.
func (t *Table) Contains(rule Rule) bool {
	_, exists := slices.BinarySearchFunc(t.ListRules(), rule, Rule.Compare)
	return exists
}

// ApplyChanges returns t with added and then without deleted. It returns t itself if both are empty.
func (t *Table) ApplyChanges(added, deleted []Rule) *Table {
	if len(added)+len(deleted) == 0 {
		return t
	}
	remaining, added := t.ListRules(), slices.Compact(slices.SortedFunc(slices.Values(added), Rule.Compare))
	merged := make([]Rule, 0, len(remaining)+len(added))
	for _, rule := range added {
		index, exists := slices.BinarySearchFunc(remaining, rule, Rule.Compare)
		if merged, remaining = append(merged, remaining[:index]...), remaining[index:]; !exists {
			merged = append(merged, rule)
		}
	}
	remaining = append(merged, remaining...)
	merged = remaining[:0]
	for _, rule := range slices.SortedFunc(slices.Values(deleted), Rule.Compare) {
		if index, exists := slices.BinarySearchFunc(remaining, rule, Rule.Compare); exists {
			merged, remaining = append(merged, remaining[:index]...), remaining[index+1:]
		}
	}
	return &Table{rules: append(merged, remaining...)}
}

// ListChanges returns the arguments of the ApplyChanges that turns previous into t.
func (t *Table) ListChanges(previous *Table) (added, deleted []Rule) {
	if t == previous {
		return nil, nil
	}
	return ListChanges(previous.ListRules(), t.ListRules())
}

// ListChanges returns the rules that only next has, and those that only earlier has. Both must be sorted.
func ListChanges(earlier, next []Rule) (added, deleted []Rule) {
	for len(next)+len(earlier) > 0 {
		switch {
		case len(next) > 0 && len(earlier) > 0 && next[0] == earlier[0]:
			next, earlier = next[1:], earlier[1:]
		case len(earlier) == 0 || len(next) > 0 && next[0].Compare(earlier[0]) < 0:
			added, next = append(added, next[0]), next[1:]
		default:
			deleted, earlier = append(deleted, earlier[0]), earlier[1:]
		}
	}
	return added, deleted
}

// ListUserRules returns the rules whose User is user.
func (t *Table) ListUserRules(user string) []Rule {
	return selectRange(t.ListRules(), func(rule Rule) int { return strings.Compare(rule.User, user) })
}

// FindMatches yields the rules of user and of Wildcard for which Rule.Matches holds, in no particular order.
func (t *Table) FindMatches(user string, resourceType ResourceType, name string) iter.Seq[Rule] {
	return func(yield func(Rule) bool) {
		yieldNamed := func(rules []Rule, name string) bool {
			return !slices.ContainsFunc(selectRange(rules, func(rule Rule) int { return strings.Compare(rule.Name, name) }), func(rule Rule) bool { return !yield(rule) })
		}
		for _, user := range [...]string{user, Wildcard} {
			literals := selectRange(t.ListRules(), func(rule Rule) int { return rule.compareClass(Rule{User: user, ResourceType: resourceType}) })
			if !yieldNamed(literals, name) || name != Wildcard && !yieldNamed(literals, Wildcard) {
				return
			}
			prefixes := selectRange(t.ListRules(), func(rule Rule) int {
				return rule.compareClass(Rule{User: user, ResourceType: resourceType, IsPrefix: true})
			})
			// The greatest name up to bound is a prefix of it, or shows how long the next prefix can be.
			for bound := name; len(prefixes) > 0; {
				if prefixes = prefixes[:sort.Search(len(prefixes), func(index int) bool { return prefixes[index].Name > bound })]; len(prefixes) == 0 {
					break
				}
				last := prefixes[len(prefixes)-1]
				if bound = bound[:countCommonBytes(bound, last.Name)]; bound == last.Name && !yield(last) {
					return
				}
				prefixes = prefixes[:len(prefixes)-1]
			}
		}
	}
}

// selectRange returns the rules for which compare is 0. It must ascend over rules.
func selectRange(rules []Rule, compare func(Rule) int) []Rule {
	rules = rules[sort.Search(len(rules), func(index int) bool { return compare(rules[index]) >= 0 }):]
	return rules[:sort.Search(len(rules), func(index int) bool { return compare(rules[index]) > 0 })]
}

func countCommonBytes(a, b string) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

package quota

import "slices"

// Table is an immutable set of rules. A nil Table is empty.
type Table struct{ rules []Rule }

// ListRules returns all rules by user, client ID and direction. The caller must not modify them.
func (t *Table) ListRules() []Rule {
	if t == nil {
		return nil
	}
	return t.rules
}

// GetRate returns the rate of the rule with exactly that entity and direction, or 0.
func (t *Table) GetRate(entity Entity, direction Direction) int64 {
	if index, exists := slices.BinarySearchFunc(t.ListRules(), Rule{Entity: entity, Direction: direction}, compareKeys); exists {
		return t.rules[index].BytesPerSecond
	}
	return 0
}

// FindRule returns the rule that applies to a client, or the zero Rule. The most specific user wins, and then the most specific client ID.
func (t *Table) FindRule(userName, clientID string, direction Direction) Rule {
	for _, user := range [...]Selector{SelectName(userName), {Match: MatchDefault}, {}} {
		for _, client := range [...]Selector{SelectName(clientID), {Match: MatchDefault}, {}} {
			if rate := t.GetRate(Entity{user, client}, direction); rate > 0 {
				return Rule{Entity{user, client}, direction, rate}
			}
		}
	}
	return Rule{}
}

// ApplyChanges returns t after changes, of which the last one for a rule wins. It returns t itself if changes is empty.
func (t *Table) ApplyChanges(changes []Rule) *Table {
	if len(changes) == 0 {
		return t
	}
	changes = slices.Clone(changes)
	slices.Reverse(changes)
	slices.SortStableFunc(changes, compareKeys)
	remaining := t.ListRules()
	merged := make([]Rule, 0, len(remaining)+len(changes))
	for _, change := range slices.CompactFunc(changes, func(a, b Rule) bool { return compareKeys(a, b) == 0 }) {
		index, exists := slices.BinarySearchFunc(remaining, change, compareKeys)
		if merged, remaining = append(merged, remaining[:index]...), remaining[index:]; exists {
			remaining = remaining[1:]
		}
		if change.BytesPerSecond > 0 {
			merged = append(merged, change)
		}
	}
	if merged = append(merged, remaining...); len(merged) == 0 {
		return nil
	}
	return &Table{merged}
}

// ListChanges returns the argument of the ApplyChanges that turns previous into t.
func (t *Table) ListChanges(previous *Table) (changes []Rule) {
	if t == previous {
		return nil
	}
	for earlier, next := previous.ListRules(), t.ListRules(); len(earlier)+len(next) > 0; {
		switch {
		case len(next) == 0 || len(earlier) > 0 && compareKeys(earlier[0], next[0]) < 0:
			changes, earlier = append(changes, Rule{Entity: earlier[0].Entity, Direction: earlier[0].Direction}), earlier[1:]
		case len(earlier) == 0 || compareKeys(earlier[0], next[0]) > 0:
			changes, next = append(changes, next[0]), next[1:]
		default:
			if earlier[0] != next[0] {
				changes = append(changes, next[0])
			}
			earlier, next = earlier[1:], next[1:]
		}
	}
	return changes
}

// ListUserDeletions returns the changes that delete the rules of one user.
func (t *Table) ListUserDeletions(userName string) (changes []Rule) {
	for _, rule := range t.ListRules() {
		if rule.Entity.User == SelectName(userName) {
			changes = append(changes, Rule{Entity: rule.Entity, Direction: rule.Direction})
		}
	}
	return changes
}

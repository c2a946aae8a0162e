package quota

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRulesHaveKafkasPrecedence(t *testing.T) {
	user, client, byDefault := SelectName("billing"), SelectName("importer"), Selector{Match: MatchDefault}
	ordered := []Entity{
		{user, client}, {user, byDefault}, {User: user}, {byDefault, client}, {byDefault, byDefault}, {User: byDefault}, {ClientID: client}, {ClientID: byDefault},
	}
	table := (*Table)(nil).ApplyChanges([]Rule{{Entity{User: SelectName("other")}, Produce, 1}, {Entity{user, SelectName("other")}, Produce, 1}})
	for index, entity := range ordered {
		table = table.ApplyChanges([]Rule{{entity, Produce, int64(100 + index)}})
	}
	for index, entity := range ordered {
		require.Equal(t, Rule{entity, Produce, int64(100 + index)}, table.FindRule("billing", "importer", Produce))
		require.Zero(t, table.FindRule("billing", "importer", Fetch))
		table = table.ApplyChanges([]Rule{{Entity: entity}})
	}
	require.Zero(t, table.FindRule("billing", "importer", Produce))
}

func TestChangesMatchAMap(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 1)), map[Rule]int64{}
	var table *Table
	for range 500 {
		changes := make([]Rule, random.IntN(5))
		for index := range changes {
			key := Rule{Entity: Entity{User: SelectName(strings.Repeat("u", 1+random.IntN(4)))}, Direction: Direction(random.IntN(2))}
			changes[index] = Rule{key.Entity, key.Direction, random.Int64N(3)}
			if expected[key] = changes[index].BytesPerSecond; expected[key] == 0 {
				delete(expected, key)
			}
		}
		previous := table
		table = table.ApplyChanges(changes)
		require.Len(t, table.ListRules(), len(expected))
		for key, rate := range expected {
			require.Equal(t, rate, table.GetRate(key.Entity, key.Direction))
		}
		require.Equal(t, table.ListRules(), previous.ApplyChanges(table.ListChanges(previous)).ListRules())
	}
}

func TestMalformedRulesAreRefused(t *testing.T) {
	for _, rule := range []Rule{
		{},
		{Entity: Entity{User: SelectName("")}},
		{Entity: Entity{ClientID: SelectName("\xff")}},
		{Entity: Entity{ClientID: SelectName(strings.Repeat("c", MaxNameBytes+1))}},
		{Entity: Entity{User: Selector{MatchDefault, "name"}}},
		{Entity: Entity{User: SelectName("u")}, Direction: DirectionCount},
		{Entity: Entity{User: SelectName("u")}, BytesPerSecond: -1},
	} {
		require.ErrorIs(t, rule.Validate(), ErrInvalidRule, "%+v", rule)
	}
}

package access_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/churnlog/churnlog/internal/base/account"
	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/core/service/access"
)

var resourceTypes = []acl.ResourceType{acl.Topic, acl.Group, acl.Cluster, acl.TransactionalID}

// listNames returns all names of 1 to maxLength letters from alphabet.
func listNames(alphabet string, maxLength int) (names []string) {
	for _, letter := range alphabet {
		if names = append(names, string(letter)); maxLength > 1 {
			for _, suffix := range listNames(alphabet, maxLength-1) {
				names = append(names, string(letter)+suffix)
			}
		}
	}
	return names
}

// Rules use two letters, so the third stands for all names that no rule has.
var ruleNames, resourceNames = listNames("ab", 3), listNames("abc", 4)

func chooseOne[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

func drawRules(random *rand.Rand, count int) (rules []acl.Rule) {
	for range count {
		rule := acl.Rule{
			User: chooseOne(random, "team", "team", "team2", acl.Wildcard), ResourceType: chooseOne(random, append(resourceTypes, acl.Topic, acl.Topic)...),
			IsDenial: random.IntN(4) == 0,
		}
		if rule.Operation = chooseOne(random, rule.ResourceType.ListOperations()...); rule.ResourceType != acl.Cluster {
			if rule.Name, rule.IsPrefix = chooseOne(random, ruleNames...), random.IntN(2) == 0; random.IntN(8) == 0 {
				rule.Name, rule.IsPrefix = acl.Wildcard, false
			}
		}
		rules = append(rules, rule)
	}
	return rules
}

// naiveEvaluator reads all rules for each decision, and tries all names for one about any or all.
type naiveEvaluator struct {
	role  account.Role
	rules []acl.Rule
}

func (e naiveEvaluator) hasRule(isDenial bool, resourceType acl.ResourceType, name string, operations ...acl.Operation) bool {
	return slices.ContainsFunc(e.rules, func(rule acl.Rule) bool {
		return (rule.User == "team" || rule.User == "*") && rule.IsDenial == isDenial && rule.ResourceType == resourceType &&
			(rule.Name == name || rule.Name == "*" || rule.IsPrefix && strings.HasPrefix(name, rule.Name)) &&
			(rule.Operation == acl.All || slices.Contains(operations, rule.Operation))
	})
}

func (e naiveEvaluator) decide(permission access.Permission, name string, isAllowed bool) bool {
	implying := map[acl.Operation][]acl.Operation{acl.Describe: {acl.Read, acl.Write, acl.Delete, acl.Alter}, acl.DescribeConfigs: {acl.AlterConfigs}}
	return !e.hasRule(true, permission.ResourceType, name, permission.Operation) &&
		(isAllowed || e.hasRule(false, permission.ResourceType, name, append(implying[permission.Operation], permission.Operation)...))
}

func (e naiveEvaluator) isPermitted(permission access.Permission, name string) bool {
	hasRole := e.role.Includes(permission.GetMinRole())
	isPermittedForAll := func(permission access.Permission) bool {
		return !slices.ContainsFunc(resourceNames, func(name string) bool { return !e.isPermitted(permission, name) })
	}
	switch {
	case e.role == account.RoleAdmin, permission == access.LogIn:
		return true
	case permission == access.AdministerCluster:
		return false
	case permission == access.MonitorCluster:
		return e.isPermitted(access.DescribeCluster, "") && isPermittedForAll(access.DescribeTopic) && isPermittedForAll(access.DescribeGroup) &&
			isPermittedForAll(access.DescribeTransactionalID)
	case permission == access.DescribeRules:
		return e.decide(access.DescribeCluster, "", false)
	case permission == access.IdempotentWriteCluster:
		return e.decide(permission, "", hasRole) || e.isPermitted(access.WriteTopic, "")
	case permission.ResourceType == acl.Topic && name == "":
		return slices.ContainsFunc(resourceNames, func(name string) bool { return e.isPermitted(permission, name) })
	case permission == access.CreateTopic:
		return e.decide(permission, name, e.decide(access.Permission{Operation: acl.Create, ResourceType: acl.Cluster}, "", false))
	default:
		return e.decide(permission, name, hasRole)
	}
}

type request struct {
	permission access.Permission
	name       string
}

func drawRequest(random *rand.Rand) request {
	resourceType := chooseOne(random, resourceTypes...)
	drawn := request{permission: access.Permission{Operation: chooseOne(random, resourceType.ListOperations()[1:]...), ResourceType: resourceType}}
	switch {
	case resourceType == acl.Cluster && random.IntN(2) == 0:
		drawn.permission = chooseOne(random, access.LogIn, access.MonitorCluster, access.DescribeRules, access.AdministerCluster)
	case resourceType != acl.Cluster && (resourceType != acl.Topic || random.IntN(8) > 0):
		drawn.name = chooseOne(random, chooseOne(random, ruleNames...), chooseOne(random, resourceNames...))
	}
	return drawn
}

func TestRandomRulesAgreeWithANaiveEvaluator(t *testing.T) {
	outcomeCounts := map[bool]int{}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 1))
		naive := naiveEvaluator{role: chooseOne(random, append(account.UserRoles, account.RoleRestricted)...)}
		var table *acl.Table
		for range 3 {
			added, deleted := drawRules(random, random.IntN(40)), drawRules(random, 5)
			deleted = append(deleted, naive.rules[:len(naive.rules)/3]...)
			previous := table
			table = table.ApplyChanges(added, deleted)
			naive.rules = slices.DeleteFunc(append(naive.rules, added...), func(rule acl.Rule) bool { return slices.Contains(deleted, rule) })
			require.Equal(t, slices.Compact(slices.SortedFunc(slices.Values(naive.rules), acl.Rule.Compare)), append([]acl.Rule(nil), table.ListRules()...))
			require.ElementsMatch(t, table.ListRules(), previous.ApplyChanges(table.ListChanges(previous)).ListRules())
			for range 100 {
				drawn := drawRequest(random)
				expected := naive.isPermitted(drawn.permission, drawn.name)
				err := access.CheckPermission(access.Subject{Name: "team", Role: naive.role, Rules: table}, drawn.permission, drawn.name)
				if outcomeCounts[expected]++; expected != (err == nil) {
					t.Fatalf("seed %d, %+v: expected %v, actual %v, for %+v", seed, drawn, expected, err, naive)
				}
			}
		}
	}
	require.Greater(t, min(outcomeCounts[true], outcomeCounts[false]), 30_000)
}

func TestSessionIsRevokedExactlyWhenItLosesAGrant(t *testing.T) {
	outcomeCounts := map[bool]int{}
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 2))
		table := (*acl.Table)(nil).ApplyChanges(drawRules(random, 30), nil)
		role := chooseOne(random, account.RoleRestricted, account.RoleWrite)
		session := access.NewSession("team", role, access.CheckPermission, func() *acl.Table { return table })
		var grants []request
		for range 20 {
			drawn := drawRequest(random)
			if session.Authorize(drawn.permission, drawn.name) == nil {
				grants = append(grants, drawn)
			}
		}
		table = table.ApplyChanges(drawRules(random, 8), []acl.Rule{chooseOne(random, table.ListRules()...)})
		naive := naiveEvaluator{role: role, rules: table.ListRules()}
		expected := slices.ContainsFunc(grants, func(granted request) bool { return !naive.isPermitted(granted.permission, granted.name) })
		require.Equal(t, expected, session.IsRevoked(), "seed %d", seed)
		for _, granted := range grants {
			require.Equal(t, naive.isPermitted(granted.permission, granted.name), session.Authorize(granted.permission, granted.name) == nil, "seed %d", seed)
		}
		outcomeCounts[expected]++
	}
	require.Greater(t, min(outcomeCounts[true], outcomeCounts[false]), 100)
}

func TestSessionWithTooManyGrantsIsRevokedByAnyNarrowingOfItsUser(t *testing.T) {
	var table *acl.Table
	session := access.NewSession("team", account.RoleRead, access.CheckPermission, func() *acl.Table { return table })
	for index := range 10_000 {
		require.NoError(t, session.Authorize(access.ReadTopic, fmt.Sprint(index)))
	}
	denial := acl.Rule{User: "team2", ResourceType: acl.Topic, Name: "9999", Operation: acl.Read, IsDenial: true}
	table = table.ApplyChanges([]acl.Rule{denial, {User: "team", ResourceType: acl.Topic, Name: "a", Operation: acl.All}}, nil)
	require.False(t, session.IsRevoked())
	denial.User = "team"
	table = table.ApplyChanges([]acl.Rule{denial}, nil)
	require.True(t, session.IsRevoked())
}

// BenchmarkAuthorize measures the first request of a connection for a topic, and each later one.
func BenchmarkAuthorize(b *testing.B) {
	for _, ruleCount := range []int{0, 20_000} {
		var rules []acl.Rule
		for index := range ruleCount {
			rules = append(rules, acl.Rule{User: "team", ResourceType: acl.Topic, IsPrefix: index%2 == 0, Name: fmt.Sprint("events-", index), Operation: acl.Write})
		}
		table := (*acl.Table)(nil).ApplyChanges(rules, nil)
		session := access.NewSession("team", account.RoleWrite, access.CheckPermission, func() *acl.Table { return table })
		b.Run(fmt.Sprint("first/rules=", ruleCount), func(b *testing.B) {
			for b.Loop() {
				session.MayList(access.WriteTopic, "events-12345")
			}
		})
		b.Run(fmt.Sprint("later/rules=", ruleCount), func(b *testing.B) {
			for b.Loop() {
				if session.Authorize(access.WriteTopic, "events-12345") != nil || session.IsRevoked() || session.IsRevoked() {
					b.Fatal("the topic is denied")
				}
			}
		})
	}
}

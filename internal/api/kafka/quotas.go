package kafka

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/quota"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/platform/logging"
)

// quotaEntityTypes has Kafka's names for the results of listSelectors.
var quotaEntityTypes = []string{"user", "client-id"}

func listSelectors(entity *quota.Entity) [2]*quota.Selector {
	return [...]*quota.Selector{&entity.User, &entity.ClientID}
}

// findEntityType returns an index of quotaEntityTypes, which it adds to seen.
func findEntityType(name string, seen *[2]bool) (int, error) {
	index := slices.Index(quotaEntityTypes, name)
	if index < 0 || seen[index] {
		return 0, fmt.Errorf("%w: entity type %.40q: expected user and client-id, each at most once", errcode.ErrInvalidArgument, name)
	}
	seen[index] = true
	return index, nil
}

// parseQuotaFilter returns whether a DescribeClientQuotas request selects an entity.
func parseQuotaFilter(request *kmsg.DescribeClientQuotasRequest) (func(quota.Entity) bool, error) {
	var isFiltered [2]bool
	var components [2]kmsg.DescribeClientQuotasRequestComponent
	for _, component := range request.Components {
		if component.EntityType == "ip" && len(request.Components) == 1 { // no such quota can exist
			return func(quota.Entity) bool { return false }, nil
		}
		index, err := findEntityType(component.EntityType, &isFiltered)
		if err != nil {
			return nil, err
		}
		if component.MatchType < 0 || component.MatchType > kmsg.QuotasMatchTypeAny || (component.MatchType == kmsg.QuotasMatchTypeExact) != (component.Match != nil) {
			return nil, fmt.Errorf("%w: match type %d: expected 0 with a name, or 1 or 2 without", errcode.ErrInvalidArgument, component.MatchType)
		}
		components[index] = component
	}
	return func(entity quota.Entity) bool {
		for index, selector := range listSelectors(&entity) {
			isMatch := selector.Match != quota.MatchOmitted
			switch component := components[index]; {
			case !isFiltered[index]:
				isMatch = !isMatch || !request.Strict
			case component.MatchType == kmsg.QuotasMatchTypeExact:
				isMatch = *selector == quota.SelectName(*component.Match)
			case component.MatchType == kmsg.QuotasMatchTypeDefault:
				isMatch = selector.Match == quota.MatchDefault
			}
			if !isMatch {
				return false
			}
		}
		return true
	}, nil
}

func describeEntity(entity quota.Entity) (described []kmsg.DescribeClientQuotasResponseEntryEntity) {
	for index, selector := range listSelectors(&entity) {
		switch selector.Match {
		case quota.MatchOmitted:
		case quota.MatchDefault:
			described = append(described, kmsg.DescribeClientQuotasResponseEntryEntity{Type: quotaEntityTypes[index]})
		case quota.MatchExact:
			described = append(described, kmsg.DescribeClientQuotasResponseEntryEntity{Type: quotaEntityTypes[index], Name: new(selector.Name)})
		}
	}
	return described
}

func describeQuotas(a *adminCall, request *kmsg.DescribeClientQuotasRequest) kmsg.Response {
	topics, refused := a.syncAuthorized(0)
	isSelected, err := parseQuotaFilter(request)
	response := request.ResponseKind().(*kmsg.DescribeClientQuotasResponse)
	if refused = cmp.Or(refused, translateControllerError(err)); refused.code != 0 {
		response.ErrorCode, response.ErrorMessage = refused.code, refused.message
		return response
	}
	rules := topics.view.GetQuotas().ListRules()
	if !a.reserveElements(len(rules)) {
		return nil
	}
	response.Entries = []kmsg.DescribeClientQuotasResponseEntry{} // null means an error
	for index, rule := range rules {
		if !isSelected(rule.Entity) {
			continue
		}
		if index == 0 || rule.Entity != rules[index-1].Entity {
			response.Entries = append(response.Entries, kmsg.DescribeClientQuotasResponseEntry{Entity: describeEntity(rule.Entity)})
		}
		entry := &response.Entries[len(response.Entries)-1]
		entry.Values = append(entry.Values, kmsg.DescribeClientQuotasResponseEntryValue{Key: rule.Direction.String(), Value: float64(rule.BytesPerSecond)})
	}
	return response
}

func parseQuotaEntity(parts []kmsg.AlterClientQuotasRequestEntryEntity) (entity quota.Entity, err error) {
	var seen [2]bool
	for _, part := range parts {
		index, err := findEntityType(part.Type, &seen)
		if err != nil {
			return entity, err
		}
		selector := listSelectors(&entity)[index]
		if *selector = (quota.Selector{Match: quota.MatchDefault}); part.Name != nil {
			*selector = quota.SelectName(*part.Name)
		}
	}
	return entity, entity.Validate()
}

// parseQuotaChanges returns the changes of one entry, or an error if view would refuse any.
func parseQuotaChanges(view *metadata.View, entry *kmsg.AlterClientQuotasRequestEntry) (changes []quota.Rule, err error) {
	entity, err := parseQuotaEntity(entry.Entity)
	if err != nil {
		return nil, err
	}
	for _, operation := range entry.Ops {
		change := quota.Rule{Entity: entity}
		if operation.Key == quota.Fetch.String() {
			change.Direction = quota.Fetch
		}
		switch rate := operation.Value; {
		case operation.Key != change.Direction.String():
			return nil, fmt.Errorf("%w: key %.60q is not supported: expected %v or %v", quota.ErrInvalidRule, operation.Key, quota.Produce, quota.Fetch)
		case slices.ContainsFunc(changes, func(other quota.Rule) bool { return other.Direction == change.Direction }):
			return nil, fmt.Errorf("%w: key %s occurs twice", quota.ErrInvalidRule, operation.Key)
		case operation.Remove:
		case rate < 1 || rate > math.MaxInt64 || rate != math.Trunc(rate):
			return nil, fmt.Errorf("%w: %s is %v: expected a positive 64-bit integer", quota.ErrInvalidRule, operation.Key, rate)
		default:
			change.BytesPerSecond = int64(min(rate, math.Nextafter(math.MaxInt64, 0)))
		}
		if err := view.ValidateQuota(change); err != nil {
			return nil, err
		}
		changes = append(changes, change)
	}
	return changes, nil
}

// alterQuotas commits the valid entries, each as a whole.
func alterQuotas(a *adminCall, request *kmsg.AlterClientQuotasRequest) kmsg.Response {
	topics, requestRefusal := a.syncAuthorized(0)
	refusals := slices.Repeat([]refusal{requestRefusal}, len(request.Entries))
	const maxEntryCount = metadata.MaxQuotaChangeCount / int(quota.DirectionCount)
	for firstIndex := 0; firstIndex < len(refusals) && requestRefusal.code == 0; firstIndex += maxEntryCount {
		chunk, change := refusals[firstIndex:min(firstIndex+maxEntryCount, len(refusals))], &metadata.ChangeQuotas{}
		for index := range chunk {
			changes, err := parseQuotaChanges(topics.view, &request.Entries[firstIndex+index])
			chunk[index], change.Changes = translateControllerError(err), append(change.Changes, changes...)
		}
		if request.ValidateOnly || len(change.Changes) == 0 {
			continue
		}
		c := a.call.client
		a.server.config.Logger.With(logging.Audit).Info("submitting a change of quotas", "client_address", c.socket.RemoteAddr().String(),
			"client_user", c.login.GetUserName(), "changes", fmt.Sprint(change.Changes))
		_, err := a.server.submitRequest(a.ctx, controller.Request{ChangeQuotas: change})
		for index := range chunk {
			chunk[index] = cmp.Or(chunk[index], a.checkExit(translateControllerError(err)))
		}
	}
	response := request.ResponseKind().(*kmsg.AlterClientQuotasResponse)
	for index, refused := range refusals {
		result := kmsg.AlterClientQuotasResponseEntry{ErrorCode: refused.code, ErrorMessage: refused.message}
		for _, part := range request.Entries[index].Entity {
			result.Entity = append(result.Entity, kmsg.AlterClientQuotasResponseEntryEntity{Type: part.Type, Name: part.Name})
		}
		response.Entries = append(response.Entries, result)
	}
	return response
}

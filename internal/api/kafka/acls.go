package kafka

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/churnlog/churnlog/internal/base/acl"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

// maxACLFilterCount bounds the comparisons of one request with all rules.
const maxACLFilterCount = 1000

var securityDisabledRefusal = newRefusal(kerr.SecurityDisabled, "the node runs without --secret-file, so it checks no ACL")

// syncACLs authorizes a request of an ACL API, and returns a current view. After a deletion, no abandoned creation takes effect.
func (a *adminCall) syncACLs() (view *metadata.View, refused refusal) {
	topics, refused := a.syncAuthorized(0)
	switch {
	case refused.code != 0:
		return nil, refused
	case a.server.config.Authenticator == nil:
		return nil, securityDisabledRefusal
	case a.call.key != kmsg.DeleteACLs || !topics.view.Supports(version.ACLs):
		return topics.view, refusal{}
	}
	view, err := a.server.submitRequest(a.ctx, controller.Request{ChangeACLs: &metadata.ChangeACLs{}})
	return view, a.checkExit(translateControllerError(err))
}

// submitACLChanges commits rules in changes of the largest size, and returns the outcome for each.
func (a *adminCall) submitACLChanges(rules []acl.Rule, isDeletion bool) (outcomes []refusal) {
	for chunk := range slices.Chunk(rules, metadata.MaxACLChangeCount) {
		change := &metadata.ChangeACLs{Added: chunk}
		if isDeletion {
			change = &metadata.ChangeACLs{Deleted: chunk}
		}
		a.logChange("submitting a change of ACLs", "added", fmt.Sprint(change.Added), "deleted", fmt.Sprint(change.Deleted))
		_, err := a.server.submitRequest(a.ctx, controller.Request{ChangeACLs: change})
		outcomes = append(outcomes, slices.Repeat([]refusal{a.checkExit(translateControllerError(err))}, len(chunk))...)
	}
	return outcomes
}

func (a *adminCall) describeACLs(request *kmsg.DescribeACLsRequest) kmsg.Response {
	filter := &aclFilter{
		ResourceType: request.ResourceType, ResourceName: request.ResourceName, ResourcePatternType: request.ResourcePatternType,
		Principal: request.Principal, Host: request.Host, Operation: request.Operation, PermissionType: request.PermissionType,
	}
	view, refused := a.syncACLs()
	response := request.ResponseKind().(*kmsg.DescribeACLsResponse)
	if refused = cmp.Or(refused, validateFilter(filter)); refused.code != 0 {
		response.ErrorCode, response.ErrorMessage = refused.code, refused.message
		return response
	}
	if !a.reserveElements(len(view.GetACLs().ListRules())) {
		return nil
	}
	resourceIndexes := map[acl.Rule]int{}
	for _, rule := range view.GetACLs().ListRules() {
		if !matchesFilter(filter, rule) {
			continue
		}
		described, pattern := describeRule(rule), acl.Rule{ResourceType: rule.ResourceType, IsPrefix: rule.IsPrefix, Name: rule.Name}
		if _, isListed := resourceIndexes[pattern]; !isListed {
			resourceIndexes[pattern] = len(response.Resources)
			response.Resources = append(response.Resources, kmsg.DescribeACLsResponseResource{
				ResourceType: described.ResourceType, ResourceName: described.ResourceName, ResourcePatternType: described.ResourcePatternType,
			})
		}
		resource := &response.Resources[resourceIndexes[pattern]]
		resource.ACLs = append(resource.ACLs, kmsg.DescribeACLsResponseResourceACL{
			Principal: described.Principal, Host: described.Host, Operation: described.Operation, PermissionType: described.PermissionType,
		})
	}
	return response
}

func (a *adminCall) createACLs(request *kmsg.CreateACLsRequest) kmsg.Response {
	view, requestRefusal := a.syncACLs()
	refusals := slices.Repeat([]refusal{requestRefusal}, len(request.Creations))
	var rules []acl.Rule
	var ruleIndexes []int // in the request
	for index := 0; index < len(refusals) && requestRefusal.code == 0; index++ {
		rule, err := parseRule(&request.Creations[index])
		if err == nil {
			err = view.ValidateACL(rule)
		}
		if refusals[index] = translateControllerError(err); err == nil {
			rules, ruleIndexes = append(rules, rule), append(ruleIndexes, index)
		}
	}
	for index, outcome := range a.submitACLChanges(rules, false) {
		refusals[ruleIndexes[index]] = outcome
	}
	response := request.ResponseKind().(*kmsg.CreateACLsResponse)
	for _, refused := range refusals {
		response.Results = append(response.Results, kmsg.CreateACLsResponseResult{ErrorCode: refused.code, ErrorMessage: refused.message})
	}
	return response
}

// deleteACLs lists each deleted rule under the first filter that matches it.
func (a *adminCall) deleteACLs(request *kmsg.DeleteACLsRequest) kmsg.Response {
	view, requestRefusal := a.syncACLs()
	if requestRefusal.code == 0 && len(request.Filters) > maxACLFilterCount {
		requestRefusal = newRefusal(kerr.InvalidRequest, "the request has %d filters: the limit is %d", len(request.Filters), maxACLFilterCount)
	}
	response := request.ResponseKind().(*kmsg.DeleteACLsResponse)
	for index := range request.Filters {
		refused := cmp.Or(requestRefusal, validateFilter(&request.Filters[index]))
		response.Results = append(response.Results, kmsg.DeleteACLsResponseResult{ErrorCode: refused.code, ErrorMessage: refused.message})
	}
	if requestRefusal.code != 0 {
		return response
	}
	var rules []acl.Rule
	var results []*kmsg.DeleteACLsResponseResult // parallel to rules
	for _, rule := range view.GetACLs().ListRules() {
		for index := range request.Filters {
			if response.Results[index].ErrorCode == 0 && matchesFilter(&request.Filters[index], rule) {
				rules, results = append(rules, rule), append(results, &response.Results[index])
				break
			}
		}
	}
	outcomes := a.submitACLChanges(rules, true)
	if !a.reserveElements(len(rules)) {
		return nil
	}
	for index, outcome := range outcomes {
		described := describeRule(rules[index])
		described.ErrorCode, described.ErrorMessage = outcome.code, outcome.message
		results[index].MatchingACLs = append(results[index].MatchingACLs, described)
	}
	return response
}

package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/quota"
	"github.com/churnlog/churnlog/internal/base/version"
	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const quotasPath = "/v1/quotas"

// ErrQuotaNotFound marks a deletion of a quota that does not exist. Only a Client returns it.
var ErrQuotaNotFound = errors.New("quota not found")

// QuotaEntity is a quota.Entity. Each of its two parts has a name, is the default, or is omitted.
type QuotaEntity struct {
	User              string `json:"user,omitempty"`
	IsDefaultUser     bool   `json:"is_default_user,omitempty"`
	ClientID          string `json:"client_id,omitempty"`
	IsDefaultClientID bool   `json:"is_default_client_id,omitempty"`
}

// Quota has the bytes per second that an entity may append and read on each node. In a change, nil keeps a rate and 0 deletes it.
type Quota struct {
	QuotaEntity
	ProducerByteRate *int64 `json:"producer_byte_rate,omitempty"`
	ConsumerByteRate *int64 `json:"consumer_byte_rate,omitempty"`
}

// QuotaList is the result of GET /v1/quotas, and the body of PATCH /v1/quotas, which takes effect as a whole.
type QuotaList struct {
	Quotas []Quota `json:"quotas"`
}

func (q *Quota) listRates() [quota.DirectionCount]**int64 {
	return [...]**int64{quota.Produce: &q.ProducerByteRate, quota.Fetch: &q.ConsumerByteRate}
}

// Parse returns an error that wraps quota.ErrInvalidRule unless e is valid.
func (e QuotaEntity) Parse() (quota.Entity, error) {
	parseSelector := func(name string, isDefault bool) quota.Selector {
		switch {
		case isDefault:
			return quota.Selector{Match: quota.MatchDefault}
		case name == "":
			return quota.Selector{}
		default:
			return quota.SelectName(name)
		}
	}
	if e.IsDefaultUser && e.User != "" || e.IsDefaultClientID && e.ClientID != "" {
		return quota.Entity{}, fmt.Errorf("%w: expected a name or the default, not both", quota.ErrInvalidRule)
	}
	entity := quota.Entity{User: parseSelector(e.User, e.IsDefaultUser), ClientID: parseSelector(e.ClientID, e.IsDefaultClientID)}
	return entity, entity.Validate()
}

func (s *accessService) listQuotas(request *http.Request) (QuotaList, error) {
	view, err := s.syncView(request.Context())
	if err != nil {
		return QuotaList{}, err
	}
	list, rules := QuotaList{Quotas: []Quota{}}, view.GetQuotas().ListRules()
	for index, rule := range rules {
		if user, client := rule.Entity.User, rule.Entity.ClientID; index == 0 || rule.Entity != rules[index-1].Entity {
			entity := QuotaEntity{user.Name, user.Match == quota.MatchDefault, client.Name, client.Match == quota.MatchDefault}
			list.Quotas = append(list.Quotas, Quota{QuotaEntity: entity})
		}
		*list.Quotas[len(list.Quotas)-1].listRates()[rule.Direction] = new(rule.BytesPerSecond)
	}
	return list, nil
}

func (s *accessService) changeQuotas(request *http.Request) (struct{}, error) {
	body, err := decodeBody[QuotaList](request)
	if err != nil {
		return struct{}{}, err
	}
	change := &metadata.ChangeQuotas{}
	for _, document := range body.Quotas {
		entity, err := document.Parse()
		if err != nil {
			return struct{}{}, err
		}
		if document.ProducerByteRate == nil && document.ConsumerByteRate == nil {
			return struct{}{}, fmt.Errorf("%w: %v has neither %v nor %v", quota.ErrInvalidRule, entity, quota.Produce, quota.Fetch)
		}
		for direction, rate := range document.listRates() {
			if *rate != nil {
				change.Changes = append(change.Changes, quota.Rule{Entity: entity, Direction: quota.Direction(direction), BytesPerSecond: **rate})
			}
		}
	}
	view, err := s.syncView(request.Context())
	if err != nil {
		return struct{}{}, err
	}
	if err := view.ClusterVersion.CheckSupport(version.Quotas); err != nil { // the controller may run an earlier release
		return struct{}{}, fmt.Errorf("%w: %w", errcode.ErrInvalidArgument, err)
	}
	_, err = s.submitChange(request, controller.Request{ChangeQuotas: change}, "changes", fmt.Sprint(change.Changes))
	return struct{}{}, err
}

// ListQuotas returns the quotas by user and client ID.
func (c *Client) ListQuotas(ctx context.Context) (list QuotaList, err error) {
	err = c.Call(ctx, Request{Method: http.MethodGet, Path: quotasPath}, &list)
	return list, err
}

// ChangeQuotas applies all of changes or none.
func (c *Client) ChangeQuotas(ctx context.Context, changes ...Quota) error {
	return c.Call(ctx, newReversibleRequest(http.MethodPatch, quotasPath, QuotaList{Quotas: changes}), &struct{}{})
}

// DeleteQuota deletes both rates of entity, and fails if it has none.
func (c *Client) DeleteQuota(ctx context.Context, entity QuotaEntity) error {
	if err := c.ChangeQuotas(ctx); err != nil { // unlike a lookup, a change revokes an abandoned one
		return err
	}
	existing, err := c.ListQuotas(ctx)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(existing.Quotas, func(other Quota) bool { return other.QuotaEntity == entity }) {
		return ErrQuotaNotFound
	}
	return c.ChangeQuotas(ctx, Quota{entity, new(int64), new(int64)})
}

package simulation

import (
	"slices"
	"time"

	"github.com/churnlog/churnlog/internal/core/control/controller"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
)

const abandonProbability = 0.3

var (
	countAbandonedRequest = newCounter("fault.topic_request_abandoned")
	countSettingsChange   = newCounter("checked.topic_settings_change")
)

// abandonment is shared by all attempts of a request, because the timer of one may fire during a later one.
type abandonment struct {
	request    *controller.Request
	hasGivenUp bool
}

// scheduleAbandonment may give up on the current request during an attempt, after which the
// operator makes further ones. It spares requests that create groups, which injectCopy must know of.
func (o *operator) scheduleAbandonment() (isAbandoned func() bool) {
	if o.abandonment == nil || o.abandonment.request != o.request {
		o.abandonment = &abandonment{request: o.request}
	}
	request, state := o.request, o.abandonment
	changesTopic := request.AlterTopic != nil || request.DeleteTopic != nil
	if o.isInjectingFaults && changesTopic && !createsGroups(*request) && drawBool(o.random, abandonProbability) {
		o.simulator.Schedule(drawDuration(o.random, chooseOne(o.random, 5*time.Millisecond, 200*time.Millisecond)), func() {
			if o.request == request {
				o.addCount(countAbandonedRequest)
				state.hasGivenUp, o.request, o.server, o.attemptCount = true, nil, nil, 0
			}
		})
	}
	return func() bool { return state.hasGivenUp }
}

func changesTopicSettings(request *controller.Request) bool {
	return request.AlterTopic != nil && request.AlterTopic.RetentionTime != nil
}

// checkSettingsChanges requires that no alteration takes effect after it, or a later one, was acknowledged.
func (s *simulation) checkSettingsChanges(previous *metadata.View) {
	for topic := range s.view.Topics() {
		earlier, _ := previous.GetTopic(topic.Name)
		changesRemote := earlier.Settings.Remote != topic.Settings.Remote
		earlier.Settings.Remote = topic.Settings.Remote // remoteWorkload changes these, and no others
		if topic.IsInternal() || earlier.ID != topic.ID || earlier.Settings == topic.Settings {
			continue
		}
		s.addCount(countSettingsChange)
		actual := topic.Settings
		if changesRemote || !slices.ContainsFunc(s.operator.openAlterations[topic.ID], func(a *controller.AlterTopic) bool {
			hasReplicaCount := a.ReplicaCount == nil || *a.ReplicaCount == actual.ReplicaCount
			return hasReplicaCount && *a.RetentionTime == actual.RetentionTime && *a.RetentionBytes == actual.RetentionBytes
		}) {
			reportViolation(checkOrder, "topic %q changed to %+v, which no request since the last acknowledged one asked for", topic.Name, actual)
		}
	}
}

package consumergroup

import (
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/churnlog/churnlog/internal/base/errcode"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/control/metadata"
	"github.com/churnlog/churnlog/internal/core/service/access"
)

var errObsoleteTarget = fmt.Errorf("the target was planned from another: %w", errcode.ErrUnavailable)

// Target replaces the targets that it lists. It also applies after later joins, or those could postpone it forever.
type Target struct {
	// Epoch is the Group.Epoch from which it was planned.
	Epoch   int32          `cbor:"1,keyasint"`
	Plan    Plan           `cbor:"2,keyasint"`
	Members []MemberTarget `cbor:"3,keyasint,omitempty"`
}

// MemberTarget belongs to the member with InstanceID, or if that is empty with MemberID.
type MemberTarget struct {
	_                    struct{} `cbor:",toarray"`
	MemberID, InstanceID string
	Partitions           []Partition
}

// ApplyTarget lets g grow by freeBytes.
func (g *Group) ApplyTarget(t *Target, freeBytes int) error {
	if t.Plan.Number != g.Plan.Number+1 || t.Epoch > g.Epoch || len(g.Members) == 0 {
		return errObsoleteTarget
	}
	addedBytes := t.Plan.getSizeBytes() - g.Plan.getSizeBytes()
	var changed []Member
	for _, target := range t.Members {
		m := g.FindMember(target.MemberID)
		if m == nil {
			m = g.findInstance(target.InstanceID)
		}
		if m != nil {
			next := *m
			if next.Target = SortPartitions(target.Partitions); next.HasLeft {
				next.releaseUntargeted()
			}
			changed, addedBytes = append(changed, next), addedBytes+next.getSizeBytes()-m.getSizeBytes()
		}
	}
	if err := checkGrowth("assignment", addedBytes, freeBytes); err != nil {
		return err
	}
	for _, m := range changed {
		g.putMember(m)
	}
	if g.Epoch == g.TargetEpoch && len(changed) > 0 { // only the topics have changed
		g.Epoch++
		g.TargetEpoch++
	}
	g.TargetEpoch, g.Plan = max(g.TargetEpoch, t.Epoch), t.Plan
	return nil
}

// ViewFingerprint is equal for two views from which PlanTarget computes the same result.
type ViewFingerprint struct {
	lastGroupID                                          identity.GroupID
	topicDeletionVersion, accessVersion, creationVersion uint64
	userCount                                            int
}

// GetFingerprint takes constant time.
func GetFingerprint(view *metadata.View) ViewFingerprint {
	fingerprint := ViewFingerprint{
		lastGroupID: view.LastGroupID, topicDeletionVersion: view.TopicDeletionVersion, accessVersion: view.GetAccessVersion(), userCount: view.CountUsers(),
	}
	if view.HasCreatingGroups() {
		fingerprint.creationVersion = view.Version
	}
	return fingerprint
}

// PlanTarget returns nil if the targets of g were planned from the same members and partitions, so that a new leader
// moves none. It refuses targets that would exceed maxBytes. It may take long, and runs off the loop on a Clone.
func PlanTarget(g *Group, view *metadata.View, maxBytes int) (*Target, error) {
	input := resolveSubscriptions(g.Members, view)
	plan := Plan{Number: g.Plan.Number + 1, ViewVersion: view.Version, Assignor: selectAssignor(g.Members)}
	if plan.InputHash = input.computeHash(); g.Epoch == g.TargetEpoch && plan.InputHash == g.Plan.InputHash {
		return nil, nil
	}
	partitionCount := 0
	for _, topic := range input.topics {
		plan.Topics, partitionCount = append(plan.Topics, topic.Topic), partitionCount+len(topic.partitions)
	}
	if err := checkGrowth("assignment", plan.getSizeBytes()+2*partitionBytes*partitionCount, maxBytes); err != nil {
		return nil, err
	}
	target := &Target{Epoch: g.Epoch, Plan: plan}
	for index, partitions := range assignors[plan.Assignor](input) {
		if m := &g.Members[index]; !slices.Equal(SortPartitions(partitions), m.Target) {
			target.Members = append(target.Members, MemberTarget{MemberID: m.ID, InstanceID: m.InstanceID, Partitions: partitions})
		}
	}
	return target, nil
}

// selectAssignor returns the one that most members prefer.
func selectAssignor(members []Member) string {
	voteCounts := map[string]int{}
	for index := range members {
		voteCounts[members[index].Subscription.Assignor]++
	}
	if voteCounts[AssignorRange] > voteCounts[AssignorUniform] {
		return AssignorRange
	}
	return AssignorUniform
}

// assignorInput names members by their indexes. A cohort is the members with one subscription.
type assignorInput struct {
	members []Member
	cohorts [][]int
	topics  []subscribedTopic // sorted by ID
}

type subscribedTopic struct {
	Topic
	partitions    []Partition // sorted
	cohortIndexes []int
}

func resolveSubscriptions(members []Member, view *metadata.View) *assignorInput {
	input := &assignorInput{members: members}
	cohortIndexes, topicIndexes, matches := map[string]int{}, map[string]int{}, map[string][]string{}
	for memberIndex := range members {
		subscription := &members[memberIndex].Subscription
		key := fmt.Sprintf("%q%q%q", subscription.UserName, subscription.Pattern, subscription.Topics)
		if cohortIndex, exists := cohortIndexes[key]; exists {
			input.cohorts[cohortIndex] = append(input.cohorts[cohortIndex], memberIndex)
			continue
		}
		cohortIndexes[key], input.cohorts = len(input.cohorts), append(input.cohorts, []int{memberIndex})
		if _, isMatched := matches[subscription.Pattern]; !isMatched {
			matches[subscription.Pattern] = matchTopics(view, subscription.Pattern)
		}
		names := slices.Concat(subscription.Topics, matches[subscription.Pattern])
		slices.Sort(names)
		for _, name := range slices.Compact(names) {
			topic, exists := view.GetTopic(name)
			if !exists || topic.IsInternal() || topic.IsDeleting || !mayDescribe(view, subscription.UserName, name) {
				continue
			}
			if _, isListed := topicIndexes[name]; !isListed {
				topicIndexes[name], input.topics = len(input.topics), append(input.topics, newSubscribedTopic(view, topic))
			}
			listed := &input.topics[topicIndexes[name]]
			listed.cohortIndexes = append(listed.cohortIndexes, cohortIndexes[key])
		}
	}
	slices.SortFunc(input.topics, func(a, b subscribedTopic) int { return compareTopics(a.Topic, b.Topic) })
	return input
}

// newSubscribedTopic omits the partitions whose ID may still change.
func newSubscribedTopic(view *metadata.View, topic metadata.Topic) subscribedTopic {
	subscribed := subscribedTopic{Topic: Topic{ID: topic.ID, Name: topic.Name}}
	for index, partitionID := range topic.Groups {
		if group, exists := view.GetGroup(partitionID); exists && !group.IsCreating {
			subscribed.partitions = append(subscribed.partitions, Partition{TopicID: topic.ID, Index: int32(index), ID: partitionID})
		}
	}
	return subscribed
}

func matchTopics(view *metadata.View, pattern string) (names []string) {
	var compiled *regexp.Regexp
	if pattern != "" {
		compiled, _ = CompilePattern(pattern) // the node with the client has refused an invalid one
	}
	if compiled == nil {
		return nil
	}
	for topic := range view.Topics() {
		if compiled.MatchString(topic.Name) {
			names = append(names, topic.Name)
		}
	}
	return names
}

func mayDescribe(view *metadata.View, userName, topicName string) bool {
	user, exists := view.GetUser(userName)
	return userName == "" || exists && access.CheckPermission(access.Subject{Name: user.Name, Role: user.Role, Rules: view.GetACLs()}, access.DescribeTopic, topicName) == nil
}

// computeHash identifies a static member by its instance ID. Every other change of the members increments Group.Epoch, so
// the hash needs no more of them than their cohorts.
func (in *assignorInput) computeHash() uint64 {
	cohortHashes := make([]uint64, len(in.cohorts))
	for cohortIndex, memberIndexes := range in.cohorts {
		for _, memberIndex := range memberIndexes {
			cohortHashes[cohortIndex] += xxhash.Sum64String(in.members[memberIndex].getStableName())
		}
	}
	digest := xxhash.New()
	var buffer []byte
	for _, topic := range in.topics {
		var subscriberHash uint64
		for _, cohortIndex := range topic.cohortIndexes {
			subscriberHash += cohortHashes[cohortIndex]
		}
		buffer = binary.BigEndian.AppendUint64(append(buffer[:0], topic.ID[:]...), subscriberHash)
		for _, p := range topic.partitions {
			buffer = binary.AppendUvarint(buffer, uint64(p.ID))
		}
		_, _ = digest.Write(buffer) // never fails
	}
	return digest.Sum64()
}

// getStableName does not change when a static member restarts. Static members sort first.
func (m *Member) getStableName() string {
	if m.InstanceID != "" {
		return "i" + m.InstanceID
	}
	return "m" + m.ID
}

// topicClass is the topics that have the same subscribers.
type topicClass struct {
	// memberIndexes is sorted by getStableName.
	memberIndexes []int
	topics        []*subscribedTopic
}

func (in *assignorInput) listClasses() (classes []topicClass) {
	names := make([]string, len(in.members))
	for index := range names {
		names[index] = in.members[index].getStableName()
	}
	classIndexes := map[string]int{}
	for index := range in.topics {
		topic := &in.topics[index]
		var key []byte
		for _, cohortIndex := range topic.cohortIndexes {
			key = binary.AppendUvarint(key, uint64(cohortIndex))
		}
		classIndex, exists := classIndexes[string(key)]
		if !exists {
			var class topicClass
			for _, cohortIndex := range topic.cohortIndexes {
				class.memberIndexes = append(class.memberIndexes, in.cohorts[cohortIndex]...)
			}
			slices.SortFunc(class.memberIndexes, func(a, b int) int { return strings.Compare(names[a], names[b]) })
			classIndex, classes = len(classes), append(classes, class)
			classIndexes[string(key)] = classIndex
		}
		classes[classIndex].topics = append(classes[classIndex].topics, topic)
	}
	return classes
}

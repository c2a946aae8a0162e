package metadata

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/churnlog/churnlog/internal/base/identity"
)

// topicTable is the part of a View that has the topics.
type topicTable struct {
	topics       table[identity.Token, *Topic]
	topicsByName table[string, *Topic]
	topicIndex   *topicIndex
}

func compareTokens(a, b identity.Token) int { return bytes.Compare(a[:], b[:]) }

func isTokenLess(a, b identity.Token) bool { return compareTokens(a, b) < 0 }

func newTopicTable() topicTable {
	return topicTable{topics: newTable[identity.Token, *Topic](isTokenLess), topicsByName: newTable[string, *Topic](cmp.Less), topicIndex: new(topicIndex)}
}

func (t *topicTable) cloneTopics() topicTable {
	next := *t
	next.topics, next.topicsByName = t.topics.clone(), t.topicsByName.clone()
	return next
}

// GetTopic returns the topic with the given name, which may be internal or deleting.
func (t *topicTable) GetTopic(name string) (Topic, bool) {
	return copyTopic(t.topicIndex.byName.findRow(t.topicsByName, name, func(row *Topic) bool { return row.Name == name }))
}

// GetTopicByID returns the topic with the given ID.
func (t *topicTable) GetTopicByID(id identity.Token) (Topic, bool) {
	return copyTopic(t.topicIndex.byID.findRow(t.topics, id, func(row *Topic) bool { return row.ID == id }))
}

// Topics yields all topics by ascending name, internal and deleting ones included.
func (t *topicTable) Topics() iter.Seq[Topic] { return iterateRows(t.topicsByName) }

// putTopic relies on a topic's name being immutable.
func (t *topicTable) putTopic(topic Topic) {
	t.topics.put(topic.ID, &topic)
	t.topicsByName.put(topic.Name, &topic)
	t.topicIndex = new(topicIndex)
}

func (t *topicTable) dropTopic(id identity.Token) {
	if topic, exists := t.topics.get(id); exists {
		t.topics.delete(id)
		t.topicsByName.delete(topic.Name)
		t.topicIndex = new(topicIndex)
	}
}

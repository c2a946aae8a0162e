package replica

import (
	"iter"

	"github.com/churnlog/churnlog/internal/base/codec"
	"github.com/churnlog/churnlog/internal/base/identity"
	"github.com/churnlog/churnlog/internal/core/raft"
)

// inbox decodes several messages ahead, so that the cache misses of their replicas overlap.
type inbox struct {
	messages [maxPrefetchedReplicaCount]raft.Message
}

// readMessages yields each message before the first malformed one, with its replica or nil. The message is valid
// until the next. replicas must not change meanwhile.
func (i *inbox) readMessages(reader *codec.Reader, replicas map[identity.GroupID]*replica) iter.Seq2[*raft.Message, *replica] {
	return func(yield func(*raft.Message, *replica) bool) {
		for reader.Len() > 0 && reader.Err() == nil {
			var receivers [len(i.messages)]*replica
			messages := i.decodeWindow(reader)
			for index := range messages {
				receivers[index] = replicas[messages[index].GroupID]
			}
			prefetchGroups(receivers[:len(messages)])
			for index := range messages {
				continues := yield(&messages[index], receivers[index])
				if clear(messages[index].Entries); !continues { // they reference the input
					return
				}
			}
		}
	}
}

func (i *inbox) decodeWindow(reader *codec.Reader) []raft.Message {
	count := 0
	for ; count < len(i.messages) && reader.Len() > 0; count++ {
		if raft.ReadMessage(reader, &i.messages[count]); reader.Err() != nil {
			break
		}
	}
	return i.messages[:count]
}

package handover

import (
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// formerBrokerRetention exceeds the 5 minutes after which librdkafka refreshes its metadata.
const formerBrokerRetention = 6 * time.Minute

// Broker is the endpoint of a node.
type Broker = kmsg.MetadataResponseBroker

// FormerBrokers remembers the brokers that a node has recently stopped advertising. It is safe for concurrent use.
type FormerBrokers struct {
	mutex      sync.Mutex
	advertised []Broker
	former     []formerBroker
}

type formerBroker struct {
	Broker
	omissionTime time.Time
}

// RecordAdvertised takes the brokers of a Metadata response after each change of the cluster.
func (f *FormerBrokers) RecordAdvertised(advertised []Broker, now time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, broker := range f.advertised {
		f.former = append(f.former, formerBroker{broker, now})
	}
	isTaken := collectIdentities(advertised)
	f.former = slices.DeleteFunc(f.former, func(b formerBroker) bool { return b.hasExpired(now) || isTaken.contains(b.Broker) })
	f.advertised = advertised
}

// AppendFormer adds the former brokers whose ID and address advertised lacks.
func (f *FormerBrokers) AppendFormer(advertised []Broker, now time.Time) []Broker {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isTaken := collectIdentities(advertised)
	for _, broker := range f.advertised { // the caller may have seen a change that RecordAdvertised has not
		if !isTaken.contains(broker) {
			advertised = append(advertised, broker)
		}
	}
	for _, b := range f.former {
		if !b.hasExpired(now) && !isTaken.contains(b.Broker) {
			advertised = append(advertised, b.Broker)
		}
	}
	return advertised
}

func (b formerBroker) hasExpired(now time.Time) bool {
	return now.Sub(b.omissionTime) > formerBrokerRetention
}

// Listing remembers the brokers that the last Metadata response of one connection has advertised.
type Listing struct{ advertised []Broker }

// ListOmitted returns those whose ID and address advertised lacks.
func (l *Listing) ListOmitted(advertised []Broker) (omitted []Broker) {
	if len(l.advertised) == 0 {
		return nil
	}
	isTaken := collectIdentities(advertised)
	for _, broker := range l.advertised {
		if !isTaken.contains(broker) {
			omitted = append(omitted, broker)
		}
	}
	return omitted
}

// RecordAdvertised retains advertised, which must not change.
func (l *Listing) RecordAdvertised(advertised []Broker) { l.advertised = advertised }

// identitySet has the IDs and the addresses of brokers, each with the other fields zero.
type identitySet map[brokerIdentity]bool

type brokerIdentity struct {
	id, port int32
	host     string
}

func collectIdentities(brokers []Broker) identitySet {
	set := make(identitySet, 2*len(brokers))
	for _, broker := range brokers {
		set[brokerIdentity{id: broker.NodeID}], set[brokerIdentity{host: broker.Host, port: broker.Port}] = true, true
	}
	return set
}

func (s identitySet) contains(broker Broker) bool {
	return s[brokerIdentity{id: broker.NodeID}] || s[brokerIdentity{host: broker.Host, port: broker.Port}]
}

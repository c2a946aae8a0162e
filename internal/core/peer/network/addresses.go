package network

// Addresses are the HOST:PORT pairs at which others reach a node. They may change
// at any restart, so nothing is identified by them.
type Addresses struct {
	Kafka string `cbor:"1,keyasint"`
	Peer  string `cbor:"2,keyasint"`
	Admin string `cbor:"3,keyasint"`
}

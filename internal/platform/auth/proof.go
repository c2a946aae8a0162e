package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"slices"
	"strconv"
)

// proofProtocol is the ALPN name with which both ends of a peer connection offer to read proofs.
const proofProtocol = "churnlog-proofs"

// UncheckedFramesProtocol is proofProtocol without the checksums of payloads, which TLS makes redundant.
const UncheckedFramesProtocol = "churnlog-unchecked-frames"

// ProveSecrets implements network.Security. The proof has one MAC per accepted secret.
func (k *Keyring) ProveSecrets(state tls.ConnectionState, isDialer bool) (proof []byte) {
	if state.NegotiatedProtocol == proofProtocol || state.NegotiatedProtocol == UncheckedFramesProtocol {
		for _, a := range k.keys.current.Load().authorities {
			proof = append(proof, a.computeSessionMAC(state, isDialer)...)
		}
	}
	return proof
}

// IsPeerTrusted implements network.Security.
func (k *Keyring) IsPeerTrusted(state tls.ConnectionState, isPeerDialer bool, proof []byte) bool {
	chain, accepted := state.VerifiedChains[0], k.keys.current.Load().authorities
	if slices.ContainsFunc(accepted, func(a *authority) bool { return a.certificate.Equal(chain[len(chain)-1]) }) {
		return true
	}
	for _, a := range accepted {
		expected := a.computeSessionMAC(state, isPeerDialer)
		for actual := range slices.Chunk(proof, sha256.Size) {
			if hmac.Equal(expected, actual) {
				return true
			}
		}
	}
	return false
}

// computeSessionMAC binds the secret to one end of one TLS session, so a peer can neither relay
// nor reflect the result. It returns nil if the session exports no key.
func (a *authority) computeSessionMAC(state tls.ConnectionState, isDialer bool) []byte {
	sessionKey, err := state.ExportKeyingMaterial("EXPORTER-churnlog-proof", strconv.AppendBool(nil, isDialer), sha256.Size)
	if err != nil {
		return nil
	}
	mac := hmac.New(sha256.New, a.proofKey)
	mac.Write(sessionKey)
	return mac.Sum(nil)
}

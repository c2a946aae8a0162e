package auth

import (
	"bytes"
	"crypto/rand"
	"encoding/pem"
	"errors"
	"fmt"
	"unicode/utf8"
)

// minSecretBytes is the shortest secret, and the length of a generated one.
const minSecretBytes = 32

// The types of the PEM blocks of a secret file.
const (
	blockTypePrefix   = "CHURNLOG "
	currentBlockType  = blockTypePrefix + "SECRET"
	nextBlockType     = blockTypePrefix + "NEXT SECRET"
	previousBlockType = blockTypePrefix + "PREVIOUS SECRET"
)

// Secrets is the content of a secret file. Its holder identifies itself with the current
// secret. During a rotation it also accepts the next or the previous one.
type Secrets struct {
	// At most one of next and previous is set.
	current, next, previous []byte
}

type secretBlock struct {
	blockType string
	secret    *[]byte
}

func (s *Secrets) listBlocks() []secretBlock {
	return []secretBlock{{currentBlockType, &s.current}, {nextBlockType, &s.next}, {previousBlockType, &s.previous}}
}

// GenerateSecrets returns one random secret.
func GenerateSecrets() *Secrets { return &Secrets{current: generateKey()} }

func generateKey() []byte {
	key := make([]byte, minSecretBytes)
	rand.Read(key)
	return key
}

// ReadSecrets reads a file that holds the result of Secrets.Encode. A file with any
// other content of at least 32 bytes is one secret. White space in text is ignored.
func ReadSecrets(path string) (*Secrets, error) {
	content, err := readFile(path)
	if err != nil {
		return nil, err
	}
	secrets, err := parseSecrets(content)
	if err != nil {
		return nil, fmt.Errorf("secret file %q: %w", path, err)
	}
	return secrets, nil
}

func parseSecrets(content []byte) (*Secrets, error) {
	if markerCount := bytes.Count(content, []byte(" "+blockTypePrefix)); markerCount > 0 {
		return parseSecretBlocks(content, (markerCount+1)/2)
	}
	if bytes.Contains(content, []byte("-----BEGIN CERTIFICATE-----")) {
		return nil, errors.New("the file holds a certificate, which is public, and not a secret")
	}
	if utf8.Valid(content) {
		content = bytes.Join(bytes.Fields(content), nil)
	}
	return &Secrets{current: content}, checkSecretLength(content)
}

// parseSecretBlocks needs blockCount because pem.Decode skips a damaged block.
func parseSecretBlocks(content []byte, blockCount int) (*Secrets, error) {
	var trimmed []byte
	for line := range bytes.Lines(content) {
		trimmed = append(append(trimmed, bytes.TrimSpace(line)...), '\n')
	}
	secrets := &Secrets{}
	for decoded, rest := pem.Decode(trimmed); decoded != nil; decoded, rest = pem.Decode(rest) {
		if err := checkSecretLength(decoded.Bytes); err != nil {
			return nil, err
		}
		for _, block := range secrets.listBlocks() {
			if block.blockType == decoded.Type && *block.secret == nil {
				*block.secret = decoded.Bytes
				blockCount--
			}
		}
	}
	if blockCount != 0 || secrets.current == nil || (secrets.next != nil && secrets.previous != nil) {
		return nil, fmt.Errorf("expected one intact PEM block %q, and at most one %q or %q", currentBlockType, nextBlockType, previousBlockType)
	}
	return secrets, nil
}

func checkSecretLength(secret []byte) error {
	if len(secret) < minSecretBytes {
		return fmt.Errorf("the secret has %d bytes and needs at least %d; `churnlog secret generate` creates one", len(secret), minSecretBytes)
	}
	return nil
}

// Encode returns the content of a secret file.
func (s *Secrets) Encode() []byte {
	var content []byte
	for _, block := range s.listBlocks() {
		if *block.secret != nil {
			content = append(content, pem.EncodeToMemory(&pem.Block{Type: block.blockType, Bytes: *block.secret})...)
		}
	}
	return content
}

// PrepareRotation adds a random next secret, unless there is one. Like the two later
// steps, it changes so little that holders of the old and the new file accept each other.
func (s *Secrets) PrepareRotation() error {
	if s.previous != nil {
		return errors.New("the last rotation is activated but not finished")
	}
	if s.next == nil {
		s.next = generateKey()
	}
	return nil
}

// ActivateRotation makes the next secret the current one, unless that has happened.
func (s *Secrets) ActivateRotation() error {
	if s.next != nil {
		*s = Secrets{current: s.next, previous: s.current}
	}
	if s.previous == nil {
		return errors.New("no rotation is prepared")
	}
	return nil
}

// FinishRotation removes the previous secret, if there is one.
func (s *Secrets) FinishRotation() error {
	if s.next != nil {
		return errors.New("the rotation is prepared but not activated")
	}
	s.previous = nil
	return nil
}

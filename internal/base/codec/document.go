// Package codec holds the two encodings of files and peer messages.
//
// Control messages and metadata are documents: deterministic CBOR of structs
// whose fields carry `cbor:"N,keyasint"` tags. A decoder ignores field numbers
// that it does not know, so a format can gain fields. Formats on the append path
// are sequences of varints and byte strings, which Reader decodes without copying.
package codec

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"
)

// ErrMalformed marks input that does not follow its format.
var ErrMalformed = errors.New("malformed encoding")

// maxDocumentElements bounds the length of an array or map in a document.
const maxDocumentElements = 1 << 22

var (
	documentEncoder = mustSucceed(cbor.CoreDetEncOptions().EncMode())
	documentDecoder = mustSucceed(cbor.DecOptions{
		MaxArrayElements: maxDocumentElements,
		MaxMapPairs:      maxDocumentElements,
		// Marshal accepts any Go string, so Unmarshal must too.
		UTF8: cbor.UTF8DecodeInvalid,
	}.DecMode())
)

// Marshal encodes document. Equal documents have equal encodings. It panics if
// the type of document has no encoding, which no input can cause.
func Marshal(document any) []byte {
	return mustSucceed(documentEncoder.Marshal(document))
}

// Unmarshal decodes a document of type T. The result does not alias encoded.
func Unmarshal[T any](encoded []byte) (T, error) {
	var document T
	if err := documentDecoder.Unmarshal(encoded, &document); err != nil {
		return document, fmt.Errorf("decode %T from %d bytes: %w: %w", document, len(encoded), ErrMalformed, err)
	}
	return document, nil
}

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Document is a value that is already encoded. Marshal and Unmarshal copy it, so that another goroutine can do their work.
type Document = cbor.RawMessage

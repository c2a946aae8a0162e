package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	minTimestampMillis = -1                                      // Kafka's absent timestamp
	maxTimestampMillis = math.MaxInt64 / int64(time.Millisecond) // franz-go computes in nanoseconds
)

// jsonEscapePattern matches a surrogate pair, an unpaired surrogate (group 1), or the start of any other escape.
var jsonEscapePattern = regexp.MustCompile(`\\(?:u(?i:d[89ab][0-9a-f]{2})\\u(?i:d[c-f][0-9a-f]{2})|(u(?i:d[89a-f][0-9a-f]{2}))|.)`)

// recordDocument is a line of `read --json` and `append --json`.
type recordDocument struct {
	Partition *int32 `json:"partition"`
	// Offset has no effect on append.
	Offset          int64  `json:"offset"`
	TimestampMillis *int64 `json:"timestamp_ms"`
	pairDocument
	// Headers is a list, because their order matters and their keys may repeat.
	Headers []pairDocument `json:"headers,omitempty"`
}

// pairDocument is the key and value of a record or header. Bytes that are not UTF-8
// appear in the base64 field, and null in neither field.
type pairDocument struct {
	Key         *string `json:"key,omitempty"`
	KeyBase64   []byte  `json:"key_base64,omitempty"`
	Value       *string `json:"value,omitempty"`
	ValueBase64 []byte  `json:"value_base64,omitempty"`
}

func newRecordDocument(record *kgo.Record) *recordDocument {
	document := &recordDocument{
		Partition: &record.Partition, Offset: record.Offset, TimestampMillis: new(record.Timestamp.UnixMilli()),
		pairDocument: newPairDocument(record.Key, record.Value),
	}
	for _, header := range record.Headers {
		document.Headers = append(document.Headers, newPairDocument([]byte(header.Key), header.Value))
	}
	return document
}

func newPairDocument(key, value []byte) (pair pairDocument) {
	pair.Key, pair.KeyBase64 = classifyBytes(key)
	pair.Value, pair.ValueBase64 = classifyBytes(value)
	return pair
}

func classifyBytes(data []byte) (text *string, binary []byte) {
	if data == nil || !utf8.Valid(data) {
		return nil, data
	}
	return new(string(data)), nil
}

// parseRecordDocument returns the record that line describes. Its partition may be noPartition.
func parseRecordDocument(line []byte) (*kgo.Record, error) {
	if !utf8.Valid(line) { // the decoder would replace the invalid bytes
		return nil, errors.New("the text is not UTF-8; binary data belongs in key_base64 or value_base64")
	}
	if !bytes.HasPrefix(line, []byte("{")) || !bytes.HasSuffix(line, []byte("}")) {
		return nil, errors.New(`expected one whole JSON object per line, as "jq -c" writes`)
	}
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	var document recordDocument
	err := decoder.Decode(&document)
	if mismatch, isMismatch := errors.AsType[*json.UnmarshalTypeError](err); isMismatch {
		return nil, fmt.Errorf("field %q cannot be a JSON %s", strings.ReplaceAll(mismatch.Field, "pairDocument.", ""), mismatch.Value)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("not a record as \"read --json\" prints it: %w", err)
	case decoder.InputOffset() < int64(len(line)):
		return nil, fmt.Errorf("unexpected text after the JSON object, at byte offset %d", decoder.InputOffset())
	}
	if escape := findUnpairedSurrogate(line); escape != nil { // the decoder has replaced it with U+FFFD
		return nil, fmt.Errorf("%s is an unpaired surrogate; binary data belongs in key_base64 or value_base64", escape)
	}
	return document.buildRecord()
}

// findUnpairedSurrogate returns the first escape in the valid JSON text that has no UTF-8 encoding, or nil.
func findUnpairedSurrogate(text []byte) []byte {
	if !bytes.Contains(text, []byte(`\ud`)) && !bytes.Contains(text, []byte(`\uD`)) {
		return nil
	}
	for _, match := range jsonEscapePattern.FindAllSubmatch(text, -1) {
		if match[1] != nil {
			return match[0]
		}
	}
	return nil
}

func (d *recordDocument) buildRecord() (*kgo.Record, error) {
	record := &kgo.Record{Partition: noPartition}
	if d.Partition != nil {
		if record.Partition = *d.Partition; record.Partition < 0 {
			return nil, fmt.Errorf("partition is %d and must not be negative", record.Partition)
		}
	}
	if millis := d.TimestampMillis; millis != nil {
		if *millis < minTimestampMillis || *millis > maxTimestampMillis {
			return nil, fmt.Errorf("timestamp_ms is %d, expected Unix milliseconds from %d to %d", *millis, minTimestampMillis, maxTimestampMillis)
		}
		record.Timestamp = time.UnixMilli(*millis)
	}
	for index, header := range d.Headers {
		key, value, err := header.getBytes()
		if err != nil || key == nil {
			return nil, fmt.Errorf("headers[%d]: %w", index, cmp.Or(err, errors.New("key is missing")))
		}
		record.Headers = append(record.Headers, kgo.RecordHeader{Key: string(key), Value: value})
	}
	var err error
	record.Key, record.Value, err = d.getBytes()
	return record, err
}

func (p *pairDocument) getBytes() (key, value []byte, err error) {
	key, keyErr := selectBytes("key", p.Key, p.KeyBase64)
	value, valueErr := selectBytes("value", p.Value, p.ValueBase64)
	return key, value, cmp.Or(keyErr, valueErr)
}

// selectBytes is the inverse of classifyBytes.
func selectBytes(fieldName string, text *string, binary []byte) ([]byte, error) {
	switch {
	case text == nil:
		return binary, nil
	case binary == nil:
		return []byte(*text), nil
	default:
		return nil, fmt.Errorf("%[1]s and %[1]s_base64 are both set", fieldName)
	}
}

package cli

import (
	"bufio"
	"encoding/json"
	"io"
	"os"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/term"
)

// recordDocument is a line of `read --json`. Bytes that are not UTF-8 appear in the
// base64 field, and a null key or value in neither field.
type recordDocument struct {
	Partition       int32   `json:"partition"`
	Offset          int64   `json:"offset"`
	TimestampMillis int64   `json:"timestamp_ms"`
	Key             *string `json:"key,omitempty"`
	KeyBase64       []byte  `json:"key_base64,omitempty"`
	Value           *string `json:"value,omitempty"`
	ValueBase64     []byte  `json:"value_base64,omitempty"`
}

func newRecordDocument(record *kgo.Record) recordDocument {
	document := recordDocument{Partition: record.Partition, Offset: record.Offset, TimestampMillis: record.Timestamp.UnixMilli()}
	document.Key, document.KeyBase64 = classifyBytes(record.Key)
	document.Value, document.ValueBase64 = classifyBytes(record.Value)
	return document
}

func classifyBytes(data []byte) (text *string, binary []byte) {
	if data == nil || !utf8.Valid(data) {
		return nil, data
	}
	return new(string(data)), nil
}

// recordPrinter writes one line per record. Its first write error is returned by flush.
type recordPrinter struct {
	output     *bufio.Writer
	options    *readOptions
	isTerminal bool
	line       []byte // reused
}

func newRecordPrinter(output io.Writer, options *readOptions) *recordPrinter {
	file, isFile := output.(*os.File)
	return &recordPrinter{
		output:     bufio.NewWriterSize(output, streamBufferBytes),
		options:    options,
		isTerminal: isFile && term.IsTerminal(int(file.Fd())),
	}
}

func (p *recordPrinter) printRecord(record *kgo.Record) {
	line := p.line[:0]
	switch {
	case p.options.isJSON:
		encoded, _ := json.Marshal(newRecordDocument(record)) // every value of the type has an encoding
		line = p.appendText(line, encoded)
	case p.options.keySeparator != "":
		line = p.appendText(append(p.appendText(line, record.Key), p.options.keySeparator...), record.Value)
	default:
		line = p.appendText(line, record.Value)
	}
	line = append(line, '\n')
	_, _ = p.output.Write(line)
	p.line = line
}

func (p *recordPrinter) appendText(line, text []byte) []byte {
	if p.isTerminal {
		return append(line, escapeText(string(text))...)
	}
	return append(line, text...)
}

func (p *recordPrinter) flush() error { return p.output.Flush() }

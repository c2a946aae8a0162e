package cli

import (
	"bufio"
	"encoding/json"
	"io"
	"os"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/term"
)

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
		line = p.appendText(line, encoded, escapeJSON)
	case p.options.keySeparator != "":
		line = append(p.appendText(line, record.Key, escapeText), p.options.keySeparator...)
		line = p.appendText(line, record.Value, escapeText)
	default:
		line = p.appendText(line, record.Value, escapeText)
	}
	line = append(line, '\n')
	_, _ = p.output.Write(line)
	p.line = line
}

func (p *recordPrinter) appendText(line, text []byte, escapeForTerminal func(string) string) []byte {
	if p.isTerminal {
		return append(line, escapeForTerminal(string(text))...)
	}
	return append(line, text...)
}

func (p *recordPrinter) flush() error { return p.output.Flush() }

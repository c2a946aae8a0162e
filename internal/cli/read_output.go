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
	partTexts  [maxPartCount][]byte // reused
}

func newRecordPrinter(output io.Writer, options *readOptions) *recordPrinter {
	file, isFile := output.(*os.File)
	return &recordPrinter{
		output:     bufio.NewWriterSize(output, streamBufferBytes),
		options:    options,
		isTerminal: isFile && term.IsTerminal(int(file.Fd())),
	}
}

func (p *recordPrinter) printRecords(records []*kgo.Record) {
	if p.options.isJSON {
		p.printDocuments(records)
		return
	}
	for _, record := range records {
		line := p.output.AvailableBuffer()
		if p.options.keySeparator != "" {
			line = append(p.appendText(line, record.Key, escapeText), p.options.keySeparator...)
		}
		_, _ = p.output.Write(append(p.appendText(line, record.Value, escapeText), '\n'))
	}
}

func (p *recordPrinter) printDocuments(records []*kgo.Record) {
	processParts(records, func(partIndex int, part []*kgo.Record) {
		text := p.partTexts[partIndex]
		for _, record := range part {
			encoded, _ := json.Marshal(newRecordDocument(record)) // every value of the type has an encoding
			text = append(p.appendText(text, encoded, escapeJSON), '\n')
		}
		p.partTexts[partIndex] = text
	})
	for index, text := range p.partTexts {
		_, _ = p.output.Write(text)
		p.partTexts[index] = text[:0]
	}
}

func (p *recordPrinter) appendText(line, text []byte, escapeForTerminal func(string) string) []byte {
	if p.isTerminal {
		return append(line, escapeForTerminal(string(text))...)
	}
	return append(line, text...)
}

func (p *recordPrinter) flush() error { return p.output.Flush() }

package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	streamBufferBytes = 64 << 10
	inputBufferBytes  = 512 << 10
	// noPartition marks a record whose line names no partition.
	noPartition = -1
)

var errLoneCarriageReturn = errors.New("a carriage return (CR) without a line feed (LF) seems to end a line; " +
	`convert the input with tr '\r' '\n', or use --raw if the CR is part of a record`)

// lineFormat says how append turns its input into records.
type lineFormat struct {
	// isRaw keeps empty lines, carriage returns and a byte order mark.
	isRaw        bool
	isJSON       bool
	keySeparator string
	maxLineBytes int
}

// scanRecords calls visit for each record of input, until either fails. visit may
// retain the record.
func (f lineFormat) scanRecords(input io.Reader, visit func(lineNumber int64, record *kgo.Record) error) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, min(inputBufferBytes, f.maxLineBytes)), f.maxLineBytes)
	lineNumber, hasRecord, hasBufferedLine := int64(1), false, false
	scanner.Split(func(data []byte, isAtEOF bool) (int, []byte, error) {
		// Input whose lines end in CR is one line, which may be endless or above maxLineBytes.
		if line, _, _ := bytes.Cut(data, []byte("\n")); !hasRecord && !f.isRaw && !hasUTF16Mark(line) && len(cutAtCarriageReturn(line)) > 0 {
			return 0, nil, errLoneCarriageReturn
		}
		advance, line := splitAtNewline(data, isAtEOF)
		hasBufferedLine = f.isJSON && hasRecord && !isAtEOF && bytes.IndexByte(data[advance:], '\n') >= 0
		return advance, line, nil
	})
	var lines []inputLine
	// After a read error the scanner still yields the incomplete last line.
	for ; scanner.Scan() && scanner.Err() == nil; lineNumber++ {
		// Lines of JSON are parsed together. The scanner neither reads nor moves them while it has another.
		if lines = append(lines, inputLine{number: lineNumber, text: scanner.Bytes()}); hasBufferedLine {
			continue
		}
		f.parseLines(lines)
		for _, line := range lines {
			if line.err == nil && line.record != nil {
				hasRecord, line.err = true, visit(line.number, line.record)
			}
			if line.err != nil {
				return fmt.Errorf("line %d: %w", line.number, line.err)
			}
		}
		lines = lines[:0]
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return fmt.Errorf("line %d exceeds the %d bytes that the batch limit allows", lineNumber, f.maxLineBytes)
	case errors.Is(err, errLoneCarriageReturn):
		return fmt.Errorf("line %d: %w", lineNumber, err)
	case err != nil:
		return fmt.Errorf("read line %d: %w", lineNumber, err)
	}
	return nil
}

// inputLine has the results of parseLine after parseLines.
type inputLine struct {
	number int64
	text   []byte
	record *kgo.Record
	err    error
}

func (f lineFormat) parseLines(lines []inputLine) {
	if len(lines) == 1 {
		f.parsePart(0, lines) // allocates nothing for goroutines
	} else {
		processParts(lines, f.parsePart)
	}
}

func (f lineFormat) parsePart(_ int, lines []inputLine) {
	for index := range lines {
		line := &lines[index]
		line.record, line.err = f.parseLine(line.text, line.number == 1)
	}
}

// parseLine returns a record that shares no memory with line, or nil for a skipped line.
func (f lineFormat) parseLine(line []byte, isFirst bool) (*kgo.Record, error) {
	if f.isRaw {
		return f.splitLine(line)
	}
	if isFirst {
		if hasUTF16Mark(line) {
			return nil, errors.New("the input has a UTF-16 byte order mark; convert it to UTF-8, or use --raw")
		}
		line = bytes.TrimPrefix(line, []byte("\ufeff"))
	}
	line = bytes.TrimRight(line, "\r")
	switch text := bytes.TrimSpace(line); {
	case len(line) == 0, len(text) == 0 && (f.isJSON || f.keySeparator != ""): // white space alone is only a plain value
		return nil, nil
	case f.isJSON:
		record, err := parseRecordDocument(text)
		if err != nil && len(cutAtCarriageReturn(text)) > 0 {
			return nil, errLoneCarriageReturn
		}
		return record, err
	case f.keySeparator != "" && bytes.Contains(cutAtCarriageReturn(line), []byte(f.keySeparator)):
		return nil, errLoneCarriageReturn
	default:
		return f.splitLine(line)
	}
}

func hasUTF16Mark(line []byte) bool {
	return bytes.HasPrefix(line, []byte("\xff\xfe")) || bytes.HasPrefix(line, []byte("\xfe\xff"))
}

// cutAtCarriageReturn returns what follows the first run of carriage returns in line.
func cutAtCarriageReturn(line []byte) []byte {
	_, rest, _ := bytes.Cut(line, []byte("\r"))
	return bytes.TrimLeft(rest, "\r")
}

func (f lineFormat) splitLine(line []byte) (*kgo.Record, error) {
	line = bytes.Clone(line)
	if f.keySeparator == "" {
		return &kgo.Record{Partition: noPartition, Value: line}, nil
	}
	key, value, hasSeparator := bytes.Cut(line, []byte(f.keySeparator))
	if !hasSeparator {
		return nil, fmt.Errorf("the key separator %q is missing", f.keySeparator)
	}
	return &kgo.Record{Partition: noPartition, Key: key, Value: value}, nil
}

// splitAtNewline is bufio.ScanLines without its removal of carriage returns.
func splitAtNewline(data []byte, isAtEOF bool) (advance int, token []byte) {
	line, _, hasNewline := bytes.Cut(data, []byte("\n"))
	switch {
	case hasNewline:
		return len(line) + 1, line
	case isAtEOF && len(line) > 0:
		return len(line), line
	default:
		return 0, nil
	}
}

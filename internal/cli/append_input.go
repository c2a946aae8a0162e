package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
)

const streamBufferBytes = 64 << 10

// lineFormat says how append turns its input into records.
type lineFormat struct {
	// isRaw keeps empty lines, carriage returns and a byte order mark.
	isRaw        bool
	keySeparator string
	maxLineBytes int
}

// scanRecords calls visit for each record of input, until either fails. visit may
// retain key and value. key is nil without a keySeparator.
func (f lineFormat) scanRecords(input io.Reader, visit func(lineNumber int64, key, value []byte) error) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(make([]byte, min(streamBufferBytes, f.maxLineBytes)), f.maxLineBytes)
	scanner.Split(splitAtNewline)
	lineNumber := int64(1)
	// After a read error the scanner still yields the incomplete last line.
	for ; scanner.Scan() && scanner.Err() == nil; lineNumber++ {
		key, value, err := f.parseLine(scanner.Bytes(), lineNumber == 1)
		if err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
		if value == nil {
			continue
		}
		if err := visit(lineNumber, key, value); err != nil {
			return err
		}
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return fmt.Errorf("line %d exceeds the %d bytes that --max-batch-bytes allows", lineNumber, f.maxLineBytes)
	case err != nil:
		return fmt.Errorf("read line %d: %w", lineNumber, err)
	}
	return nil
}

// parseLine returns copies, or a nil value for a line that is not a record.
func (f lineFormat) parseLine(line []byte, isFirst bool) (key, value []byte, err error) {
	if !f.isRaw {
		if isFirst {
			if bytes.HasPrefix(line, []byte("\xff\xfe")) || bytes.HasPrefix(line, []byte("\xfe\xff")) {
				return nil, nil, errors.New("the input has a UTF-16 byte order mark; convert it to UTF-8, or use --raw")
			}
			line = bytes.TrimPrefix(line, []byte("\ufeff"))
		}
		if line = bytes.TrimSuffix(line, []byte("\r")); len(line) == 0 {
			return nil, nil, nil
		}
	}
	line = bytes.Clone(line)
	if f.keySeparator == "" {
		return nil, line, nil
	}
	key, value, hasSeparator := bytes.Cut(line, []byte(f.keySeparator))
	if !hasSeparator {
		return nil, nil, fmt.Errorf("the key separator %q is missing", f.keySeparator)
	}
	return key, value, nil
}

// splitAtNewline is bufio.ScanLines without its removal of carriage returns.
func splitAtNewline(data []byte, isAtEOF bool) (advance int, token []byte, err error) {
	line, _, hasNewline := bytes.Cut(data, []byte("\n"))
	switch {
	case hasNewline:
		return len(line) + 1, line, nil
	case isAtEOF && len(line) > 0:
		return len(line), line, nil
	default:
		return 0, nil, nil
	}
}

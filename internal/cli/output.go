package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"
	"unicode/utf16"
)

// escapeText replaces the characters that a terminal would interpret, line breaks
// included, with Go escape sequences.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsPrint(character) {
			escaped.WriteRune(character)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(character), "'"))
		}
	}
	return escaped.String()
}

// writeJSON writes document with indentation.
func writeJSON(output io.Writer, document any) error {
	encoded, err := json.MarshalIndent(document, "", "  ")
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(output, escapeJSON(string(encoded)))
	return err
}

// escapeJSON escapes the control characters that JSON permits in a string, such as U+009B.
func escapeJSON(encoded string) string {
	var escaped strings.Builder
	for _, character := range encoded {
		if unicode.IsPrint(character) || character == '\n' {
			escaped.WriteRune(character)
			continue
		}
		for _, codeUnit := range utf16.AppendRune(nil, character) {
			fmt.Fprintf(&escaped, `\u%04x`, codeUnit)
		}
	}
	return escaped.String()
}

// formatTable aligns the escaped cells of rows in columns. An empty cell becomes "-",
// so that scripts can split a row at spaces.
func formatTable(rows [][]any) string {
	var table strings.Builder
	writer := tabwriter.NewWriter(&table, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for index, cell := range row {
			cells[index] = cmp.Or(escapeText(fmt.Sprint(cell)), "-")
		}
		fmt.Fprintln(writer, strings.Join(cells, "\t"))
	}
	writer.Flush()
	return table.String()
}

func formatBoolean(value bool) string {
	if value {
		return "yes"
	}
	return "no"
}

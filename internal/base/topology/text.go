package topology

import (
	"strings"
	"unicode"

	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Text returns a file that a person or a spreadsheet saved, as UTF-8 with plain
// line ends, spaces and quotes. What cannot be seen is dropped: it would make two
// names of one.
func Text(data []byte) string { return strings.ReplaceAll(withApostrophes(data), "'", `"`) }

// withApostrophes is Text for a table, in which only a double quote encloses a cell.
func withApostrophes(data []byte) string {
	// The decoders replace what they cannot read, and do not fail.
	data, _, _ = transform.Bytes(encoding.BOMOverride(encoding.UTF8.NewDecoder()), data)
	return strings.Map(func(r rune) rune {
		switch {
		case r == '\r':
			return '\n'
		case unicode.Is(unicode.Zs, r):
			return ' '
		case strings.ContainsRune("'‘’", r):
			return '\''
		case unicode.Is(unicode.Quotation_Mark, r):
			return '"'
		case unicode.Is(unicode.Cf, r), r == '\x1a': // the latter ends a DOS file
			return -1
		}
		return r
	}, strings.ReplaceAll(string(data), "\r\n", "\n"))
}

// domainName gives the spellings of one domain one name.
func domainName(text string) string {
	return strings.Join(strings.Fields(strings.ReplaceAll(strings.ToLower(Text([]byte(text))), `"`, "")), " ")
}

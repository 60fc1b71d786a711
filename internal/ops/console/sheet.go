package console

import (
	"fmt"
	"strings"
)

// sheet is text beside a column of labels.
type sheet struct {
	strings.Builder
	indent int
	label  string // for the next line
}

func (w *sheet) section(label string) *sheet {
	w.label = label
	return w
}

// add writes a sentence on at most lines lines. What does not fit is cut from the
// middle of the last, because a message ends with its cause or its fix.
func (w *sheet) add(lines int, format string, args ...any) {
	room := screenWidth - w.indent
	rest := []rune(Printable(fmt.Sprintf(format, args...)))
	for ; len(rest) > 0; lines-- {
		text, cut := string(rest), len(rest)
		switch {
		case cut <= room:
		case lines == 1:
			text = string(rest[:room/2]) + " ... " + string(rest[cut-room/2+len(" ... "):])
		default:
			cut = room
			for at := room; at > 0; at-- {
				if rest[at] == ' ' {
					cut = at
					break
				}
			}
			text = string(rest[:cut])
		}
		fmt.Fprintf(w, "%-*s%s\n", w.indent, w.label, strings.TrimSpace(text))
		w.label, rest = "", rest[cut:]
	}
}

// addSome writes the first most of count items, and says where the rest are.
func (w *sheet) addSome(count, most int, command string, item func(i int)) {
	if count > most {
		most--
	}
	for i := range min(count, most) {
		item(i)
	}
	if count > most {
		w.add(1, "and %d more: see `%s`", count-most, command)
	}
}

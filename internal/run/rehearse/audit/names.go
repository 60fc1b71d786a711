package audit

import (
	"regexp"
	"strconv"
	"strings"
)

// manglings turn the symbols of gfortran, flang and C compilers into a name and a scope.
var manglings = []struct {
	symbol      *regexp.Regexp
	name, scope string
}{
	{regexp.MustCompile(`^__BLNK__$`), "blank COMMON", ""},
	{regexp.MustCompile(`^([a-z]\w*)_$`), "COMMON /$1/", ""},
	{regexp.MustCompile(`^__(\w+)_MOD_(\w+)$`), "$2", "module $1"},
	{regexp.MustCompile(`^_QM([a-z0-9_]+)E([a-z0-9_]+)$`), "$2", "module $1"},
	{regexp.MustCompile(`^_Q\w*F([a-z0-9_]*)E([a-z0-9_]+)$`), "$2", "$1"},
	{regexp.MustCompile(`^(\w+)(\.lto_priv)?(\.\d+)+$`), "$1", ""},
}

// demangle returns what the source calls a symbol, as far as the symbol says.
func demangle(symbol string) (name, scope string) {
	if rest, ok := strings.CutPrefix(symbol, "_Z"); ok {
		if names := identifiers(rest); len(names) > 0 {
			return names[len(names)-1], strings.Join(names[:len(names)-1], "::")
		}
	}
	for _, m := range manglings {
		if m.symbol.MatchString(symbol) {
			return m.symbol.ReplaceAllString(symbol, m.name), m.symbol.ReplaceAllString(symbol, m.scope)
		}
	}
	return symbol, ""
}

// length begins an identifier in a C++ symbol, or with a B, a tag that the source does not have.
var length = regexp.MustCompile(`(B?)([1-9]\d*)`)

// identifiers returns those that a C++ symbol spells out.
func identifiers(symbol string) (names []string) {
	for {
		at := length.FindStringSubmatchIndex(symbol)
		if at == nil {
			return names
		}
		n, err := strconv.Atoi(symbol[at[4]:at[5]])
		if symbol = symbol[at[1]:]; err != nil || n > len(symbol) {
			return names
		} else if at[2] == at[3] {
			names = append(names, symbol[:n])
		}
		symbol = symbol[n:]
	}
}

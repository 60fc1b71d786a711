package config

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"halyard.example/kedge/internal/base/errcode"
)

var (
	sectionLine   = regexp.MustCompile(`^\[([^]]*)\]\s*(?:[#;].*)?$`)
	settingLine   = regexp.MustCompile(`^(?:--)?([\w-]+)\s*=\s*(.*)$`)
	valueText     = regexp.MustCompile(`^(?:'([^']*)'|"([^"]*)"|([^'"“‘#].*?))(?:\s+[#;].*)?$`)
	bareSemicolon = regexp.MustCompile(`^[^'"#](?:\S#|[^#])*\s;`)
	// commands are the settings that have a command as their value.
	commands = []string{"notify", "check", "shell"}
)

// readFile checks every key in the file, whichever command it is for, so that a
// misspelt one shows at once. With the first error it returns the other lines' settings.
func readFile(path string, root *cobra.Command) (_ map[key]setting, first error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, errcode.New(errcode.Invalid, "read the config file: %w; correct --%s or %s", err, fileFlag, fileVariable)
	}
	defer file.Close()

	p := parser{known: allKeys(root), settings: map[key]setting{}}
	lines := bufio.NewScanner(transform.NewReader(file, unicode.BOMOverride(unicode.UTF8.NewDecoder())))
	for number := 1; lines.Scan(); number++ {
		origin := fmt.Sprintf("%s:%d", path, number)
		if err := p.line(strings.TrimSpace(lines.Text()), origin); err != nil && first == nil {
			first = errcode.New(errcode.Invalid, "%s: %w", origin, err)
		}
	}
	if err := lines.Err(); err != nil && first == nil {
		return nil, errcode.New(errcode.Invalid, "read the config file %s: %w; give a text file of `key = value` lines", path, err)
	}
	return p.settings, first
}

type parser struct {
	known    []key
	scope    string
	settings map[key]setting
}

func (p *parser) line(text, origin string) error {
	switch {
	case strings.ContainsAny(text, "\r\x00"):
		return errors.New("the line holds a NUL or a lone carriage return; save the file as UTF-8 with LF or CRLF line ends")
	case text == "" || text[0] == '#' || text[0] == ';':
		return nil
	case strings.ContainsRune(text, utf8.RuneError):
		return errors.New("the line is not UTF-8; save the file in that encoding")
	}
	text = strings.ReplaceAll(text, "\u00a0", " ")
	if match := sectionLine.FindStringSubmatch(text); match != nil {
		p.scope = strings.Join(strings.Fields(strings.ToLower(match[1])), " ")
		if !slices.ContainsFunc(p.known, func(k key) bool { return k.scope == p.scope }) {
			return fmt.Errorf("there is no command %q; name a section after one in `kedge --help`, such as [agent] or [local up]", p.scope)
		}
		return nil
	}
	match := settingLine.FindStringSubmatch(text)
	if match == nil {
		return fmt.Errorf("cannot read %.60q; write `key = value`, `[command]` or `# comment`", text)
	}
	k := key{p.scope, strings.ReplaceAll(strings.ToLower(match[1]), "_", "-")}
	if err := p.check(k); err != nil {
		return err
	}
	if slices.Contains(commands, k.flag) && bareSemicolon.MatchString(match[2]) {
		return errors.New("a semicolon after a space may begin a comment or a second command; put the whole command in quotes, and any comment after them")
	}
	value, err := parseValue(match[2])
	if err == nil {
		p.settings[k] = setting{value, origin}
	}
	return err
}

func (p *parser) check(k key) error {
	earlier, repeated := p.settings[k]
	switch {
	case repeated:
		return fmt.Errorf("%q is also set at %s; keep one", k.flag, earlier.origin)
	case slices.Contains(commandLineOnly, k.flag):
		return fmt.Errorf("%q cannot be set in a file; give --%s on the command line", k.flag, k.flag)
	case slices.Contains(p.known, k):
		return nil
	case k.scope == "":
		return fmt.Errorf("unknown key %q; use a flag of `kedge agent --help`, or put it under its command's [section]", k.flag)
	}
	return fmt.Errorf("unknown key %q in [%s]; use a flag of `kedge %s --help`", k.flag, k.scope, k.scope)
}

// parseValue drops quotes and a trailing comment. As in a shell, it expands
// variables outside single quotes, and a leading ~/ outside any.
func parseValue(text string) (string, error) {
	match := valueText.FindStringSubmatch(text)
	if match == nil || match[1]+match[2]+match[3] == "" {
		return "", errors.New("the value is missing, or its quotes are not a straight pair; correct it or remove the line")
	}
	literal, quoted, bare := match[1], match[2], match[3]
	if rest, found := strings.CutPrefix(bare, "~/"); found {
		bare = "$HOME/" + rest
	}
	var err error
	expanded := os.Expand(quoted+bare, func(name string) string {
		value := os.Getenv(name)
		if value == "" {
			err = fmt.Errorf("$%s is not set; set it, or put the value in single quotes", name)
		}
		return value
	})
	return literal + expanded, err
}

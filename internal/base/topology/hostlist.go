package topology

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
)

// These keep a mistyped range from filling memory. No host's name is longer.
const maxHosts, maxNameBytes = 1 << 20, 255

// CheckCount fails once the lines of one file have named more hosts than one line may.
func CheckCount(named int) error {
	if named > maxHosts {
		return errcode.New(errcode.Invalid, "the lines name more than %d hosts in all; check their ranges", maxHosts)
	}
	return nil
}

// Expand returns the names in a Slurm host list such as "n[001-032,40],gpu[1-2]a".
func Expand(list string) ([]string, error) {
	var hosts []string
	for _, pattern := range Fields(list) {
		names, err := expandPattern(pattern, maxHosts-len(hosts))
		if err != nil {
			return nil, errcode.New(errcode.Invalid, "host list %.100q: %w; write names and ranges as in n[001-032,40],login1", pattern, err)
		}
		hosts = append(hosts, names...)
	}
	return hosts, nil
}

// Fields splits a host list into its names and ranges.
func Fields(list string) []string { return field.FindAllString(list, -1) }

// field matches up to a comma, semicolon or space that is outside brackets.
var field = regexp.MustCompile(`(?:\[[^\]]*\]|[^,;\s\pZ])+`)

var errLongName = fmt.Errorf("it has a name of more than %d bytes", maxNameBytes)

func byLength(a, b string) int { return len(a) - len(b) }

func expandPattern(pattern string, limit int) ([]string, error) {
	names := []string{""}
	for pattern != "" {
		literal, rest, opened := strings.Cut(pattern, "[")
		ranges, rest, closed := strings.Cut(rest, "]")
		if opened != closed || strings.Contains(literal, "]") {
			return nil, errors.New("its brackets do not match")
		}
		numbers := []string{""}
		if opened {
			var err error
			if numbers, err = expandRanges(ranges, limit/len(names)); err != nil {
				return nil, err
			}
		}
		if len(slices.MaxFunc(names, byLength))+len(literal)+len(slices.MaxFunc(numbers, byLength)) > maxNameBytes {
			return nil, errLongName
		}
		longer := make([]string, 0, len(names)*len(numbers))
		for _, name := range names {
			for _, number := range numbers {
				longer = append(longer, name+literal+number)
			}
		}
		names, pattern = longer, rest
	}
	return names, nil
}

func expandRanges(ranges string, limit int) (numbers []string, err error) {
	for part := range strings.SplitSeq(ranges, ",") {
		from, to, isRange := strings.Cut(part, "-")
		if from = strings.TrimSpace(from); !isRange {
			to = from
		}
		first, badFirst := strconv.ParseUint(from, 10, 62)
		last, badLast := strconv.ParseUint(strings.TrimSpace(to), 10, 62)
		if badFirst != nil || badLast != nil || last < first {
			return nil, fmt.Errorf("%q is not a number or a rising range", part)
		}
		if len(from) > maxNameBytes {
			return nil, errLongName
		} else if int64(last-first) >= int64(limit-len(numbers)) {
			return nil, fmt.Errorf("the list names more than %d hosts", maxHosts)
		}
		for n := first; n <= last; n++ {
			numbers = append(numbers, fmt.Sprintf("%0*d", len(from), n))
		}
	}
	return numbers, nil
}

// Fold is the inverse of Expand. It joins neighbours that count up, so that a long list fits in a variable.
func Fold(hosts []string) string {
	var runs []string
	for len(hosts) > 0 {
		prefix := strings.TrimRight(hosts[0], "0123456789")
		from := hosts[0][len(prefix):]
		first, err := strconv.ParseUint(from, 10, 62)
		n := 1
		for err == nil && n < len(hosts) && hosts[n] == fmt.Sprintf("%s%0*d", prefix, len(from), first+uint64(n)) {
			n++
		}
		if n == 1 {
			runs = append(runs, hosts[0])
		} else {
			runs = append(runs, prefix+"["+from+"-"+hosts[n-1][len(prefix):]+"]")
		}
		hosts = hosts[n:]
	}
	return strings.Join(runs, ",")
}

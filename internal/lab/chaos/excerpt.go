package chaos

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"
)

// excerpt returns enough of a scenario's logs to trace its failure where its directory does not last, as in a sandbox.
// It has the last few lines of each kind, so that routine ones push out no rare one: the agents' by their times, and then kedge run's.
func excerpt(logs fs.FS) string {
	const ofEachKind, ofLauncher = 10, 40
	type entry struct {
		Time time.Time `json:"time"`
		Msg  string    `json:"msg"`
		text string
	}
	var entries []entry
	var launcher, lines []string
	names, _ := fs.Glob(logs, "*.log")
	for _, name := range names {
		text, err := fs.ReadFile(logs, name)
		if err != nil {
			return fmt.Sprintln(err)
		}
		for line := range strings.Lines(string(text)) {
			e := entry{text: fmt.Sprintf("     %s: %s\n", name, strings.TrimSpace(line))}
			if strings.HasPrefix(line, "kedge run:") {
				launcher = append(launcher, e.text)
			} else if json.Unmarshal([]byte(line), &e) == nil && e.Msg != "" {
				entries = append(entries, e)
			}
		}
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return a.Time.Compare(b.Time) })
	later := map[string]int{}
	for _, e := range slices.Backward(entries) {
		if later[e.Msg]++; later[e.Msg] <= ofEachKind {
			lines = append(lines, e.text)
		}
	}
	slices.Reverse(lines)
	return strings.Join(append(lines, launcher[max(0, len(launcher)-ofLauncher):]...), "")
}

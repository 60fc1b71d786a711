package slurm

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"halyard.example/kedge/internal/base/vfs"
	"halyard.example/kedge/internal/launch/waits"
)

// siteSetting matches a setting in slurm.conf or in scontrol's account of it. A line of the file may have several.
var siteSetting = regexp.MustCompile(`(?:^|\s)(\w+) *= *"?([^\s"]*)`)

// siteSettings returns the site's, by their names in lower case, or nil if they are not known. Slurm tells a job where
// the node's copy of the file is. The controller is asked only if that cannot be read, since it takes two calls.
func siteSettings() map[string]string {
	settings := map[string]string{}
	if readSettings(os.Getenv("SLURM_CONF"), 0, settings) {
		return settings
	}
	ctx, cancel := context.WithTimeout(context.Background(), waits.AskTimeout)
	defer cancel()
	config, err := command(ctx, "scontrol", "show", "config")
	if err != nil {
		return nil
	}
	noteSettings(strings.ReplaceAll(config, "(null)", ""), settings)
	return settings
}

var included = regexp.MustCompile(`(?im)^include\s+"?([^\s"#]+)`)

// readSettings reports whether it could read a file, and all that it includes.
func readSettings(path string, depth int, settings map[string]string) bool {
	const deepest = 8
	text, err := vfs.ReadText(path, vfs.MaxSettings)
	if err != nil || depth > deepest {
		return false
	}
	noteSettings(string(text), settings)
	for _, match := range included.FindAllStringSubmatch(string(text), -1) {
		name := strings.ReplaceAll(match[1], "%c", strings.ToLower(settings["clustername"]))
		if !filepath.IsAbs(name) {
			name = filepath.Join(filepath.Dir(path), name)
		}
		if !readSettings(name, depth+1, settings) {
			return false
		}
	}
	return true
}

func noteSettings(text string, settings map[string]string) {
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		for _, match := range siteSetting.FindAllStringSubmatch(line, -1) {
			settings[strings.ToLower(match[1])] = match[2]
		}
	}
}

func hasAccounting(settings map[string]string) bool {
	return strings.HasSuffix(settings["accountingstoragetype"], "slurmdbd")
}

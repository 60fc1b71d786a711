package launch

import (
	"regexp"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/launch/topology"
)

// A name that starts with a dash would be an option to the remote shell.
var hostName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.:-]*$`)

// Numbers of slots follow a host's name, as in `n1 slots=4` or `n1 4`.
var (
	slots  = regexp.MustCompile(`\S+=\S*|\s[0-9]+\s*$`)
	number = regexp.MustCompile(`^[0-9]+$`)
)

// ParseHosts reads a list of hosts, or of ranges such as n[01-32]. It ignores
// comments and numbers of slots, so an MPI host file will do.
func ParseHosts(text string) ([]string, error) {
	var hosts []string
	seen := map[string]bool{}
	for line := range strings.Lines(strings.TrimPrefix(text, "\uFEFF")) {
		line, _, _ = strings.Cut(line, "#")
		names, err := topology.Expand(slots.ReplaceAllString(strings.TrimSpace(line), ""))
		if err != nil {
			return nil, err
		}
		for _, host := range names {
			if strings.Count(host, ":") == 1 { // MPICH's host:slots
				host, _, _ = strings.Cut(host, ":")
			}
			if !hostName.MatchString(host) || number.MatchString(host) {
				return nil, errcode.New(errcode.Invalid, "%q is not a host's name; list hosts or ranges such as n[01-32], separated by commas or lines", host)
			}
			if !seen[host] {
				seen[host], hosts = true, append(hosts, host)
			}
		}
	}
	if len(hosts) == 0 {
		return nil, errcode.New(errcode.Invalid, "the list of hosts is empty; separate them by commas or lines")
	}
	return hosts, nil
}

package run

import (
	"regexp"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/topology"
)

// A name that starts with a dash would be an option to the remote shell.
var hostName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.:-]*$`)

// Numbers of slots follow a host's name, as in `n1 slots=4` or `n1 4`.
var (
	slots  = regexp.MustCompile(`\S+=\S*|\s[0-9]+\s*$`)
	number = regexp.MustCompile(`^[0-9]+$`)
)

// ParseHosts reads a host file, and then a list. Both hold hosts, or ranges such as n[01-32]. A line of the
// file has one, since a second could be its rack. Comments and numbers of slots are ignored, so an MPI host file will do.
func ParseHosts(file, list string) ([]string, error) {
	var hosts []string
	seen, named := map[string]bool{}, 0
	list = strings.TrimSpace(list)
	lines := strings.Split(topology.Text([]byte(file))+"\n"+list, "\n")
	for i, line := range lines {
		line, _, _ = strings.Cut(line, "#")
		line = slots.ReplaceAllString(strings.Trim(strings.ReplaceAll(line, `"`, ""), ",; \t"), "")
		if columns := topology.Fields(line); len(columns) > 1 && (i < len(lines)-1 || strings.Contains(list, "\n")) {
			return nil, errcode.New(errcode.Invalid, "line %d of the hosts has %.100q after %.100q; give one host or range a line, and racks in the agents' --topology file", i+1, columns[1], columns[0])
		}
		names, err := topology.Expand(line)
		if named += len(names); err == nil {
			err = topology.CheckCount(named)
		}
		if err != nil {
			return nil, err
		}
		for _, host := range names {
			if strings.Count(host, ":") == 1 { // MPICH's host:slots
				host, _, _ = strings.Cut(host, ":")
			}
			if !hostName.MatchString(host) || number.MatchString(host) {
				return nil, errcode.New(errcode.Invalid, "%.100q is not a host's name; list hosts or ranges such as n[01-32], separated by commas or lines", host)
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

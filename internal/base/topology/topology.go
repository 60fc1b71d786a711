// Package topology finds a node's failure domain. It never guesses: two copies
// in what is really one rack would not survive that rack.
package topology

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/base/vfs"
)

// Domain returns node's domain: from flagValue, else from topologyFile, else
// from Slurm's environment. It is in lower case, so that Rack1 and rack1 are one domain.
func Domain(node, flagValue, topologyFile string) (string, error) {
	if domain := domainName(flagValue); domain != "" {
		return domain, nil
	}
	if topologyFile != "" {
		domain, err := fromFile(node, topologyFile)
		if err != nil {
			return "", errcode.New(errcode.Invalid, "topology file %s: %w", topologyFile, err)
		}
		return domain, nil
	}
	if domain := fromSlurm(os.Getenv("SLURM_TOPOLOGY_ADDR"), os.Getenv("SLURM_TOPOLOGY_ADDR_PATTERN")); domain != "" {
		return strings.ToLower(domain), nil
	}
	return "", errcode.New(errcode.Invalid, "the failure domain of %s is unknown: give --domain RACK, or --topology FILE with lines such as `n[001-032] rack1` or Slurm's topology.conf, or run under Slurm with a tree or block topology", node)
}

// fromSlurm returns the switch or block nearest to the node. The address reads
// top.leaf.node, with empty parts for missing levels; the node's name may hold dots.
func fromSlurm(address, pattern string) string {
	names, kinds := strings.Split(address, "."), strings.Split(pattern, ".")
	if len(names) < len(kinds) {
		return ""
	}
	for i, kind := range slices.Backward(kinds) {
		if (kind == "switch" || kind == "block") && names[i] != "" {
			return names[i]
		}
	}
	return ""
}

func fromFile(node, path string) (string, error) {
	data, err := vfs.ReadText(path, vfs.MaxSettings)
	if err != nil {
		return "", err
	}
	node = strings.ToLower(node)
	short, _, _ := strings.Cut(node, ".")
	var exact, loose []string
	lines := table{domains: map[string]string{}}
	text := strings.ToLower(Text(data))
	var line string
	var named int
	for i, part := range strings.Split(text+"\n", "\n") {
		part, _, _ = strings.Cut(part, "#")
		part, continued := strings.CutSuffix(strings.TrimSpace(part), `\`)
		if line += part; continued {
			continue
		}
		hosts, domain, err := lines.parse(line)
		named += len(hosts)
		if err := cmp.Or(err, CheckCount(named)); err != nil {
			return "", fmt.Errorf("line %d: %w", i+1, err)
		}
		line = ""
		for _, host := range hosts {
			if host == node {
				exact = append(exact, domain)
			} else if host == short || strings.HasPrefix(host, node+".") {
				loose = append(loose, domain)
			}
		}
	}
	if exact == nil {
		exact = loose
	}
	slices.Sort(exact)
	switch exact = slices.Compact(exact); len(exact) {
	case 0:
		return "", fmt.Errorf("%s is not listed: add a line such as `%s rack1`, or give --domain", node, node)
	case 1:
		return exact[0], nil
	}
	return "", fmt.Errorf("%s is in %s: list it in one domain only, or give --domain", node, strings.Join(exact, " and "))
}

// parseSlurmLine returns no hosts for an upper switch or a setting such as BlockSizes.
func parseSlurmLine(line string) (hosts []string, domain string, err error) {
	values := map[string]string{}
	keys := slurmKey.FindAllStringSubmatchIndex(line, -1)
	for _, key := range slices.Backward(keys) {
		values[line[key[2]:key[3]]] = strings.Trim(line[key[1]:], ", \t")
		line = line[:key[0]]
	}
	domain = cmp.Or(values["switchname"], values["blockname"])
	if domain == "" && values["nodes"] != "" {
		return nil, "", errors.New("a line with Nodes= needs SwitchName= or BlockName=")
	}
	hosts, err = Expand(values["nodes"])
	return hosts, domain, err
}

var slurmKey = regexp.MustCompile(`(\w+)\s*=`)

package topology

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// fromSlurm reads an address such as top.leaf.node. A part is empty for a level that the node lacks, and is a
// list where it hangs from several switches. The node's name may hold dots.
func fromSlurm(address, pattern string) Location {
	names, kinds := strings.Split(strings.ToLower(address), "."), strings.Split(pattern, ".")
	if len(names) < len(kinds) {
		return Location{}
	}
	var at Location
	for i, kind := range kinds {
		if named := names[i] != ""; named && (kind == "switch" || kind == "block") {
			if at.Rack != "" {
				at.Within = append(at.Within, at.Rack)
			}
			at.Rack = names[i]
		}
	}
	return at
}

// slurmTree is what a topology.conf says of the levels above the racks.
type slurmTree struct {
	parents    map[string][]string // by switch
	links      int
	blocks     []string // in the file's order
	blockSizes []int
}

var slurmKey = regexp.MustCompile(`(\w+)\s*=`)

// parse returns no hosts for an upper switch or a setting.
func (t *slurmTree) parse(line string) (hosts []string, rack string, err error) {
	values := map[string]string{}
	for _, key := range slices.Backward(slurmKey.FindAllStringSubmatchIndex(line, -1)) {
		values[line[key[2]:key[3]]] = strings.Trim(line[key[1]:], ", \t")
		line = line[:key[0]]
	}
	rack = cmp.Or(values["switchname"], values["blockname"])
	if rack == "" && values["nodes"] != "" {
		return nil, "", errors.New("a line with Nodes= needs SwitchName= or BlockName=")
	}
	if values["blockname"] != "" {
		t.blocks = append(t.blocks, rack)
	}
	if err := cmp.Or(t.addSwitches(rack, values["switches"]), t.addBlockSizes(values["blocksizes"])); err != nil {
		return nil, "", err
	}
	hosts, err = Expand(values["nodes"])
	return hosts, rack, err
}

func (t *slurmTree) addSwitches(parent, list string) error {
	children, err := Expand(list)
	t.links += len(children)
	if err := cmp.Or(err, CheckCount(t.links)); err != nil || parent == "" {
		return err
	}
	for _, child := range children {
		t.parents[child] = append(t.parents[child], parent)
	}
	return nil
}

func (t *slurmTree) addBlockSizes(list string) error {
	for _, text := range Fields(list) {
		size, err := strconv.Atoi(text)
		if err != nil || size < 1 {
			return fmt.Errorf("BlockSizes has %.20q, which is no number of nodes: write it as in BlockSizes=32,128", text)
		}
		t.blockSizes = append(t.blockSizes, size)
	}
	return nil
}

// within returns the switches or the larger blocks above a rack, from the widest down. Slurm
// names a level with several switches by all of them, and so does this.
func (t *slurmTree) within(rack string) (domains []string) {
	seen := map[string]bool{rack: true}
	for level := []string{rack}; ; {
		var above []string
		for _, name := range level {
			for _, parent := range t.parents[name] {
				if !seen[parent] {
					above, seen[parent] = append(above, parent), true
				}
			}
		}
		if level = above; len(level) == 0 {
			break
		}
		slices.Sort(level)
		domains = append(domains, Fold(level))
	}
	// A larger block is a run of blocks, in the file's order. The first size is that of one.
	if i := slices.Index(t.blocks, rack); i >= 0 {
		for _, size := range slices.Compact(slices.Sorted(slices.Values(t.blockSizes))) {
			if run := size / t.blockSizes[0]; run > 1 {
				first := i / run * run
				domains = append(domains, Fold(t.blocks[first:first+min(run, len(t.blocks)-first)]))
			}
		}
	}
	slices.Reverse(domains)
	return domains
}

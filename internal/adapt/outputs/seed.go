package outputs

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"halyard.example/kedge/client"
)

// freeNames sets each output aside, and gives those of --output a copy of their saved rows. See client/c/outputs/seed.c.
//
// A copy that the last launch has not used stays if a rank asked for this one. That rank's node may remember the name,
// and would be refused for ever if each launch had another file.
func (k *Guard) freeNames(ctx context.Context) error {
	j := k.job.Load()
	resumed, reuse := j != nil && j.hasOutputs, k.relaunching.Swap(false)
	again := resumed && reuse && j.newest == k.seededFor
	if resumed {
		k.seededFor = j.newest
	}
	k.seeded.Clear()
	return k.each(ctx, func(name string) (err error) {
		if !k.named[name] {
			return client.SetOutputAside(name)
		}
		seeded := reuse && client.HasUnusedSeed(name)
		if !seeded {
			seeded, err = client.BeginGivenOutput(name, resumed, again)
		}
		if seeded {
			k.seeded.Store(name, nil)
		}
		return err
	})
}

// AdviceOnSeeds is for a job whose last launch came to nothing. It returns "" unless that began with saved rows in a file of --output.
func (k *Guard) AdviceOnSeeds() string {
	if k == nil {
		return ""
	}
	var commands []string
	ranks := int(k.ranks.Load())
	for _, p := range k.given {
		if slices.ContainsFunc(p.names(k.dir, ranks), k.wasSeeded) {
			commands = append(commands, fmt.Sprintf("`touch %s.kedge-bare`", p.shellWord(k.dir, ranks)))
		}
	}
	if commands == nil {
		return ""
	}
	return "the launch began with the saved rows in its files of --output; if the program stops because such a file exists, " +
		"say so once with " + strings.Join(commands, " or ")
}

func (k *Guard) wasSeeded(name string) bool {
	_, seeded := k.seeded.Load(name)
	return seeded
}

package run

import (
	"fmt"
	"hash/fnv"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"halyard.example/kedge/internal/launch/mpi"
)

// programsEnv lists the hashes of the programs that a command names, each with its arguments. A rank that is none of them was started
// by a script, which may give it another input at each launch. client/c/memo/purpose.c then remembers its set-up only by KEDGE_INPUT.
func programsEnv(command []string) string {
	programs := [][]string{command}
	if mpi.Launched(command) != nil {
		programs = mpi.AllLaunched(command)
	}
	var hashes []string
	for _, words := range programs {
		if len(words) == 0 {
			continue
		}
		path, _ := exec.LookPath(words[0])       // it may be only on the nodes
		if shellCall.MatchString(headOf(path)) { // it may start a program of its own name
			continue
		}
		hash := fnv.New64a()
		hash.Write([]byte(filepath.Base(words[0]) + "\n"))
		for _, word := range words[1:] {
			hash.Write([]byte(word + "\n"))
		}
		hashes = append(hashes, fmt.Sprintf("%016x", hash.Sum64()))
	}
	slices.Sort(hashes)
	return "KEDGE_PROGRAMS=" + strings.Join(slices.Compact(hashes), ":")
}

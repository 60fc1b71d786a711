package process

import (
	"os"
	"slices"
	"strings"

	"halyard.example/kedge/internal/store"
)

// Settings returns Kedge's variables in env, and those for a store in a bucket, each with its last value. Every process that `kedge run` starts
// needs them, and each launcher has its own way to pass them on. A rank's place is the launcher's to give.
func Settings(env []string) (kept []string) {
	seen := map[string]bool{"KEDGE_RANK": true, "KEDGE_SIZE": true}
	for _, v := range slices.Backward(env) {
		if name := NameOf(v); (strings.HasPrefix(name, "KEDGE_") || store.ReadsVariable(name)) && !seen[name] {
			seen[name], kept = true, append(kept, v)
		}
	}
	slices.Reverse(kept)
	return kept
}

// NameOf returns the name in NAME=VALUE.
func NameOf(variable string) string {
	name, _, _ := strings.Cut(variable, "=")
	return name
}

// Setenv sets variables in this process.
func Setenv(env []string) {
	for _, v := range env {
		name, value, _ := strings.Cut(v, "=")
		os.Setenv(name, value)
	}
}

package process

import (
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// givenVariable lists the hashes of the variables that a launch has set, each with its value.
const givenVariable = "KEDGE_GIVEN"

func hashOf(variable string) string { return fmt.Sprintf("%016x", xxh3.HashString(variable)) }

// Listed returns a launch's variables, and one more by which LeaveOuterLaunch tells them from the user's.
func Listed(env []string) []string {
	var hashes []string
	for _, v := range env {
		// KEDGE_LAUNCH stays, since it tells an inner `kedge run` which scripts are around it.
		if _, users := os.LookupEnv(NameOf(v)); !users && strings.HasPrefix(v, "KEDGE_") && NameOf(v) != "KEDGE_LAUNCH" {
			hashes = append(hashes, hashOf(v))
		}
	}
	return append(slices.Clip(env), givenVariable+"="+strings.Join(hashes, ":"))
}

// LeaveOuterLaunch unsets what another job's launch has set, as when its script has submitted this one. A value that the script has changed stays.
func LeaveOuterLaunch() {
	hashes := strings.Split(os.Getenv(givenVariable), ":")
	for _, v := range os.Environ() {
		if slices.Contains(hashes, hashOf(v)) || NameOf(v) == givenVariable {
			os.Unsetenv(NameOf(v))
		}
	}
}

package rankenv

import (
	"os"
	"strings"
)

// Launched returns the name of the launch of `kedge run` that this process is part of, or "".
func Launched() string {
	for _, variable := range []string{"KEDGE_LAUNCHED", "KEDGE_RUN"} {
		if name := os.Getenv(variable); strings.HasPrefix(name, LaunchPrefix) {
			return name
		}
	}
	return ""
}

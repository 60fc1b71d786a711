package process

import (
	"fmt"
	"os"

	"halyard.example/kedge/internal/base/proc"
)

// The starter is the process of Kedge that gave a rank, or a job's script, its standard output and error. client/c/outputs/relay.c reads this too.
const starterVariable, starterFormat = "KEDGE_STARTER", "%d@%s"

// StarterEnv makes this process the starter.
func StarterEnv() string {
	self, _ := proc.Find(os.Getpid()) // without /proc, nobody could find it either
	return fmt.Sprintf(starterVariable+"="+starterFormat, self.PID, self.Birth)
}

// Starter returns its PID, or 0 if it cannot be seen from here.
func Starter() int {
	var id proc.ID
	if _, err := fmt.Sscanf(os.Getenv(starterVariable), starterFormat, &id.PID, &id.Birth); err != nil || id.Ended() {
		return 0
	}
	return id.PID
}

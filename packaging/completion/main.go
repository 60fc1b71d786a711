// Completion prints what `kedge completion` does, for a build whose kedge is for another processor.
// The scripts depend only on the command's name, since they ask the installed kedge for the rest.
package main

import (
	"os"

	"github.com/spf13/cobra"
)

func main() {
	if (&cobra.Command{Use: "kedge"}).Execute() != nil {
		os.Exit(1)
	}
}

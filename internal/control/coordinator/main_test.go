package coordinator

import (
	"log"
	"os"
	"testing"
)

// The stories keep their stores in memory. None cuts the power, and a disk's syncs would take most of their time.
func TestMain(m *testing.M) {
	if err := os.Setenv("TMPDIR", "/dev/shm"); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

package affinity

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
)

func TestDomains(t *testing.T) {
	file := func(text string) *fstest.MapFile { return &fstest.MapFile{Data: []byte(text + "\n")} }
	system := fstest.MapFS{"node/has_memory": file("0,2"), "node/node0/cpulist": file("0-1,4"), "node/node2/cpulist": file("2-3")}
	machine := ReadTopology(system)
	assert.Equal(t, []int{0, 2, Anywhere, Anywhere, Anywhere},
		[]int{machine.Domain(1, 4), machine.Domain(3), machine.Domain(1, 2), machine.Domain(9), machine.Domain()})
	system["node/has_memory"] = file("0")
	assert.Equal(t, Anywhere, ReadTopology(system).Domain(0), "one domain needs no placing")
}

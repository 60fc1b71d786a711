package affinity

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
)

func TestNumaNodes(t *testing.T) {
	file := func(text string) *fstest.MapFile { return &fstest.MapFile{Data: []byte(text + "\n")} }
	system := fstest.MapFS{"node/has_memory": file("0,2"), "node/node0/cpulist": file("0-1,4"), "node/node2/cpulist": file("2-3")}
	machine := ReadTopology(system)
	assert.Equal(t, []int{0, 2, Anywhere, Anywhere, Anywhere},
		[]int{machine.NumaNode(1, 4), machine.NumaNode(3), machine.NumaNode(1, 2), machine.NumaNode(9), machine.NumaNode()})
	system["node/has_memory"] = file("0")
	assert.Equal(t, Anywhere, ReadTopology(system).NumaNode(0), "one numaNode needs no placing")
}

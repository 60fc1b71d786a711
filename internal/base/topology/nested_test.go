package topology

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// pathOf returns n02's wider domains and its rack, with spaces between them.
func pathOf(t *testing.T, text string) (string, error) {
	file := t.TempDir() + "/topology"
	require.NoError(t, os.WriteFile(file, []byte(text), 0o600))
	at, err := Locate("n02", "", file)
	return strings.Join(append(at.Within, at.Rack), " "), err
}

func TestWiderDomainsInFiles(t *testing.T) {
	const leaves = "SwitchName=r1 Nodes=n01\nSwitchName=r2 Nodes=n02\nSwitchName=r3 Nodes=n03\n"
	const blocks = "BlockName=b1 Nodes=a\nBlockName=b2 Nodes=b\nBlockName=b3 Nodes=c\nBlockName=b4 Nodes=n02\nBlockName=b5 Nodes=e\n"
	for text, want := range map[string]string{
		"n02 rack2":           "rack2",
		"n02 Hall/Row1/Rack2": "hall hall/row1 hall/row1/rack2",
		"n02 /row1//rack2/":   "row1 row1/rack2",

		leaves + "SwitchName=top Switches=row1,r3\nSwitchName=row1 Switches=r[1-2]": "top row1 r2",
		leaves + "SwitchName=s2 Switches=r[1-3]\nSwitchName=s1 Switches=r[1-3]":     "s[1-2] r2",
		leaves + "SwitchName=a Switches=r2,b\nSwitchName=b Switches=a":              "b a r2",
		blocks:                       "b4",
		blocks + "BlockSizes=1,2,4":  "b[1-4] b[3-4] b4",
		"BlockSizes=1,16\n" + blocks: "b[1-5] b4",

		"node,rack,row\nn01,rack1,A\nn02,rack2,B":                                                            "b rack2",
		"Row;Rack;Host name\nA;a-1;n01\nB;b-1;n[02,04]":                                                      "b b-1",
		"Our machine\n\nrack,node\nrack2,\"n02,n03\"":                                                        "rack2",
		"rack nodes\nrack2 n[01-03],n07":                                                                     "rack2",
		"node\tslot\tcabinet\tserial\nn02\tu10\tx1000\t77":                                                   "x1000",
		"node,row,rack,hall\nn01,a,r1,h\nn02,b,r2,h":                                                         "h h/b r2",
		"node,row,rack,circuit\nn01,a,1,p1\nn02,b,2,p2\nn03,b,3,p3":                                          "b b/p2 2",
		"node,rack,row name\nn02,rack2,Row A":                                                                "row a rack2",
		"node,rack,notes\nn02,rack2,\nn03,rack2,\"new, in May\"":                                             "rack2",
		"node,rack,row\nn[01,02,05-07],r1,a\n  # a, b\n,,\ng[1,2]x[3,4],r2,b":                                "a r1",
		"node,rack\nn02,rack2 # new":                                                                         "rack2",
		"Name,Model,Rack,Row\nn01,thin,Rack 1,A\nn02,fat,Rack 2,A":                                           "a rack 2",
		"Name,Hostname,Rack\nBig one,n02,r2":                                                                 "r2",
		",node,rack\n0,n02,r2":                                                                               "r2",
		"\tnode\track\n0\tn02\tr2":                                                                           "r2",
		"Node,Rack\nn01,Rack #1\nn02,Rack #2":                                                                "rack #2",
		"Node,Serial #,Rack #,Notes\nn01,#7,1,\"see #2,\nbelow\"\nn02,#8,2,don't reboot\nn03,#9,2,19\" wide": "2",
		"Node  IP Address  Rack  Slot\nn02   10.1.0.2    r1    2":                                            "r1",
		"Node  Serial No  Rack  Model\nn02   x7         r1    Dell R740":                                     "r1",
		"Node  Rack  Row\nn02   r1    a\nn12345 r2 b":                                                        "a r1",
		"node\t\track\tslot\nn02\t\tr1\t5\na-longer-name\tr1\t\t6":                                           "r1",
	} {
		got, err := pathOf(t, text)
		require.NoError(t, err, text)
		require.Equal(t, want, got, text)
	}
}

func TestDoubtfulColumnsAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"n01,u1,x1000\nn02,u2,x1000\nn03,u1,x1001":                               "add a header",
		"n01,sn1,x1000\nn02,sn2,x1000":                                           "add a header",
		"n01,rack1,row1\nn02,rack2,row1":                                         "add a header",
		"n02; u10; rack2\nn03; u11; rack2":                                       "add a header",
		"n01\tx1000\teast\nn02\tx1001\twest":                                     "add a header",
		"# node,row,rack\nn01,A,rack1\nn02,B,rack1":                              "no comment",
		"Asset,Model,Rack,Row\nn02,fat,Rack 2,A":                                 "add a header",
		"Node Serial No Rack Model\nn02 x7 r1 Dell R740":                         "separate the columns with commas",
		"Node  Serial  Rack  Slot\nn01   x7      r1    1\nn02           r1    2": "line 3 has 3 cells, and the header has 4",
		"node,serial,rack,slot\nn02,r1,5":                                        "line 2 has 3 cells",
		"node,vendor,rack,notes\nn02,Dell, Inc,r1,":                              "line 2 has 5 cells",
		"Hostname,Domain,Rack\nn02,hpc.example,r1":                               `"domain" and "rack" could both have the racks`,
		"Node ID,Hostname,Rack\n2,n02,r1":                                        `"node id" and "hostname" could both have the hosts`,
		"Hostname,Domain,Location\nn02,hpc.example,r1":                           "DNS",
		"Row,Node,Rack\n1,n01,r1\n2,n02,r1":                                      "r1 has more than one row, 1 and 2: if those are two racks, give each a name of its own, such as `1-r1`",
		"node,rack,row\nn[01-04],r1,1\nn[05-08],r1,01":                           "r1 has more than one row",
		"node,row,rack\nn01,a,r1\nn02,a,r1 # new":                                "number sign",
		"n01,Rack #1\nn02,Rack #2":                                               "number sign",
		"n01,Rack #A\nn02,Rack #B":                                               "number sign",
		"node,rack,row # from facilities\nn02,r1,a":                              "number sign",
		"Node  Serial  Rack  Slot  Model\nn02           r1    2     Dell R740":   "line 2 has 4 cells",
		"Node\t\tSerial\tRack\tModel\nn02\t\t\tr1\tDell R740":                    "line 2 has 3 cells",
		"Node  Rack Unit  Location\nn02   5          Room 1":                     "add a header",
		"Node Rack Row Model\nn02 r1 Dell R740":                                  "separate the columns with commas",
		"node,rack,circuit\nn01,r1,p1\nn02,r1,p2":                                "r1 has more than one circuit",
		"node,rack,row\nn01,r1,a\nn02,r2,":                                       "line 3: column 3 is empty",
		"node,rack,row\nn01,n02,r1,a":                                            "line 2",
		"node,rack,row\nn02,,a":                                                  "line 2",
		"node,rack,row\nn02,r1,a\nn02,r2,a":                                      "n02 is in r1 and r2",
		"node,rack,row":                                                          "n02 is not listed",
		"BlockName=b Nodes=n02\nBlockSizes=0":                                    "line 2: BlockSizes",
		"SwitchName=r Nodes=n02\nSwitchName=s Switches=r[":                       "line 2",
	} {
		_, err := pathOf(t, text)
		require.ErrorContains(t, err, want, text)
	}
}

func TestWiderDomainsFromTheFlagAndFromSlurm(t *testing.T) {
	for _, c := range []struct {
		flag, address, pattern string
		want                   Location
	}{
		{"Row1/Rack9", "top.leaf.n1", "switch.switch.node", Location{"row1/rack9", []string{"row1"}}},
		{"", "Top.s[1-2].leaf.n1.example.org", "switch.switch.switch.node", Location{"leaf", []string{"top", "s[1-2]"}}},
		{"", "top..leaf.n1", "switch.switch.switch.node", Location{"leaf", []string{"top"}}},
		{"", "b1.n1", "block.node", Location{Rack: "b1"}},
	} {
		t.Setenv("SLURM_TOPOLOGY_ADDR", c.address)
		t.Setenv("SLURM_TOPOLOGY_ADDR_PATTERN", c.pattern)
		at, err := Locate("n1", c.flag, "")
		require.NoError(t, err)
		require.Equal(t, c.want, at)
	}
}

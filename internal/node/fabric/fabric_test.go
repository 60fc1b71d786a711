package fabric

import (
	"net/netip"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// node builds links from lines of a name, an address or "-", and entries of /sys/class/net.
func node(lines ...string) (links []Link) {
	sys := fstest.MapFS{}
	for _, line := range lines {
		words := strings.Fields(line)
		for _, entry := range words[2:] {
			name, text, _ := strings.Cut(entry, "=")
			sys[words[0]+"/"+name] = &fstest.MapFile{Data: []byte(text + "\n")}
		}
	}
	for _, line := range lines {
		if words := strings.Fields(line); words[1] != "-" {
			links = append(links, devices{sys}.link(words[0], netip.MustParseAddr(words[1])))
		}
	}
	sortLinks(links)
	return links
}

func addresses(links []Link) string {
	var list []string
	for _, l := range links {
		list = append(list, l.IP.String())
	}
	return strings.Join(list, " ")
}

// The host's name has the address 10.0.0.1 throughout.
func TestCopiesPreferWhatIsFasterThanTheHostsOwnLink(t *testing.T) {
	const management = "eth0 10.0.0.1 device speed=1000"
	for name, c := range map[string]struct {
		links []Link
		want  string
	}{
		"IPoIB":               {node(management, "ib0 fd00::1 device type=32 speed=100000", "ib0 10.1.0.1"), "10.1.0.1"},
		"IPoIB with no speed": {node("eth0 10.0.0.1 device speed=25000", "mlx0 10.1.0.1 device type=32 speed=-1"), "10.1.0.1"},
		"Slingshot":           {node(management, "hsn1 10.1.0.2 device speed=200000", "hsn0 10.1.0.1 device speed=200000"), "10.1.0.1 10.1.0.2"},
		"a VLAN on a bond": {node("eth0 10.0.0.1 device speed=25000", "e1 - device speed=25000", "e2 - device speed=25000",
			"bond0 - bonding speed=50000 lower_e1 lower_e2", "bond0.7 10.1.0.1 lower_bond0"), "10.1.0.1"},
		"containers and tunnels": {node(management, "veth1 - speed=10000", "docker0 172.17.0.1 speed=10000 lower_veth1", "tun0 10.2.0.1 speed=10000", "lo 127.0.0.1"), ""},
		"a virtual machine":      {node("eth0 10.0.0.1 device speed=-1", "eth1 10.1.0.1 device speed=-1"), ""},
		"a name on the fabric":   {node("eth0 10.1.0.1 device speed=1000", "ib0 10.0.0.1 device type=32 speed=100000"), ""},
	} {
		assert.Equal(t, c.want, addresses(fasterThan(c.links, withAddressOf(c.links, "10.0.0.1"))), name)
	}
}

func TestANetworkIsANameAPatternOrASubnet(t *testing.T) {
	links := node("eth0 10.0.0.1 device speed=1000", "hsn0 10.1.0.1 device", "hsn1 10.2.0.1 device")
	for network, want := range map[string]string{"eth0": "10.0.0.1", "hsn*": "10.1.0.1", "10.2.0.0/16": "10.2.0.1"} {
		got, err := named(links, network)
		require.NoError(t, err)
		assert.Equal(t, want, addresses(got))
	}
	_, err := named(links, "ib0")
	assert.ErrorContains(t, err, "hsn0 10.1.0.1, hsn1 10.2.0.1, eth0 10.0.0.1")

	got, err := Choose("127.0.0.0/8", "")
	require.NoError(t, err)
	assert.Equal(t, "127.0.0.1", addresses(got))
}

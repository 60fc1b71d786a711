// Package fabric finds the network interfaces over which a node's copies should go.
package fabric

import (
	"cmp"
	"context"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/errcode"
)

const (
	// maxLinks bounds the addresses that each peer has to try.
	maxLinks = 3
	// lookupTimeout keeps a dead name server from holding up an agent's start.
	lookupTimeout = 2 * time.Second
	// A fabric whose driver gives no speed is faster than management Ethernet, and any other port is taken for that.
	assumedFabricBits = 40e9
	assumedPortBits   = 1e9
	// infinibandType is ARPHRD_INFINIBAND, which Omni-Path has too.
	infinibandType = 32
	// maxStack bounds a stack of virtual devices, such as a bridge on a VLAN on a bond.
	maxStack = 8
)

// fabricPrefixes start the usual names of IPoIB, Omni-Path, Slingshot and Aries interfaces.
var fabricPrefixes = []string{"ib", "opa", "hsn", "ipogif"}

// Link is an address of an interface that is up.
type Link struct {
	Name string
	IP   netip.Addr
	Bits int64 // a second; 0 if the driver does not say

	rank int64 // Bits, or a guess; 0 for a device with no hardware under it
}

// Choose returns the links that peers should try, best first. With a network, as --network gives it, that
// is the fastest that matches. With none, it is those that are faster than the link of host, which may be none.
func Choose(network, host string) ([]Link, error) {
	links, err := list()
	switch network = strings.TrimSpace(network); {
	case network != "" && err != nil:
		return nil, errcode.New(errcode.System, "cannot list the interfaces for --network: %w", err)
	case network != "":
		return named(links, network)
	case len(links) == 0 || links[0].rank == 0: // as where a sandbox hides them
		return nil, nil
	}
	return fasterThan(links, withAddressOf(links, host)), nil
}

// OfHost returns the link that has host's address, or the zero Link.
func OfHost(host string) Link {
	links, _ := list()
	return withAddressOf(links, host)
}

func withAddressOf(links []Link, host string) Link {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	// Peers may know a name that this node does not.
	ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for _, l := range links {
		if slices.ContainsFunc(ips, func(ip netip.Addr) bool { return ip.Unmap() == l.IP }) {
			return l
		}
	}
	return Link{}
}

func fasterThan(links []Link, usual Link) []Link {
	faster := slices.DeleteFunc(slices.Clone(links), func(l Link) bool { return l.rank <= usual.rank })
	faster = slices.CompactFunc(faster, func(a, b Link) bool { return a.Name == b.Name })
	return faster[:min(len(faster), maxLinks)]
}

func named(links []Link, network string) ([]Link, error) {
	subnet, _ := netip.ParsePrefix(network)
	var have []string
	for _, l := range links {
		if matched, _ := path.Match(network, l.Name); matched || subnet.Contains(l.IP) {
			return []Link{l}, nil
		}
		have = append(have, l.Name+" "+l.IP.String())
	}
	return nil, errcode.New(errcode.Invalid, "--network %s matches no interface of this node that is up and has an address (%s): give one of those by name, pattern or subnet",
		network, strings.Join(have, ", "))
}

// list returns every link, in the order of sortLinks.
func list() ([]Link, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	sys := devices{os.DirFS("/sys/class/net")}
	var links []Link
	for _, i := range interfaces {
		addresses, _ := i.Addrs() // an interface may go meanwhile
		for _, address := range addresses {
			prefix, err := netip.ParsePrefix(address.String())
			if err == nil && i.Flags&net.FlagRunning != 0 && !prefix.Addr().IsLinkLocalUnicast() {
				links = append(links, sys.link(i.Name, prefix.Addr()))
			}
		}
	}
	sortLinks(links)
	return links, nil
}

// sortLinks puts the fastest first, and IPv4 before IPv6. All nodes break ties alike.
func sortLinks(links []Link) {
	slices.SortStableFunc(links, func(a, b Link) int {
		return cmp.Or(cmp.Compare(b.rank, a.rank), cmp.Compare(a.Name, b.Name), cmp.Compare(a.IP.BitLen(), b.IP.BitLen()))
	})
}

// devices is /sys/class/net.
type devices struct{ fs.FS }

func (d devices) number(name, attribute string) int64 {
	text, _ := fs.ReadFile(d, path.Join(name, attribute))
	n, _ := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	return max(0, n)
}

func (d devices) link(name string, ip netip.Addr) Link {
	l := Link{Name: name, IP: ip}
	l.Bits, l.rank = d.speed(name, maxStack)
	return l
}

// speed believes only hardware, and bonds of it: a veth or a tunnel claims 10 Gb/s whatever it leads to.
func (d devices) speed(name string, depth int) (bits, rank int64) {
	has := func(entry string) bool {
		_, err := fs.Stat(d, path.Join(name, entry))
		return err == nil
	}
	claimed := d.number(name, "speed") * 1e6
	lower, _ := fs.Glob(d, path.Join(name, "lower_*"))
	switch {
	case len(lower) > 0 && depth > 0:
		for _, entry := range lower {
			b, r := d.speed(strings.TrimPrefix(path.Base(entry), "lower_"), depth-1)
			bits, rank = max(bits, b), max(rank, r)
		}
		if has("bonding") && rank > 0 && claimed > 0 {
			return claimed, claimed
		}
		return bits, rank
	case d.number(name, "type") == infinibandType || slices.ContainsFunc(fabricPrefixes, func(p string) bool { return strings.HasPrefix(name, p) }):
		return claimed, cmp.Or(claimed, assumedFabricBits)
	case has("device"):
		return claimed, cmp.Or(claimed, assumedPortBits)
	}
	return 0, 0
}

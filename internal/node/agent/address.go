package agent

import (
	"cmp"
	"net"
	"os"
	"strconv"
	"strings"

	"halyard.example/kedge/internal/base/errcode"
	"halyard.example/kedge/internal/node/fabric"
)

// listen opens the control port, and the data port after it.
func listen(address string) (control, data net.Listener, err error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, nil, err
	}
	if control, err = net.Listen("tcp", address); err != nil {
		return nil, nil, err
	}
	if port != "0" {
		port = strconv.Itoa(control.Addr().(*net.TCPAddr).Port + 1)
	}
	if data, err = net.Listen("tcp", net.JoinHostPort(host, port)); err != nil {
		control.Close()
		return nil, nil, err
	}
	return control, data, nil
}

// advertised returns the address at which other nodes reach a listener. Control
// traffic always goes there, since a login node may not be on the fabric.
func (c *Config) advertised(l net.Listener) string {
	address := l.Addr().(*net.TCPAddr)
	host := c.networkName()
	if !address.IP.IsUnspecified() {
		host = address.IP.String()
	}
	return net.JoinHostPort(cmp.Or(c.Advertise, host), strconv.Itoa(address.Port))
}

// networkName is Host, unless that is a name that only Slurm knows, as one with a NodeHostname may be.
func (c *Config) networkName() string {
	own, err := os.Hostname()
	if err != nil || c.Host != os.Getenv("SLURMD_NODENAME") || strings.HasPrefix(own+".", c.Host+".") {
		return c.Host
	} else if _, err := net.LookupHost(c.Host); err != nil { //nolint:noctx // the resolver has a time limit of its own
		return own
	}
	return c.Host
}

// dataAddresses returns where peers should send copies, the best first.
func (c *Config) dataAddresses(l net.Listener) (addresses []string, err error) {
	address := l.Addr().(*net.TCPAddr)
	bound := !address.IP.IsUnspecified()
	if c.Network == "" && (bound || c.Advertise != "") {
		return []string{c.advertised(l)}, nil
	}
	links, err := fabric.Choose(c.Network, c.networkName())
	if err != nil {
		return nil, err
	}
	for _, link := range links {
		if bound && !address.IP.Equal(link.IP.AsSlice()) {
			return nil, errcode.New(errcode.Invalid, "--network %s is %s, but --listen is on %s alone: leave the host out of --listen", c.Network, link.IP, address.IP)
		}
		addresses = append(addresses, net.JoinHostPort(link.IP.String(), strconv.Itoa(address.Port)))
	}
	if c.Network == "" {
		addresses = append(addresses, c.advertised(l))
	}
	return addresses, nil
}

func isInterface(name string) bool {
	_, err := net.InterfaceByName(name)
	return name != "" && err == nil
}

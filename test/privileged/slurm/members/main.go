// Members stands for the agents of thousands of nodes, which join a real cluster and hold nothing.
//
//	members STORE DIR FIRST LAST
//
// The nodes are nid00001 and so on, in racks of 32. Those die that the file "dead" names.
package main

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"halyard.example/kedge/internal/base/tick"
	"halyard.example/kedge/internal/control/cluster"
	"halyard.example/kedge/internal/control/creds"
	"halyard.example/kedge/internal/control/operator"
	"halyard.example/kedge/internal/format/pb"
	"halyard.example/kedge/internal/store"
)

const rackSize = 32

type idleNode struct{}

func (idleNode) Changed() <-chan struct{} { return nil }
func (idleNode) Report() *pb.Report       { return &pb.Report{Usage: &pb.Usage{}} }
func (idleNode) Obey(*pb.Orders)          {}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx, location, dir := context.Background(), os.Args[1], os.Args[2]
	first, last := must(strconv.Atoi(os.Args[3])), must(strconv.Atoi(os.Args[4]))
	st := must(store.Open(location))
	tls := must(creds.Load(ctx, st))
	status := must(must(operator.Dial(ctx, location)).Do(ctx, &pb.Command{Verb: pb.Command_STATUS, Brief: true})).Status
	kills := map[string]context.CancelFunc{}
	for i := first; i <= last; i++ {
		name, listener := fmt.Sprintf("nid%05d", i), must(net.Listen("tcp", "127.0.0.2:0"))
		config := cluster.Config{
			Hello: &pb.Hello{
				Name: name, Host: name, Domain: fmt.Sprint("rack", (i-1)/rackSize), Socket: "/none", ControlAddress: listener.Addr().String(),
				DataAddress: "127.0.0.1:1", Allocation: status.Nodes[0].Hello.Allocation, Settings: status.Settings,
			},
			Listener: listener, Store: st, TLS: tls, Clock: new(tick.Clock), Log: slog.New(slog.DiscardHandler), Dir: filepath.Join(dir, name),
		}
		life, kill := context.WithCancel(ctx)
		kills[name] = kill
		go func() {
			if err := cluster.Run(life, config, idleNode{}); life.Err() == nil {
				log.Fatal(name, ": ", err)
			}
		}()
	}
	for range time.Tick(50 * time.Millisecond) {
		for _, name := range strings.Fields(string(must(os.ReadFile("dead")))) {
			if kill := kills[name]; kill != nil {
				kill()
			}
		}
	}
}

package sim

import "halyard.example/kedge/internal/format/pb"

// readAhead tells the leaders where a run is about to start. Every other time the word is for a run
// that never comes, so that nodes keep reading each new guess while this one saves, and faults strike.
// In a chain that would read the store after the donors have gone, which no launcher does.
func (w *world) readAhead(r *run, nodes []*node) {
	command := &pb.Command{Verb: pb.Command_STAGE, Size: uint32(len(nodes))}
	if len(w.runs)%2 == 0 && w.chain == nil {
		command.AfterRun = r.id
	} else if len(w.runs) > 0 {
		command.AfterRun = w.runs[len(w.runs)-1].id
	}
	for rank, n := range nodes {
		command.Stages = append(command.Stages, &pb.Stage{Node: n.name, Ranks: r.parts[rank].spans()})
	}
	w.serial++
	id := w.serial
	for _, n := range w.nodes {
		if l := n.leader; l != nil {
			l.inbox = append(l.inbox, func() { l.c.Command(id, command) })
		}
	}
}

package catalog

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// roll notes who has gone down and who is back, so that a new leader neither misses nor repeats it.
func (c editor) roll(op *pb.Entry_Roll) {
	back := map[string]bool{}
	for _, name := range op.Up {
		back[name] = true
	}
	c.Absences = append(slices.DeleteFunc(c.Absences, func(a *pb.Absence) bool { return back[a.Name] }), op.Down...)
}

package collect

import "halyard.example/kedge/internal/control/coordinator/fleet"

// means is what the nodes have for keeping copies.
type means struct {
	caps               int64
	sickDisks, domains int
}

func meansOf(f *fleet.Fleet) means {
	m := means{domains: f.Domains()}
	for _, n := range f.Live() {
		if m.caps += n.Up().GetReport().GetUsage().GetDiskCap(); n.DiskTrouble() {
			m.sickDisks++
		}
	}
	return m
}

// exceed reports whether a shortage that was found with the earlier means may be over.
func (m means) exceed(earlier means) bool {
	return m.caps > earlier.caps+earlier.caps/8 || m.sickDisks < earlier.sickDisks || m.domains > earlier.domains
}

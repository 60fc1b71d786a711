package catalog

import (
	"slices"

	"halyard.example/kedge/internal/format/pb"
)

// setAilment replaces or deletes the record of one node's or domain's health.
func (c editor) setAilment(a *pb.Ailment) {
	c.Ailments = slices.DeleteFunc(c.Ailments, func(old *pb.Ailment) bool { return old.Name == a.Name && old.Domain == a.Domain })
	if a.Times > 0 {
		c.Ailments = append(c.Ailments, a)
	}
}

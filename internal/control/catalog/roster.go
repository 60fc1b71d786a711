package catalog

import (
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"halyard.example/kedge/internal/format/pb"
)

// Present returns the members that have been in the roster's own allocation.
func Present(roster []*pb.Member) []*pb.Member {
	return slices.DeleteFunc(slices.Clone(roster), (*pb.Member).GetEarlier)
}

// HasMember reports whether m is listed, under the same domain, disk and allocation.
func (c Catalog) HasMember(m *pb.Member) bool {
	i, found := slices.BinarySearchFunc(c.Members, m, byName)
	return found && proto.Equal(c.Members[i], m)
}

func byName(a, b *pb.Member) int { return strings.Compare(a.Name, b.Name) }

func (c editor) changeMembers(change *pb.Entry_Members) {
	leaving := map[string]bool{}
	for _, name := range change.Forget {
		leaving[name] = true
		delete(c.Addresses, name)
	}
	for _, m := range change.Join {
		leaving[m.Name] = true
	}
	short := c.Next.ShortRoster || len(Present(c.Members)) == 0 // an allocation begins so
	staying := slices.DeleteFunc(slices.Clone(c.Members), func(m *pb.Member) bool { return leaving[m.Name] })
	c.Members, c.NextChanged = append(staying, change.Join...), true
	if change.Announced != 0 {
		c.Next.ShortRoster = short && len(Present(c.Members)) < int(change.Announced)
	}
	if len(change.Forget) > 0 && !c.HasSaved && c.cat().JobHasSaved() {
		c.Next.Unheard, c.Next.Rebuilt, c.ForgotUnheard = true, false, true
	}
	slices.SortFunc(c.Members, byName)
}

// takeAddresses lets a later leader hail the hosts of the members that it has yet to meet. The store log does not list them.
func (c editor) takeAddresses(op *pb.Entry_Addresses) {
	if c.Addresses == nil {
		c.Addresses = map[string]string{}
	}
	maps.Copy(c.Addresses, op.ByName)
}

// UnloggedMembers returns those that a later epoch may not find in the store log.
func (c Catalog) UnloggedMembers() (members []*pb.Member) {
	stored, pending := c.Stored.Roster, c.Pending.GetRoster()
	// All three lists are in the order of names.
	lists := func(rest *[]*pb.Member, m *pb.Member) bool {
		for len(*rest) > 0 && (*rest)[0].Name < m.Name {
			*rest = (*rest)[1:]
		}
		return len(*rest) > 0 && (*rest)[0].Name == m.Name
	}
	for _, m := range c.Members {
		if !lists(&stored, m) || c.Pending != nil && !lists(&pending, m) {
			members = append(members, m)
		}
	}
	return members
}

// JobHasSaved reports whether the job has ever saved. A log that was rebuilt may know that, and not the job's name.
func (c Catalog) JobHasSaved() bool { return c.Next.Job != "" || c.Next.Unheard }

func (c editor) doubtRoster(doubt bool) {
	if c.Next.RosterDoubted, c.NextChanged = 0, true; doubt {
		c.Next.RosterDoubted = c.cat().Epoch()
	}
}

// stopLookingBack takes in that no restore will want what only nodes that are not heard of could bring.
func (c editor) stopLookingBack() {
	next := c.Next
	c.NextChanged = c.NextChanged || next.Unheard || next.RosterDoubted != 0
	next.Unheard, next.Rebuilt, next.RosterDoubted = false, false, 0
}

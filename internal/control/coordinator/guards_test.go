package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/format/pb"
)

// The simulation does not reach these rules, so its planted bugs name these tests.

func TestDisklessPartnersDoNotSaveTheBundleOfANodeWithADisk(t *testing.T) {
	s := newStory(t)
	s.claim("first", "a", "b", "c")
	s.ups[1].Hello.Diskless, s.ups[2].Hello.Diskless = true, true
	s.lead(s.c.cat)
	run := s.launch("run1")
	s.capture(run)
	hold := func(up *pb.Up) {
		up.Report.Holdings = []*pb.Holding{{Bundle: run.Attempts[0].Bundle.Id, Run: run.Id, Seq: 1, Synced: !up.Hello.Diskless}}
		s.pass(10 * time.Second)
	}
	hold(s.ups[1])
	hold(s.ups[2])
	require.Empty(t, s.c.reporter.List())
	hold(s.ups[0])
	require.Len(t, s.c.reporter.List(), 1)
}

func TestANodeThatOnlyANoticeNamesJoinsTheRoster(t *testing.T) {
	s, _ := slowSaves(t)
	s.claim("first", "a", "b")
	s.ups[0].Notices = &pb.Notices{Members: []*pb.Member{{Name: "added", Domain: "added"}}}
	s.lead(s.c.cat)
	s.pass(5 * time.Second)
	require.True(t, slices.ContainsFunc(s.c.cat.Members, func(m *pb.Member) bool { return m.Name == "added" }), s.c.cat.Members)
}

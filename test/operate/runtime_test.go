package operate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/control/health"
	"halyard.example/kedge/internal/launch/local"
)

func TestTheStoreAloneGivesTheRuntime(t *testing.T) {
	type status struct{ Runtime health.Runtime }
	s := up(t, local.Config{PlainStore: true})
	s.runTo(10)
	s.says("drain", "--wait")
	live := decode[status](t, s.says("status", "--json")).Runtime
	require.NoError(t, s.Kill("all"))

	text, object := s.kedge("status").start(), s.kedge("status", "--json").start()
	require.Regexp(t, `^Lost +[\d.]+% of `, text.exits(3).out.String())
	stored := decode[status](t, object.exits(3).out.String()).Runtime
	require.Equal(t, live.SinceUnixMs, stored.SinceUnixMs)
	require.Positive(t, stored.Ms)
	require.Equal(t, stored.Ms, stored.WorkMs+stored.LostMs)
}

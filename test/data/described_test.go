package data_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"halyard.example/kedge/client"
	"halyard.example/kedge/internal/launch/local"
	"halyard.example/kedge/internal/launch/local/localtest"
	"halyard.example/kedge/reader"
)

func TestADescriptionSurvivesExportAndImport(t *testing.T) {
	t.Parallel()
	const description = "type=float64\nshape=2,3\n"
	u := newUser(t, local.Config{})
	k, err := client.Open(client.Options{Size: 1, Socket: u.Socket(0)})
	require.NoError(t, err)
	defer k.Close()
	require.NoError(t, k.Protect("sea/temp", make([]byte, 48)))
	require.NoError(t, k.Describe("sea/temp", description))
	require.NoError(t, k.Checkpoint(1, client.Required))
	_, err = k.Wait(client.Durable, client.Forever)
	require.NoError(t, err)
	u.run("kedge export out")

	other := user{t, localtest.Up(t, local.Config{}), u.home}
	other.run("kedge import out")
	c, err := reader.Open(t.Context(), other.Store(), 0)
	require.NoError(t, err)
	defer c.Close()
	regions, err := c.Regions(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, []reader.Region{{Name: "sea/temp", Bytes: 48, Description: description}}, regions)
}

package doctor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMountOptions(t *testing.T) {
	for _, c := range []struct {
		kind    string
		options map[string]string
		results []string
	}{
		{"nfs4", map[string]string{"vers": "4.2", "hard": ""}, []string{Warn}},
		{"nfs", map[string]string{"lookupcache": "pos"}, []string{OK}},
		{"nfs", map[string]string{"lookupcache": "none", "nocto": ""}, []string{Warn}},
		{"nfs", map[string]string{"nocto": ""}, []string{Warn, Warn}},
		{"ext4", nil, nil},
	} {
		var results []string
		for _, f := range mount(c.kind, c.options) {
			results = append(results, f.Result)
		}
		require.Equal(t, c.results, results, c)
	}
}

package main

import (
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"halyard.example/kedge/internal/base/config"
)

func TestEveryNumberIsDecimal(t *testing.T) {
	walk(root, config.AsTyped)
	numbers := 0
	walk(root, func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if !regexp.MustCompile(`int\d*(Slice)?$|float|count`).MatchString(flag.Value.Type()) {
				return
			}
			numbers++
			name, before := cmd.CommandPath()+" --"+flag.Name, flag.Value.String()
			for _, text := range []string{"0x10", "0b11", "0o17", "1_000", "NaN", ""} {
				require.Error(t, flag.Value.Set(text), "%s %s", name, text)
			}
			require.NoError(t, flag.Value.Set("0000016"), name)
			require.Equal(t, "16", strings.Trim(flag.Value.String(), "[]"), name)
			_ = flag.Value.Set(before) // a list cannot be emptied
		})
	})
	require.Greater(t, numbers, 50)
}

func TestEveryTimeTakesDays(t *testing.T) {
	walk(root, config.AsTyped)
	times := 0
	walk(root, func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if kind := flag.Value.Type(); kind != "duration" && kind != "interval" {
				return
			}
			times++
			name, before := cmd.CommandPath()+" --"+flag.Name, flag.Value.String()
			require.ErrorContains(t, flag.Value.Set("1M"), "months", name)
			require.NoError(t, flag.Value.Set("2-00:00:00"), name)
			require.Equal(t, "48h0m0s", flag.Value.String(), name)
			require.NoError(t, flag.Value.Set(before), name)
		})
	})
	require.Greater(t, times, 20)
}

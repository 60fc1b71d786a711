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
	walk(root, config.Decimal)
	numbers := 0
	walk(root, func(cmd *cobra.Command) {
		cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if !regexp.MustCompile(`int|float|count`).MatchString(flag.Value.Type()) {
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

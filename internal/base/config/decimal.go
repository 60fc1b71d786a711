package config

import (
	"errors"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// Decimal makes every number that a flag of cmd takes decimal, from the command
// line, the environment or a file. Left alone, pflag reads 016 as 14 and 0x10 as 16.
func Decimal(cmd *cobra.Command) {
	for _, flag := range flagsOf(cmd) {
		if _, done := flag.Value.(decimal); !done && numberType.MatchString(flag.Value.Type()) {
			flag.Value = decimal{flag.Value}
			if flag.DefValue == "[]" {
				flag.DefValue = "" // the help leaves out an empty list only for pflag's own types
			}
		}
	}
}

var (
	numberType = regexp.MustCompile(`^(u?int|float)\d*(Slice)?$`)
	// The groups are the sign, and the number without its leading zeros.
	numberText = regexp.MustCompile(`^(?:\+|(-))?0*((?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?)$`)
)

type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	numbers := []string{text}
	if strings.HasSuffix(d.Type(), "Slice") {
		numbers = strings.Split(text, ",")
	}
	for i, number := range numbers {
		match := numberText.FindStringSubmatch(strings.TrimSpace(number))
		if match == nil {
			return errors.New("write a decimal number, with no unit or separator")
		}
		numbers[i] = match[1] + match[2]
	}
	return d.Value.Set(strings.Join(numbers, ","))
}

package config

import (
	"errors"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"halyard.example/kedge/internal/base/units"
)

// AsTyped makes the flags of cmd read values as people type them, on the command line,
// in the environment or in a file. Left alone, pflag reads 016 as 14, and knows no days.
func AsTyped(cmd *cobra.Command) {
	for _, flag := range flagsOf(cmd) {
		switch flag.Value.(type) {
		case decimal, duration:
			continue
		}
		if numberType.MatchString(flag.Value.Type()) {
			flag.Value = decimal{flag.Value}
		} else if d, err := time.ParseDuration(flag.DefValue); err == nil && flag.Value.Type() == "duration" {
			flag.Value, flag.DefValue = duration{flag.Value}, units.FormatDuration(d)
		}
		if flag.DefValue == "[]" && numberType.MatchString(flag.Value.Type()) || flag.DefValue == units.FormatDuration(0) {
			flag.DefValue = "" // the help leaves out an empty default only for pflag's own types
		}
	}
}

type duration struct{ pflag.Value }

func (d duration) Set(text string) error {
	length, err := units.ParseDuration(text)
	if err != nil {
		return err
	}
	return d.Value.Set(length.String())
}

var (
	numberType = regexp.MustCompile(`^(u?int|float)\d*(Slice)?$`)
	// The groups are the sign, and the number without its leading zeros.
	numberText = regexp.MustCompile(`^(?:\+|(-))?0*((?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?)$`)
	// thousands is what follows the comma in 2,048.
	thousands = regexp.MustCompile(`^0\d\d\s*$`)
)

type decimal struct{ pflag.Value }

func (d decimal) Set(text string) error {
	numbers := []string{text}
	if strings.HasSuffix(d.Type(), "Slice") {
		numbers = strings.Split(text, ",")
	}
	for i, number := range numbers {
		if i > 0 && thousands.MatchString(number) {
			return errors.New("a comma separates the numbers of a list, so write each with no comma after its thousands, as in 2048,1984")
		}
		match := numberText.FindStringSubmatch(strings.TrimSpace(number))
		if match == nil {
			return errors.New("write a decimal number, with no unit or separator")
		}
		numbers[i] = match[1] + match[2]
	}
	return d.Value.Set(strings.Join(numbers, ","))
}

// Package units reads and prints sizes, rates and times as people type them. Its types
// are flag values: pass (*units.Size)(&bytes) to Flags().Var.
package units

import (
	"fmt"
	"math"
	"strings"
	"unicode"

	"github.com/dustin/go-humanize"
)

// Size is a number of bytes.
type Size int64

// Rate is a number of bytes a second.
type Rate int64

// ParseSize reads a size such as 64GiB or "1.5 TB". G and GB are powers of 1000.
func ParseSize(text string) (int64, error) {
	n, ok := parse(text)
	if !ok {
		return 0, fmt.Errorf("%q is not a size: write a number and a unit, such as 64GiB or 1.5TB", text)
	}
	return n, nil
}

// ParseRate reads a rate such as 400MB/s. The "/s" is optional, and the unit is not.
func ParseRate(text string) (int64, error) {
	size := strings.TrimSuffix(strings.ToLower(strings.TrimSpace(text)), "/s")
	n, ok := parse(size)
	// Gb/s means bits to most people, and reading it as bytes would be 8 times too fast.
	bits := strings.Contains(text, "b") && text != strings.ToLower(text)
	if bare := n != 0 && !strings.ContainsFunc(size, unicode.IsLetter); !ok || bits || bare {
		return 0, fmt.Errorf("%q is not a rate in bytes: write a number and a unit, such as 400MB/s or 40GB/s", text)
	}
	return n, nil
}

func parse(text string) (int64, bool) {
	// humanize drops commas, which would read 1,5GB as 15GB.
	if strings.Contains(text, ",") {
		return 0, false
	}
	n, err := humanize.ParseBytes(strings.TrimSpace(text))
	return int64(n), err == nil && n <= math.MaxInt64
}

// Set implements pflag.Value.
func (s *Size) Set(text string) (err error) {
	*(*int64)(s), err = ParseSize(text)
	return err
}

// String rounds to a few digits, for people.
func (s Size) String() string {
	if s == 0 {
		return "0"
	}
	return humanize.IBytes(uint64(s))
}

// Type implements pflag.Value.
func (Size) Type() string { return "size" }

// Set implements pflag.Value.
func (r *Rate) Set(text string) (err error) {
	*(*int64)(r), err = ParseRate(text)
	return err
}

// String rounds to a few digits, for people.
func (r Rate) String() string {
	if r == 0 {
		return "0"
	}
	return humanize.Bytes(uint64(r)) + "/s"
}

// Type implements pflag.Value.
func (Rate) Type() string { return "rate" }

package rankenv

import "fmt"

// MemoVariable lets a launch's set-ups be remembered. It has two stamps: that of the launch, and that of the
// earliest launch whose set-ups it may recall. Stamps rise from one launch to the next, and from one `kedge run` to the next.
const MemoVariable = "KEDGE_MEMO"

// MemoStamps is the value of MemoVariable.
type MemoStamps struct{ Launch, Floor uint64 }

// Env returns the variable with its value.
func (s MemoStamps) Env() string { return fmt.Sprintf("%s=%d:%d", MemoVariable, s.Launch, s.Floor) }

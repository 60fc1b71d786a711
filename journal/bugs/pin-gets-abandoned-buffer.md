# A pin got a buffer whose allocation had been abandoned

Script: `test/privileged/stalls/pin-gets-abandoned-buffer.sh`. A model found it in 0.5.0, on the real programs. Its trigger: plain use.

**How it showed.** With default settings and memory to spare, a state grows and the program takes a pin. The call is skipped with "the job needed the memory of a buffer; give the job more memory", and the pin is missed. A `KEDGE_REQUIRED` call fares the same.

**Cause.** `Prepare` grows every buffer that the rank has, though it wants only one (internal/node/tier/prepare.go:30). The lean review abandons the surplus one (tier/budget.go:278). `fit` sees an abandoned allocation only once that has ended (tier/take.go:153), so the call gets it, and fails at runs/rank.go:189.

**Fix.** An allocation counts as failed from the moment at which it is abandoned. Such a buffer is chosen after the rank's others, and is allocated anew if it is chosen. Restores on another layout take their buffers by the same function.
`Prepare` still grows both buffers, since a job that calls often needs both. Only a buffer with no pin is abandoned, so a required call needs no second try.

**Test.** The script, which failed before the fix.

**Cost.** None.

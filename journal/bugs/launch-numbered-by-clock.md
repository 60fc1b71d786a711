# A wrong clock put two launches in the wrong order

A model that tested the clients saw it by reading. It was never released.

**How it would show.** A new `kedge run` starts on a machine whose clock is behind the last one's by more than the time between them. The old ranks take its claim for an earlier one, and are not held.
A new rank that first protects an output after its restore can be held by the old claim.

**Cause.** A launch's number was its launcher's time.

**Fix.** The store's notice has the last launch's number, and the next is above it. The clock stays as a floor, in case the notice is lost.

**Test.** `TestALaunchIsNumberedAboveTheLastWhateverTheClocksSay`, which checks the numbers.

**Cost.** The notice has one more field.

**Not covered.** Only the clock counts if the last launch's notice was never written, or if the store takes over a second to give it.

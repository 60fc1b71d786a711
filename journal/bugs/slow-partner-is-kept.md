# A slow partner is kept for good

**Found by** a model, with `test/measure/save-tail.py`. With two receivers at a tenth of their speed, some runs of 0.7.0 took seven times the links' limit, in every save from then on.

**Cause.** A hedge was compared with its rival one second after it was started. Where queues are full, its handshakes take most of that second, so it had sent next to nothing, and lost.
The node then put the pace down to its own link, tried no other partner, and learnt that pace as its habit. Two slow partners in a row had the same effect.
The log also called a partner slow whenever a hedge began, so it named sound partners of slow senders, hundreds of times in a large job.

**Fix.** The trial starts at the hedge's first byte, and lasts longer when more is at stake. A push that is far behind gets a second trial. A partner is called slow only once a hedge has pulled away. See [the tail of a save](../the-tail-of-a-save.md).

**Tests.** In `hedging/trial_test.go`, `TestASlowPartnerIsLeftEvenIfTheNextTakesLongToAnswer` and `TestTwoSlowPartnersAreNotTakenForASlowLink` took 80 s for 8 under the old rules. `TestASlowSenderBlamesNoPartnerAndWastesLittle` failed too.

**Cost.** A sender that has just become over six times slower makes two trials, where it made one. Each takes about 3% of its bytes, or half of its link for a second.

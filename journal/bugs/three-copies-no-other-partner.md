# With three copies in three racks, one partner had no stand-in

Script: `three-copies-no-other-partner`. A model that tested the core under load and faults found it.

**How it showed.** A spare's disk was too small for a copy. With `--copies 3` and three racks, every checkpoint waited for its deadline and was skipped.

**Cause.** With no fourth domain, both hedges were taken from the first partner's domain. Nothing could replace the second partner.

**Fix.** Each partner's domain gets one hedge before any gets two.

**Test.** The script.

**Cost.** The first partner has one stand-in where it had two.

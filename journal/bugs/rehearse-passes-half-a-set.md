# A rehearsal passes a job that watches only half of its restart files

Script: `test/e2e/rehearse/rehearse-passes-half-a-set.sh`. A model found it, as a tester.

**How it shows.** The user watches `ocean.{step}` and forgets `ice.{step}`. The verdict is `EXACT`, and after a rollback the ice starts cold, with status 0.

**Cause.** Each resume found all of the killed run's files.

**Fix.** The first resume does without the files that bear the set's label, were written after the set before, and match no pattern. They are put back for the comparison. To take away all that the killed run wrote would fail right jobs, whose script divides the mesh once, or keeps a pointer file.

**Cost.** None in time. A forgotten file whose name lacks the label is still noticed only if the killed run has written it again.

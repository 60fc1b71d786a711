# A new leader compared its clock with the last one's

A model found both cases by reading. The leader's scripted tests showed them. One machine has one wall clock, so they were not run on the real programs.

**The wait for nodes.** A run that had outlived its epoch waited for absent nodes from the time that the catalog gave for its start. A new leader whose clock was ahead took that wait for over, and could restore an older checkpoint at once. Each leader now counts from when it first had the run. So a change of leader begins that wait again, as it does for any other run. `TestALeaderWhoseClockIsAheadStillWaitsForNodes` shows it.

**The rule's periods.** The job's clock advanced by the difference of two leaders' clocks. Leaders that took turns could so use up one period each time. A voter now notes by its own clock when it saw the last commit. As a leader it goes by that, if the wall clocks disagree with it by more than a save can take. `TestTheJobsClockIgnoresThoseOfAnEpochsLeaders` shows it. The wait for a replaced node, a tenth of the work at stake, now also heeds the job's clock, so a clock that is behind no longer cancels it.

**What cannot be fixed.** Take an allocation that starts a day after the last, and one that starts at once with its clock a day ahead. No process spans either gap, and they find the same store. The first must begin a new daily period. So the second does too, which costs one period at most. The same holds for a voter that got the catalog as an image, and leads before the next commit.

**Elsewhere.** The other uses of another leader's time were read. They give figures for the status, the patrol's pace, the names of missing nodes, and when room is made early. One bounds the wait for a save that a crash has cut short, which was never reported.

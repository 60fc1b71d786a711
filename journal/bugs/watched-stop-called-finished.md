# watched-stop-called-finished

Script: `tools/watched-stop-called-finished`. A model that tested the operator's tools found it. **It is open**, and no fix has been tried. These are the finder's notes.

- Class: wrong. Rank: 1 (one signal). It was a lead in BUGS.md.
- Promise: R2, R5.
- For users: if the stop signal also reaches a watched program, and it exits with 0, `kedge run` says "the job finished" and exits 0, so an unfinished job is not resumed.
- How it showed: the log has "stopping: got a signal (terminated)", then "the job finished. Checkpoint ... (step 3) is durable", for a job of 100 steps. If the program writes one more set as it leaves, the result depends on a race with that save (I saw 75).
- Cause: internal/launch/supervisor.go `supervise`: `s.clean && s.stop.advised && !s.watching()` leaves watched jobs out, so the next case calls the exit a finish.
- Fix: if `kedge run` has had a signal, report a watched job's clean exit as Stopped (75); a job that had really finished loses only one idle relaunch.

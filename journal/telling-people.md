# A hook for people

A campaign could give up on a Friday, and only a dashboard that somebody had set up would say so.

- **The event is data.** A template with the reason in it would run the model's last words as shell. So the command line is fixed, and the event comes in variables and as JSON.
- **One process for each event,** with no queue, since one that hangs would hold back the word that the job has given up.
- **Its streams are files in memory,** of a fixed size. With the job's own streams, a command that hangs would hold `kedge run | tee` open. With pipes, it would die of SIGPIPE when `kedge run` ends.
- **The 10 s at the end** are the one place where the command costs time. Without them Slurm kills the mail with the script. A requeue does not wait.
- **A stall has its own clock,** since the supervisor's loop may be what hangs. A fixed hour would cry at each save of a job that saves every three. So the limit is three times the longest gap. A gap that raised an alarm is not learned, or one outage would deafen it, unless the last gap raised one too.

A dead process runs no hook, and nothing runs while a job waits in the queue. That is left to an alert, whose 12 hours must be set to the site's waits.

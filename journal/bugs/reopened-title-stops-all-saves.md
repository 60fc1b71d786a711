# A model that rewrites its log's title and closes the file loses a launch's work

Script: `test/privileged/outputs/reopened-title-stops-all-saves.sh`. A model wrote it for what [a fix](rewritten-title-stops-all-saves.md) has left. It is a regression from [the primer](../priming-a-launchs-file.md).

**How it shows.** Each checkpoint of the first resumed launch is refused. A model that only warns of that computes to its end, and the job gives up with 70. No saved row is lost, and the next run is not primed.

**Still open.** A model that trims the file which it finds leaves the same bytes, and to accept those would give it a second header. Two ways are left to try: have `kedge run` end the launch at this refusal, or hear whether the program has read the primer. `NAME.kedge-bare` prevents it.

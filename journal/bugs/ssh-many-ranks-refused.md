# sshd dropped the connections of a host's many ranks

Script: `test/privileged/launch/ssh-many-ranks-refused.sh`.

A model found it. The class is PROMISE, and the trigger is plain use: `kedge run --hosts h1,h2 --shell ssh --ranks 96 -- ./model`, with sshd's default settings.

Kedge starts such a program once for each rank, and exits with 70 only if the job failed (docs/run.md).

Each launch loses ranks with "exit status 255", and after three Kedge gives up with 70 and blames the program.

`startRanks` in internal/launch/start.go opens a connection for every rank at once, and sshd begins to drop them past ten that have not logged in (MaxStartups). It could start a host's ranks through one connection, or only a few at a time.

The script needs `sshd.sh.inc` beside it, and Debian's openssh-server, which .ci/packages lacks.

**Fix.** At most eight shells log in to a host at once. A shell reads its input only once it has logged in, so the pipe shows that.

**Cost.** A host of 48 ranks takes six logins' time to start. One that dies meanwhile holds the launch up for 30 s.

# Legs, for workflow tools

## The problem

Ocean centres run a campaign through a tool that owns submission and retries. A model read the sources of five.

| Tool | What status 0 does | After any other | What else matters |
|---|---|---|---|
| Cylc 8.0.2 | Starts the next cycle | Retries, by `execution retry delays` | Each cycle has its own directory. Its own time limit is `timeout --signal=XCPU`, and the job's trap sends that signal on again, reports the failure and exits without waiting. |
| ecFlow 5.9 | The script calls `--complete` | Retries at once, up to `ECF_TRIES` | The script's trap reports the failure. |
| Autosubmit | Makes the `_COMPLETED` file | Retries, by `RETRIALS` | It gives `CHUNK` as a number, and traps `SIGXCPU` too. |
| payu | Archives, and submits the next run | Stops | It counts from 0, and a forced retry deletes the work directory. |
| CIME | Looks for words in a new log, and resubmits | Stops, unless a pattern matches the log | A run's length is usually relative to its restart. |

Plain `kedge run` already went on from the last checkpoint, and returned 75 for a stop, which each tool takes for a failure to retry. What clashed:

- Nothing tied a command to a part of the job. A rerun of February, or April before March, ran from whatever checkpoint was newest, with the wrong forcing, and gave 0.
- The guards requeue a job whose first node dies, with or without `--requeue`. The tool would then have two.
- Go ignores `SIGXCPU`, so at Cylc's limit `kedge run` would have gone on as an orphan, and barred every retry.
- A new part whose script hid a failed start got 0, since "the last run had come to its end".

## The choices

**The name.** "Chunk" already means 2 MiB of a snapshot. "Leg" had no meaning here.

**How a leg is named.**

| Option | Why, or why not |
|---|---|
| By steps, with no record: the newest checkpoint says where the job is | Nothing to store, and it would catch a model that overshoots. But tools know dates, a watched `{time}` has no step, and a checkpoint at the last step does not say that the model has written its last files. |
| By a name, in the order that names sort | That guesses, and cannot see a month that was left out. |
| **`START..END`, compared only for equality** | Chosen. A gap or an overlap shows, in any calendar. |

The first leg must be declared. Otherwise leg 40 on a store that was made anew would start from the initial state.

**Where it is recorded.** A field in the notice is rewritten at every post, and may be lost. A list of finished legs in one file would need every rollback, reset and recovery to edit it. So there is one file for each finished leg, named by its last checkpoint, and a leg counts while the store log says that the job descends from that checkpoint. No other command knows of legs, a late writer can only add a true statement, and an admission reads one of these files however long the campaign is.

The first build looked only at the log's gaps. A model that tested it took the job back with `KEDGE_REPLACE`, and with a reset that `kedge recover` then forgot. Neither leaves a gap, so leg 3 ran from step 5 and gave 0. A leg now also needs the job's newest durable step to be at least its own.

**A retry of the last finished leg** runs nothing and gives 0. A tool does that when it has missed the end. **An earlier leg** is refused, though "done" would be true of it too: only a person asks for that, they mean to compute it again, and a 0 would tell them that this has happened.

**A leg that saves no later step** ends with 70. That is the one check that legs add to the verdict, and it is promise 13 for a leg: its last checkpoint must be its own. It covers the hidden failure above, and a script that forgot to move the model's end.

**Hangs.** A run inherits the job's longest silence only from an unfinished run of the same command, and a new leg is neither. Each leg could so have hung at its start until its time limit. Legs now inherit it if their commands differ only in digits.

Nothing new is kept. An end of a leg is a checkpoint like any other.

## What was run

- ecFlow 5.9.2 with a private Slurm and a real limit of two minutes (`test/measure/ecflow-in-slurm.sh`): three months in four jobs, with a node switched off in the first. The second stopped 18 s before its limit, and its retry went on from the very step. This showed the advice to "submit the next with --requeue", which led to the guards.
- ecFlow and Cylc on a local cluster, each with a killed node and `SIGXCPU`, are in the CI, at 8 s and 22 s.
- Debian 12's cylc-flow 8.0.2 does not start as it is shipped. It imports `pyuv`, which Debian lacks, and its scheduler fails to load under Python 3.11. So the test runs Debian's files, unchanged, under conda-forge's Python 3.10, with an empty module in place of `pyuv`. Cylc calls that only to list a directory in `cylc scan`.
- Autosubmit, payu and CIME were only read.

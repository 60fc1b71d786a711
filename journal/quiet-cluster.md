# An idle cluster that a coupled job does not feel

## Problem
A job with a rank on every core waits at each barrier for any core that any agent has interrupted. Wake-ups that fall at different
moments add up over the nodes. Four idle agents on an 8-core VM took 5.6% (the leader), 2.5%, 2.4% (voters) and 0.54% of a core,
in 80 to 720 context switches a second: heartbeats both ways four times a second through gRPC, Raft's ticks ten times, the
coordinator's step 20 times, and a synced lease twice.

## Options
- **TCP keepalives in place of heartbeats.** Free, and blind to a frozen process. Not built.
- **Each node beats on its own timer.** Two wake-ups a beat, aligned only as well as the clocks. Not built.
- **The leader beats and nodes answer in the same wake-up.** Chosen. No clock is needed to align it. One a second is as rare as
  resuming within 4 s allows. A word may be as late as before, 1.25 s.
- **One Raft heartbeat with each beat.** Simple, but it doubles a voter's cost. Not built.
- **Raft rests** while the sessions get through and every follower has every entry. Chosen. It ticks as before once a word is overdue.
- **A lease on request**, through a file that the leader polls. That is still a store call a second. Not built. The leader knows
  when one of its nodes may be looking, and renews at each beat only then, else every 5 s. Strangers wait 5 s longer for that.

## Gains
Percent of a core, with no ranks. The first step was built in one go, so its parts have no figures of their own. The base's rows bound
them: voting cost 1.9 points, a session and the chores 0.54, and leading 3.1 more.

| | Leader | Others | Switches a second |
|---|---|---|---|
| Before | 5.56 | 0.54-2.53 | 80-720 |
| One beat, plain TLS links, resting Raft and coordinator, calm lease | 0.17 | 0.10-0.15 | 13-19 |
| A new timer for each wait, and no polling of the cgroup by Go | 0.25 | 0.085-0.096 | 8-11 |
| Disk and memory chores every 10 s, on the beat | 0.21 | 0.069-0.088 | 9-12 |
| The same build on a second VM, beside the next row | 0.165 | 0.057-0.063 | 9-10 |
| A timerfd for the watchdog, and raw socket calls | 0.158 | 0.040-0.042 | 4-5 |

strace showed why the last step pays. Go wakes the poller and its monitor thread at the old time of a timer that was reset, a third
thread when one is set, and the monitor again at the first read. A beat is now one thread and five calls. A sleeping monitor preempts
nobody, so orders wake it on purpose. Go's forced collection every two minutes would fall at another moment on each node; all now collect together.

The leader of 1,000 emulated nodes takes 4.2% with a drain under way, and a voter 0.033%. Our first figure was 34%: the emulation's drains
took 0.2 s a bundle, so the leader was not idle at all. At 10,000 it takes 40 to 54%.

`bench/coupled --split`, 4 nodes of 2 ranks with 1 ms steps on the 8-core VM, two runs each: idle agents cost the job 4.32% (2.74-5.90)
before, and 0.08% (0.06-0.10) after. Runs with no agents differ by up to 4% there.

With ranks and a drain, perf showed about 0.4 ms a beat for an agent, its own overhead included, and 1 to 2 ms for the leader of four.

## What else had to follow
- Progress is reported once a beat, all at once. A sample of the store's speed now ends with a beat, or it would hold one batch or two by chance.
- `kedge run` asked for the whole status 20 times a second. The leader now tells it when to ask.
- Voters move to nodes with no ranks once a run has all of its ranks, and the leader hands over between checkpoints. The first build
  showed every node as down for a moment after that, so the heir holds commands until they are back.

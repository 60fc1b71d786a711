# Tests that had been loosened before 0.5.0

A model listed these by reading the commits between 0.4.0 and 0.5.0. Most had been loosened after one failure on a busy machine. This is what each asks now.

| Test | What it allowed | Now |
|---|---|---|
| The history checker's pauses | A call in which its rank was killed had 5.55 s. | A rank records a call that sleeps while it is still in it, and that has 0.55 s. The credit is left only for a thread that was runnable, since the kernel counts a wait for a core only at its end. |
| half-keeps-the-lease and seven more | Verdicts had 90 to 120 s. | They have their old limits of 20 to 60 s. spare-rack-cut-off-from-four adds racks of four and two, and took 39 s. |
| scr-takeover-stale-file | It ran only with `SCR_CACHE_BYPASS=0`. | It runs with the default too. |
| full-spare-cannot-restore | The spare need not have been full. | Its last call must be refused for room. full-spare-restores-undrained has room for a step that only the nodes hold, and must save it. |
| old-sets-repacked | A retry hid a status of 70. | It has no retry. It then failed, and the product was fixed. |
| restore-waits-for-own-disk | The restore had 110 s. | It has 90 s. restore-waits-for-stalled-disk stops the disks for 15 s of it. |
| thawed-watcher-cuts | It passed with the fence removed. | Its job had no checkpoint yet, and its thawed watcher could see the end of its input first. It now freezes at the order's verb, and failed in two runs of two without the fence. |
| renamed-last-set-falls-back | Its rerun gained `--check`. | renamed-last-set-needs-check is the form without it. |
| `TestAHungRunIsRelaunched` | It allows 100 relaunches. | one-hang-one-relaunch allows one. |
| equal-rack-cut-off-stops-saving | Any change of leader excused a fourth blame. | Only a leader of the blamed rack does. |
| unrecorded-pin-drains | It tries five times. | healthy-store-records-pins allows no unrecorded pin. |
| million-regions-memory | The job is only refused. | million-regions-saved takes the advice and adds a spare. Its agents peaked at 939 MiB of 1,336. |
| lossy-rack-replaced-one-by-one | It never counted relaunches. | It allows two. |
| `grey-lossy-voters` | The lossy rack no longer has most voters. | lossy-rack-has-most-voters asserts that first, and bounds the time. |
| uneven-load-skips | Small nodes may take 2.99 states. | It is unchanged. That is 2.65 and the 0.34 that their smaller ranks leave, and the large nodes have 2.65. |

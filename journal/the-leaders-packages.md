# The leader's packages

**Problem.** `Coordinator` had 375 methods and about 150 fields, in embedded structs that hid nothing. A checkpoint had nine booleans. Three functions each had their own idea of "saved", and six decided whether a copy may go. A model's design review counted these, and a model did this work.

| | Before | After |
|---|---|---|
| Methods of `Coordinator` | 375 | 20 |
| Its largest part | | 59 (`attempts.Attempts`) |
| Its packages | 1 | 18 |
| Its lines, without tests | 7,727 | 9,493 |
| Methods of `Catalog` | 182 | 70 |
| Of the fault suite's `runner` | 170 | 75 |
| A checkpoint's booleans | 9 | a stage, a route, its health, and `passed_over` |

The new lines are imports, constructors, and getters with their comments. The simulation takes about 3% more processor time (13.2 to 13.6 s against 13.7 to 13.9 s, for 40 seeds on a busy machine). The leader was not timed at scale.

## Choices

- **Seventeen packages, not four.** The review proposed `fleet`, `copies`, `run` and `storework`. Those four need each other: a drain asks which ranks wait, a save asks how far the drain is, and room asks both. Cutting each where it only answers, and where it decides, left no cycle. So `runs` lies below `storework`, and `attempts` and `restores` above it. `copies` lies low, and `collect` and `repair` high.
- **Four calls go upwards, as arguments.** Attempts get a `Room`, restores a function for a node without memory, slots two functions about readers, and drains the operators' wishes as data.
- **A node's fields went to the packages that use them.** `fleet.Notes[T]` hangs a value of an unexported type on a node. A map in each package would have had to learn of every node that is forgotten.
- **State that starts anew with each run follows the log** (`Term.ForEachRun`), since one function can no longer reset all of it.
- **A node's conduct is in `fleet`**: its lateness and its last failure. A fuller record of health belongs there, and so do nodes of another allocation that only give copies, beside `prospect`.
- **The catalog stays one package, with views.** Its rules all read the same replicated fields, so packages would have hidden nothing. The methods that change it belong to an unexported type. Its fields can still be written from outside.
- **The lab's types only lost their receivers.** Scenarios and checks use a harness, and are now plain functions. That hides no state.

## Leave to announce, and to delete

`Reportable` and `Dispensable` have only private fields, and their zero values panic. But any package can fill in a message by itself, so a test also looks for that in the source.

To keep the behaviour, the first `Reportable` needed five audiences. That showed [a wrong answer](bugs/saved-event-runs-ahead.md), and now there is one rule. Ranks wait for somewhat more. A restore's choice keeps a rule of its own: a checkpoint that an epoch finds in the store must be restorable while the store log cannot be written.

`Dispensable` covers what a leader orders. It does not cover what a node drops by itself, or the sweep by a command with no agents. `kedge keep` and `kedge reset` take checkpoints out of the catalog on the operator's word, and their bytes then need leave like any others.

## How it was checked

Writes across the future borders were first replaced by methods, within the one package. A tool that knew the types then moved each declaration, exported what crossed a border, and listed the calls that pointed upwards. Both steps were scripts, which paid off when diskless nodes arrived in between: the split was simply made again.

Passing tests would have shown little, so every entry, order, kind of job and answer of 300 seeds was hashed, before and after. All were equal but for five seeds. Seeds like those were first taken for a mistake, but their outputs also differ between two runs of the same program. The simulation's own hash of the story was equal for all 300.

## Stories

A story is a text file of commands and their expected output, played by nodes that obey their orders. Four scripts that took 230 s became stories that take 0.5 s, and each fails with its bug planted again.

`unpinned-comes-back` was tried too, and stays a script. It needs 1,030 pins, which took 13 s as a story, and 90 s under the race detector.

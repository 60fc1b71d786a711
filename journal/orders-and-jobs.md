# Who needs new orders, typed store jobs, and pins apart from gaps

## Problem
The coordinator set a flag, `tellAll`, by hand in about 30 places. Forgetting it left nodes with old orders until their next
report, which nothing tested. Its store work left it as closures that did I/O. And a `Gap` with equal ends meant a pin.

## Who needs orders
- **Work out every node's orders at every step.** Always right, and 100 to 200 ms a step at 10,000 nodes. Not built.
- **Tell all after each log entry.** A commit and each drained bundle would cost a round. Not built.
- **Compare what all nodes share with the step before.** Chosen. The shared part is built once, as the messages that go out, and
  a small struct holds the other inputs. A node's own affairs still mark it alone.

The struct can miss an input too, so the simulation now works out every node's orders after each step and compares them with what
was sent. That failed at once, in two ways:
- A reader was never told that its bundle had reached the store. The flag had never covered this. Nodes are now told when a bundle
  that their orders name moves, which also spares the others a look during a restore.
- After a reset, copies stayed: we had compared only the checkpoints still in the catalog. Our first guess, runs that
  vanish unbegun, changed none of the failing seeds. It is an input all the same, and stayed in.

## Jobs
Ten structs in `storejob` hold their inputs and results. `Finish` switches on the type.

## Pins
One `oneof` for both kinds would have changed how gaps are stored. Gaps stay as they were, and pins have a list beside them.
Reading turns the release's pins into the new form.

## A fix that hid a saved checkpoint
A new epoch that finds a finished drain with no log entry withheld it until the log had it, since it may never have had two domains.
The fault suite's `two-nodes` then listed no checkpoint 2, which ranks had been told was saved. A record that a node kept
shows that it had two domains, so it is listed once one is brought.

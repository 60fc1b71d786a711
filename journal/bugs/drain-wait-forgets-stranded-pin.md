# `kedge drain --wait` overlooked a pin whose node had just gone down

**Found** by a model, when the runner's `-stall` froze an agent for 2 s in `drain-wait-forgets-lone-pin`.

With one rack, a commit is saved only by its drain. The command waited for such a commit only while it was whole. Once a node went down, the commit was no longer whole,
but the leader gives it up, and lists its pin as missed, only after the node has had time to reconnect. In between, the command exited with 0 for the checkpoint before. That breaks promise 13.

**Fixed.** The command waits until a lone commit is saved or skipped, whether or not it is whole. `drain-wait-forgets-stranded-pin` failed before that change, and passes now.

**With several racks** it still happened. A story killed either holder of a pin, or both, in each second of its save. If both died between the commit and the save, with no two domains left to keep the record,
the commit stayed open for ever. It was not listed as missed, since it might yet be saved, and the command did not wait for it, since it was not whole. Twelve of the story's cases showed that.
The command now asks the very list that hides open pins from the missed ones. It waits while one is open, and fails once that has stood still for the attempt deadline.
`TestADrainThatWaitsOverlooksNoPinWhoseNodesDie` is that story.

# A returning node was told to drop what the store had lost

Test: `TestACopyThatReturnsAfterAPurgeStays`, in `internal/lab/sim`. Three of 2,000 seeds of `TestLittleMemoryCostsOnlyTime` showed it. CI runs 40.

**How it showed.** Nodes that lacked room gave up a checkpoint that the store had, while one holder was away. A purge then took some of its files. When the holder returned, the leader looked at the store, found the checkpoint lost, and told the holder to drop its copies. A second holder that returned later could no longer have made it whole.

**Cause.** The leader remembered that the copies were given up, but not why. A lost checkpoint may also be given up for room, so the old leave passed for that one.

**Fix.** Leave that was given because the store had a checkpoint lapses when the checkpoint is lost. A new shortage may still take what is left. The first version also let it lapse for a flaw that was then mended, so the room was never made. `TestCopiesGoForRoomOnlyAfterALookAtTheStore` caught that.

**The third seed was the checker's mistake.** The order to drop came before the purge, and was only repeated to a dead node. The checker now judges an order when it is first given, and again whenever it is repeated after the leader knows of the damage.

3,000 seeds pass with both changes. By reading, 0.6.0 has the same fault, though 2,000 seeds of an earlier simulation did not reach it.

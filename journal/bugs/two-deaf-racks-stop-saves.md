# Two racks that take no copies stopped the saves, if one was the leader's

Script: `test/privileged/stalls/two-deaf-racks-stop-saves.sh`. A model saw it as a tester, and another traced it.

**How it showed.** The ports for copies of two racks in five were cut, while their sessions and soundings worked. Nothing was saved for over a minute, and healthy racks were called sick. Of six shapes that were tried, the four without the leader's rack among the two resumed within 14 s. One with it took 45 s and a needless relaunch, and the other saved nothing.

**Cause.** [A node whose copies stand still](rack-walled-from-its-partners.md) got one further partner, in the leader's rack. That rests on its session, which proves the way to the leader's control port and not to any port for copies.

**Fix.** Such a node also gets a partner in a rack that it has not tried, and another every 10 s for as long as its copies stand still. So it finds any rack that it can reach. Racks that are called late are tried too, since they may only be walled in themselves.

**Test.** With the second rack in each of its four places, three saved nothing for 45 s before the fix. Afterwards all ten shapes had 20 more saves within 7 to 20 s, with no relaunch. The script's own shape failed before. These were single runs on a loaded machine.

# A rack that had lost two others kept its partners in them

Script: `test/privileged/stalls/rack-cut-from-its-partners.sh`. A model found it on the real programs, while it tried another lead.

**How it showed.** Of racks of 3, 4, 5 and 2 nodes, the first lost the second and third, and there were too few spares for it. It was called sick within seconds. The job still saved only once in 75 s, though the fourth rack was in reach.

**Cause.** A sick node kept its usual three partners, and only their order changed. The last is a neighbour of one of the others, so they cover just two domains.

**Fix.** Such a node's partners are planned without the domains that it has lost.

**Cost.** One more plan for each distinct set of lost domains, whenever partners are given out. A small rack that is all that a large one reaches gets all of its copies, as with two domains.

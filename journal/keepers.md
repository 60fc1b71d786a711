# Keepers, and an allocation that shrinks

## The problem

At the end of an allocation, all of Halyard's 2,048 nodes idled for the 1,024 s of the last drain, though a few dozen can fill the store. `kedge plan` made that the largest loss of the campaign.

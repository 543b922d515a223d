# Recovery from a wrong disk

**Problem.** A replica that returns with an old or empty disk has forgotten votes and acknowledgements. The starting rule
was: catch up with enough peers to intersect every quorum, draw an incarnation at each start, and never vote in the
recovered term. Turning it into code left five questions. The answers are reasoning unless a check is named.

## Catching up without a leader

After a whole-cluster restart every replica is recovering. Only the one with the best log is caught up, and it cannot be
elected alone.

- *Copy the best peer's log.* That needs a second replication path, snapshots included, between replicas that do not lead.
- *Keep only the best position, as a floor for votes.* **Chosen.** A vote depends on nothing but the last position, so the
  replica votes as if it had copied the log. It cannot campaign or acknowledge what it lacks.

A floor can name an uncommitted entry whose only holder then loses its disk. No log would ever reach it. So a replica
keeps asking while it is below its floor, and uses the lowest floor over all sufficient sets of answers. Passing floors
on in answers was rejected for the same reason: two replicas would hand an unreachable floor back and forth for ever.

## How many answers

The first guess was `n - quorum + 1`, which is 2 for four voters. That is wrong with membership changes. Of voters A, B,
C and D, leader D removes C and commits with A. A returns with an old disk and asks only B and C. The Promela model
confirmed the lost entry. The rule is a majority without the replica itself, which also intersects the quorums of every
membership one change away.

## Ordering incarnations

A counter repeats on an old disk. A random number has no order, so a delayed announcement could replace a newer one at a
peer. An incarnation is therefore a counter with 32 random low bits, and a replica that learns of a higher one of its own
starts again above it. That costs an old or empty disk one more round trip.

## Votes for an earlier incarnation

A vote request from before the restart, with a longer log, can earn votes that reach the restarted candidate in the same
term. The model confirmed this with five voters. Each ballot has a random id that the reply must echo.

## Empty disks that answer

If an empty disk never answered, a whole-cluster restart with one wiped disk would halt: the two good replicas each need
it. If it always answered, two wiped disks would outvote the good one. It answers once it has enough answers itself, and
passes on the best of them.

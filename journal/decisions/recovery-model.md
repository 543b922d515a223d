# Modelling wrong-disk recovery with membership change

## Problem

The starting rule: after each start a replica waits for enough peers to intersect every quorum that it might have
joined, which is n - q + 1 peers for n voters and a quorum of q. It draws a new incarnation, and never votes in the
recovered term. That had been checked only with fixed membership.

## Holes

Both were suspected by reasoning and then confirmed by Spin. Each is now a race switch.

1. **Four voters need three answers, not two** (`recovery-quorum-too-small`, 12 steps). A leads A, B, C and D. It
   removes D, and commits that with C alone, because a membership takes effect when it is appended. A restarts with an
   old disk. B and D answer, which intersects every quorum of four, but neither has heard of the change. A, B and D
   elect a leader without the committed entry. Fix: the peers alone must be a majority of the newest membership. That
   changes nothing for 3 or 5 voters. The other fix, joint quorums while a change is uncommitted, was not modelled: it
   touches elections and commits, and this one only recovery.
2. **A vote must name the request that it answers** (`vote-names-no-incarnation`, 16 steps, 5 voters). A campaigns with
   an entry and restarts without it. It campaigns for the same term again, and counts votes that its earlier, longer
   log earned. Discarding a restarted replica's own votes does not help, because these are votes for it. Fix: each
   ballot has a random id.

The third rule in question is needed too: recovery must follow the newest membership in the answers
(`recovery-keeps-membership`).

## Wrong guesses

- We expected the removal of incarnations to fail with 3 voters. It held (122,122 states): every other replica answers,
  so nothing in flight is unknown. It takes 5 voters (`old-incarnation-counts`, two leaders in 14 steps).
- The first model let a recovering replica copy the best log. The Java core cannot, because after a restart of the whole
  group there is no leader to copy from. It keeps the best position as a floor for its votes. The model now does the
  same, with appends during recovery and a later lowering of the floor. With 3 voters that raised the state count from
  119,927 to 344,187.

## A later addition

The core lets a recovered non-voter campaign, because it may hold the only log that reaches the voters' floor. With that
allowed, the three searches with membership change still hold. The largest grew from 17.0 to 23.0 million states.

## Not modelled

- Groups of fewer than 3 voters. Reasoning: with 2, one change leads to a quorum that holds no other present voter.
- The numbering of incarnations. The model assumes that a later one compares higher.
- Snapshots, pre-votes, and appends that end at an entry of an earlier term.

# An import gave a damaged row a valid checksum

Found in 0.7.0 before its release. The probe of [a killed import](killed-import-overwrites.md) changed the timing of the simulator's imports, and seed 173 then violated `ReplicasAgree`: one replica counted 32 bytes more than the others.

## The fault

A merge reads staged rows and stores them again with the present row version. It decoded them unchecked, on the argument that the old checksum travels with the value, so that a later reader finds any damage.
That holds for a flipped bit in the value, the version or the checksum. A flipped bit in the marker makes the row look like one of 0.6.2, which has no trailer. The decoder then took the 16 bytes of the trailer as part of the value, and computed a checksum for the result.
That replica would have returned the wrong value until a comparison with another. The 32 bytes were two such trailers.

My first guess was that the replicas had decided differently between a switch and a merge. The size of the difference refuted it.

## The fix

`LoadActions` checks each page before it uses a row, as a transaction does, and the replica is rebuilt if one is damaged. That covers the rows that a switch carries over too.
The other callers of `decodeUncheckedRow` were read: each follows a check of the same bytes, or decodes records without values. `DamagedImportTest` flips a marker's bit during a merge.

## What stays

Each replica still decided between a switch and a merge from its own rows. That was [a second fault](import-commit-divergence.md).

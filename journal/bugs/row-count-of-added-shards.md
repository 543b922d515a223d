# The row count missed added shards, and needed retired ones

`RowCountEstimate` asked the shards of the client's cached topology and added their counts. A Java client fetches a topology only when a route needs one, so after
`shard add` and a reshard, `estimateRowCount` returned 49 or 0 for 101 rows, with no error. A new client was affected too, because it begins with its cluster file.
The estimate also asked retired and forming shards, which own nothing, so `DBSIZE` failed while one of them was unavailable although every row was served.

The replies already listed each shard's chunks. If they do not cover all positions, the client now refreshes its topology and asks again, for a quarter of its timeout and at most 2 s.
After that it extrapolates from the covered fraction, as it does for a sample, and fails if that is zero. Fetching the topology before every estimate was rejected, because `INFO` would then depend on a coordinator.

Three cases of `RowCountEstimateTest` failed before the fix. The bug was never released.

package io.shardfence.transfer;

import java.util.List;

/**
 * A sample of a node's transfers. The counts are totals since its start.
 *
 * @param sentByteCount includes relayed and repeated pieces
 * @param corruptFileCount the received files that failed verification
 * @param waits one for each file that is being fetched
 */
public record TransferStatistics(long sentByteCount, long receivedByteCount, long corruptFileCount, List<Wait> waits) {
    public record Wait(Fetch.WaitReason reason, int source) {}
}

package io.shardfence.coordinator.state;

import io.shardfence.protocol.wire.CopyRecord;
import java.util.Arrays;

/** Chunks that are to go from a donor to a recipient, and the one unclosed move that they may have. */
public final class Copy {
    private final long id;
    private final int donor;
    private final int recipient;
    private final int[] bounds;
    private final int chunkCount;
    private final String job;
    private final boolean reshard;
    boolean keepsCopy;
    long keptTimeUs;
    boolean started;
    boolean scanned;
    long byteCount;
    long moveId;
    long openTerm;
    long openTimeUs;
    long mapVersion;
    long stallBatchCount;
    int stalledMs;
    int frozenMs;

    Copy(long id, int donor, int recipient, int[] bounds, String job, boolean reshard) {
        this.id = id;
        this.donor = donor;
        this.recipient = recipient;
        this.bounds = bounds;
        this.job = job;
        this.reshard = reshard;
        int count = 0;
        for (int index = 0; index < bounds.length; index += 2) {
            count += bounds[index + 1] - bounds[index];
        }
        chunkCount = count;
    }

    static Copy fromRecord(CopyRecord record) {
        int[] bounds = new int[record.getBoundsCount()];
        Arrays.setAll(bounds, record::getBounds);
        Copy copy = new Copy(
                record.getCopyId(),
                record.getDonor(),
                record.getRecipient(),
                bounds,
                record.getJob(),
                record.getReshard());
        copy.keepsCopy = record.getKeepsCopy();
        copy.keptTimeUs = record.getKeptTimeUs();
        copy.started = record.getStarted();
        copy.scanned = record.getCaughtUp();
        copy.byteCount = record.getByteCount();
        copy.moveId = record.getMoveId();
        copy.openTerm = record.getOpenTerm();
        copy.openTimeUs = record.getOpenTimeUs();
        copy.mapVersion = record.getMapVersion();
        copy.stallBatchCount = record.getStallBatchCount();
        copy.stalledMs = record.getStalledMs();
        copy.frozenMs = record.getFrozenMs();
        return copy;
    }

    CopyRecord toRecord() {
        CopyRecord.Builder record = CopyRecord.newBuilder()
                .setCopyId(id)
                .setDonor(donor)
                .setRecipient(recipient)
                .setJob(job)
                .setReshard(reshard)
                .setKeepsCopy(keepsCopy)
                .setKeptTimeUs(keptTimeUs)
                .setStarted(started)
                .setCaughtUp(scanned)
                .setByteCount(byteCount)
                .setMoveId(moveId)
                .setOpenTerm(openTerm)
                .setOpenTimeUs(openTimeUs)
                .setMapVersion(mapVersion)
                .setStallBatchCount(stallBatchCount)
                .setStalledMs(stalledMs)
                .setFrozenMs(frozenMs);
        for (int bound : bounds) {
            record.addBounds(bound);
        }
        return record.build();
    }

    /** Returns a copy of the same chunks that has not started. */
    Copy createReplacement(long newId) {
        return new Copy(newId, donor, recipient, bounds, job, reshard);
    }

    public long getId() {
        return id;
    }

    public int getDonor() {
        return donor;
    }

    public int getRecipient() {
        return recipient;
    }

    /** Returns the id of the job, or an empty string for the balancer. */
    public String getJob() {
        return job;
    }

    /** Returns whether the copy belongs to a reshard, and so outlives every aborted move. */
    public boolean isReshard() {
        return reshard;
    }

    public int getChunkCount() {
        return chunkCount;
    }

    public int getRangeCount() {
        return bounds.length / 2;
    }

    public int getRangeStart(int index) {
        return bounds[2 * index];
    }

    public int getRangeEnd(int index) {
        return bounds[2 * index + 1];
    }

    public int getStartChunk() {
        return bounds[0];
    }

    public int getEndChunk() {
        return bounds[bounds.length - 1];
    }

    /** Returns whether the copy has had a move, so that its shards list it. */
    public boolean isStarted() {
        return started;
    }

    /** Returns whether the copy is the balancer's or a drain's, and has outlived its move. */
    public boolean isKept() {
        return !reshard && started && moveId == 0;
    }

    public long getKeptTimeUs() {
        return keptTimeUs;
    }

    /** Returns whether the recipient of a reshard's copy has had every scanned row. It may lack later changes. */
    public boolean isScanned() {
        return scanned;
    }

    /** Returns the last size that was logged, or 0. */
    public long getByteCount() {
        return byteCount;
    }

    /** Returns the id of the unclosed move, or 0. */
    public long getMoveId() {
        return moveId;
    }

    public boolean isOpen() {
        return moveId != 0 && mapVersion == 0;
    }

    public boolean isCommitted() {
        return mapVersion != 0;
    }

    public boolean holdsSlot() {
        return isOpen() && !scanned;
    }

    public long getOpenTimeUs() {
        return openTimeUs;
    }

    public long getMapVersion() {
        return mapVersion;
    }

    public int getStalledMs() {
        return stalledMs;
    }

    public int getFrozenMs() {
        return frozenMs;
    }

    /** Returns whether the span from the copy's first chunk to its last overlaps {@code start} to {@code end}. */
    boolean overlapsRange(int start, int end) {
        return getStartChunk() < end && start < getEndChunk();
    }
}

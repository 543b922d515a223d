package io.shardfence.cli.query;

import io.shardfence.cli.support.Durations;
import io.shardfence.cli.support.Sizes;
import io.shardfence.cli.support.Text;
import io.shardfence.protocol.wire.ScrubStatus;
import io.shardfence.protocol.wire.StatusReply;

/** The scrub's line of {@code status}, followed by its problems. */
public final class ScrubText {
    private ScrubText() {}

    public static String describeScrub(StatusReply status) {
        ScrubStatus scrub = status.getScrub();
        StringBuilder text = new StringBuilder("Scrub:    ");
        if (scrub.getShardCount() == 0) {
            text.append("off, because no shard has a second replica");
        } else if (scrub.getPendingShardCount() > 0) {
            text.append(scrub.getPendingShardCount() + " of " + scrub.getShardCount() + " shards remain, "
                    + Sizes.formatBytes(scrub.getComparedByteCount()) + " compared");
        } else if (scrub.hasOldestPassTimeUs()) {
            long ageUs = Math.max(0, status.getTimeUs() - scrub.getOldestPassTimeUs());
            text.append("the oldest pass was " + Durations.formatMillis(ageUs / 1_000_000 * 1000) + " ago");
        } else {
            text.append("no pass yet");
        }
        if (scrub.getOutvotedReplicaCount() > 0) {
            text.append("; replicas that differed and were rebuilt: " + scrub.getOutvotedReplicaCount());
        }
        if (scrub.getCopyMismatchCount() > 0) {
            text.append("; batches of moves and backups that a second replica did not confirm: "
                    + scrub.getCopyMismatchCount());
        }
        scrub.getProblemsList().forEach(problem -> text.append("\n  " + Text.escapeUnprintable(problem)));
        if (scrub.getSavedFileCount() > 0) {
            text.append(
                    "\n  rows that differed between replicas, or that a shard gave up after `recover` or on an old disk, are saved in "
                            + Text.formatCount(scrub.getSavedFileCount(), "file")
                            + "; compare them, import the right rows, and delete the files:");
            scrub.getSavedFilesList().forEach(file -> text.append("\n    " + Text.escapeUnprintable(file)));
        }
        return text.toString();
    }
}

package io.shardfence.protocol;

import io.shardfence.protocol.wire.RaftBranch;
import java.util.List;

/** Compares the branches of two logs. A list of at least {@link Limits#MAX_BRANCH_COUNT} may lack the earlier ones of its log. */
public final class Branches {
    private Branches() {}

    /** Returns whether {@code branches} has the newest of {@code required}, so that its log holds all of them. */
    public static boolean containsAll(List<RaftBranch> branches, List<RaftBranch> required) {
        return required.isEmpty() || branches.contains(required.get(required.size() - 1));
    }

    /** Returns whether {@code branches} begins after the newest of {@code required}, so that its log may hold or lack that one. */
    public static boolean isUndecidable(List<RaftBranch> branches, List<RaftBranch> required) {
        return !required.isEmpty()
                && branches.size() >= Limits.MAX_BRANCH_COUNT
                && required.get(required.size() - 1).getIndex()
                        < branches.get(0).getIndex();
    }

    /** Returns false if the log with {@code branches} certainly lacks the newest of {@code required}. */
    public static boolean mayContainAll(List<RaftBranch> branches, List<RaftBranch> required) {
        return containsAll(branches, required) || isUndecidable(branches, required);
    }
}

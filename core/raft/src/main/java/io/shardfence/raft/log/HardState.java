package io.shardfence.raft.log;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.Protos;
import io.shardfence.protocol.wire.RaftHardState;
import io.shardfence.protocol.wire.RaftRevocation;
import java.util.List;

/** What a replica must remember apart from its log. */
public final class HardState {
    public static final int NO_VOTE = 0;
    public static final int ABSTAINED = -1;

    public long term;
    public int votedFor;
    public long commitIndex;
    public boolean initialized;
    public List<Integer> contacts;
    public long shutdownToken;
    public long rollbackTerm;
    public RaftRevocation revocation;
    public final Incarnations incarnations;

    public HardState(RaftHardState stored) {
        term = stored.getTerm();
        votedFor = stored.getVotedFor();

        initialized = stored.getInitialized();
        contacts = stored.getContactsList();
        shutdownToken = stored.getShutdownToken();
        rollbackTerm = stored.getRollbackTerm();
        revocation = stored.getRevocation();
        incarnations = new Incarnations(stored.getIncarnations());
    }

    public static RaftHardState decode(ByteString metadata) {
        RaftHardState stored = Protos.parse(RaftHardState.parser(), metadata);
        StorageFormat.checkVersion(stored.getFormatVersion());
        return stored;
    }

    public ByteString encode(long commitTerm, LogPosition base) {
        return RaftHardState.newBuilder()
                .setFormatVersion(StorageFormat.VERSION)
                .setTerm(term)
                .setVotedFor(votedFor)
                .setCommitIndex(commitIndex)
                .setCommitTerm(commitTerm)
                .setBaseIndex(base.index())
                .setBaseTerm(base.term())
                .setMarksRemovals(true)
                .setInitialized(initialized)
                .addAllContacts(contacts)
                .setShutdownToken(shutdownToken)
                .setRollbackTerm(rollbackTerm)
                .setRevocation(revocation)
                .setIncarnations(incarnations.toMessage())
                .build()
                .toByteString();
    }
}

package io.shardfence.raft.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.shardfence.protocol.wire.RaftMembership;

/** The stored form of an entry: one byte for its type, then its body. */
public final class Payloads {
    private static final byte TYPE_NO_OP = 1;
    private static final byte TYPE_COMMAND = 2;
    private static final byte TYPE_MEMBERSHIP = 3;
    private static final byte TYPE_BRANCH_START = 4;
    private static final byte TYPE_BRANCH_CONFIRMATION = 5;

    /** Approximates the cost of an entry beyond its payload, so that byte limits also bound the entry count. */
    private static final int ENTRY_OVERHEAD_BYTES = 48;

    public static final ByteString NO_OP = encode(TYPE_NO_OP, ByteString.EMPTY);
    public static final ByteString BRANCH_START = encode(TYPE_BRANCH_START, ByteString.EMPTY);
    /** States that the preceding {@link #BRANCH_START} is committed, which its holders then know after a restart. */
    public static final ByteString BRANCH_CONFIRMATION = encode(TYPE_BRANCH_CONFIRMATION, ByteString.EMPTY);

    private Payloads() {}

    public static ByteString encodeCommand(ByteString command) {
        return encode(TYPE_COMMAND, command);
    }

    public static ByteString encodeMembership(RaftMembership membership) {
        return encode(TYPE_MEMBERSHIP, membership.toByteString());
    }

    public static boolean isCommand(ByteString payload) {
        return payload.byteAt(0) == TYPE_COMMAND;
    }

    public static boolean isMembership(byte tag) {
        return tag == TYPE_MEMBERSHIP;
    }

    static boolean isBranchStart(byte tag) {
        return tag == TYPE_BRANCH_START;
    }

    static boolean isBranchConfirmation(byte tag) {
        return tag == TYPE_BRANCH_CONFIRMATION;
    }

    public static ByteString getBody(ByteString payload) {
        return payload.substring(1);
    }

    public static int getCostBytes(ByteString payload) {
        return payload.size() + ENTRY_OVERHEAD_BYTES;
    }

    private static ByteString encode(byte type, ByteString body) {
        byte[] bytes = new byte[1 + body.size()];
        bytes[0] = type;
        body.copyTo(bytes, 1);
        return UnsafeByteOperations.unsafeWrap(bytes);
    }
}

package io.shardfence.transport;

import io.shardfence.protocol.Outcomes;
import io.shardfence.protocol.wire.AdminRequest;
import io.shardfence.protocol.wire.DataReply;
import io.shardfence.protocol.wire.DataRequest;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.Operation;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.ResultCode;
import io.shardfence.protocol.wire.ShardQuery;
import io.shardfence.protocol.wire.ShardQueryReply;

/**
 * Why a node does not serve a client's data connection. Closing it would leave the client's writes {@code UNKNOWN}, so
 * each operation gets this result instead. The fields that it uses are the same in every protocol version.
 */
record ClientRefusal(ResultCode code, String reason) {
    /** Retryable, because an earlier attempt of the request may have been applied, and because this node's users may be the outdated ones. */
    static final ClientRefusal INVALID_CREDENTIAL = new ClientRefusal(
            ResultCode.RESULT_CODE_NOT_LEADER,
            "the caller's credential is not valid on the node that received the request");

    Envelope createReply(ShardQuery query) {
        return Envelope.newBuilder()
                .setShardQueryReply(ShardQueryReply.newBuilder()
                        .setRequestId(query.getRequestId())
                        .setCode(code)
                        .setRefusal(reason))
                .build();
    }

    Envelope createReply(AdminRequest request) {
        Outcome outcome = code == ResultCode.RESULT_CODE_INVALID
                ? Outcomes.createRejected(reason)
                : Outcomes.createRetryable(reason);
        return Envelope.newBuilder()
                .setAdminReply(
                        Outcomes.createFailure(request, outcome).toBuilder().setRequestId(request.getRequestId()))
                .build();
    }

    Envelope createReply(DataRequest request) {
        DataReply.Builder reply = DataReply.newBuilder();
        for (Operation operation : request.getOperationsList()) {
            reply.addResultsBuilder()
                    .setSession(operation.getSession())
                    .setSequence(operation.getSequence())
                    .setAttempt(operation.getAttempt())
                    .setCode(code)
                    .setReason(reason);
        }
        return Envelope.newBuilder().setDataReply(reply).build();
    }
}

package io.shardfence.httpapi;

import io.shardfence.protocol.wire.OutcomeStatus;

/** The headers, limits and node-local paths on which the server and the client agree. */
public final class HttpApi {
    /** Optional in a request: a node of any other cluster answers 421. */
    public static final String CLUSTER_HEADER = "Shardfence-Cluster";
    /** In a response: the id of the coordinator leader, so that the next request can avoid the forwarding. */
    public static final String LEADER_HEADER = "Shardfence-Leader";

    /** The history id of the coordinator that has answered, as 16 hexadecimal digits. */
    public static final String HISTORY_HEADER = "Shardfence-History";

    public static final int MAX_BODY_BYTES = 256 << 10;
    public static final int MAX_TIMEOUT_MS = 30_000;

    public static final PathTemplate HEALTH_PATH = new PathTemplate("/health");
    public static final PathTemplate READY_PATH = new PathTemplate("/ready");
    public static final PathTemplate METRICS_PATH = new PathTemplate("/metrics");
    public static final PathTemplate TARGETS_PATH = new PathTemplate("/metrics/targets");
    public static final PathTemplate OPENAPI_PATH = new PathTemplate("/v1/openapi.json");
    public static final PathTemplate NODE_PATH = new PathTemplate("/v1/node");
    public static final PathTemplate RECOVER_PATH = new PathTemplate("/v1/recover");
    public static final PathTemplate RELOAD_CREDENTIALS_PATH = new PathTemplate("/v1/credentials/reload");
    public static final PathTemplate LOST_NODES_PATH = new PathTemplate("/v1/recover/lost-nodes");
    public static final PathTemplate SHARD_CHUNKS_PATH = new PathTemplate("/v1/shards/{shard}/chunks");

    private HttpApi() {}

    public static int getHttpStatus(OutcomeStatus status) {
        return switch (status) {
            case OUTCOME_STATUS_OK -> 200;
            case OUTCOME_STATUS_INVALID -> 400;
            case OUTCOME_STATUS_NOT_FOUND -> 404;
            case OUTCOME_STATUS_TOO_LATE, OUTCOME_STATUS_ID_CONFLICT, OUTCOME_STATUS_REJECTED -> 409;
            case OUTCOME_STATUS_RETRYABLE, OUTCOME_STATUS_UNSPECIFIED, UNRECOGNIZED -> 503;
        };
    }
}

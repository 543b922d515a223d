package io.shardfence.server.resp;

/**
 * Divides the operations that the cluster can answer promptly among a router's connections. A connection without capacity
 * parses nothing and soon stops reading, so TCP slows its client, and the excess costs the router no work.
 */
final class Admission {
    private final Keyspace keyspace;
    /** The connections that had unfinished operations after their last turn. */
    private int busyConnectionCount;

    Admission(Keyspace keyspace) {
        this.keyspace = keyspace;
    }

    /** One connection's part. */
    final class Share {
        private boolean isBusy;

        /** It is true for an {@code operationCount} of 0, so a refused connection always gets another turn. */
        boolean hasCapacity(int operationCount) {
            return keyspace.admitsOperation(operationCount, busyConnectionCount + (isBusy ? 0 : 1));
        }

        void finishTurn(int operationCount) {
            busyConnectionCount += (operationCount > 0 ? 1 : 0) - (isBusy ? 1 : 0);
            isBusy = operationCount > 0;
        }
    }

    Share openShare() {
        return new Share();
    }
}

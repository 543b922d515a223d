package io.shardfence.shard;

import io.shardfence.protocol.env.Lane;
import io.shardfence.protocol.wire.Envelope;
import io.shardfence.protocol.wire.JobMessage;

/** A server's side of repository jobs. It answers the messages of the coordinator's leader. */
final class JobWorker {
    private final ServerContext server;

    JobWorker(ServerContext server) {
        this.server = server;
    }

    void onMessage(int peer, JobMessage message) {
        // A client must not get the secrets.
        if (!server.directory().getCoordinators().contains(peer)) {
            return;
        }
        String job = message.getJob();
        JobSecrets secrets = server.backupWork().getSecrets();
        switch (message.getKindCase()) {
            case SECRETS -> secrets.putSecrets(job, message.getSecrets());
            case REQUESTS_SECRETS ->
                secrets.findSecrets(job)
                        .ifPresent(found -> sendMessage(
                                peer, JobMessage.newBuilder().setJob(job).setSecrets(found)));
            case ENDED -> secrets.removeSecrets(job);
            default -> {}
        }
    }

    private void sendMessage(int coordinator, JobMessage.Builder message) {
        server.send(coordinator, Lane.CONTROL, Envelope.newBuilder().setJob(message));
    }
}

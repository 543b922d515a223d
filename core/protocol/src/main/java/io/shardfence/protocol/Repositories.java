package io.shardfence.protocol;

import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.RepositoryLocation;
import io.shardfence.protocol.wire.RepositorySecrets;

/** Separates the secrets of a {@link RepositoryAccess} from the part that may be logged. */
public final class Repositories {
    private Repositories() {}

    public static RepositoryLocation getLocation(RepositoryAccess access) {
        return RepositoryLocation.newBuilder()
                .setLocation(access.getLocation())
                .setRepositoryId(access.getRepositoryId())
                .setS3Endpoint(access.getS3Endpoint())
                .setS3Region(access.getS3Region())
                .build();
    }

    public static RepositorySecrets getSecrets(RepositoryAccess access) {
        return RepositorySecrets.newBuilder()
                .setKey(access.getKey())
                .setS3AccessKeyId(access.getS3AccessKeyId())
                .setS3SecretAccessKey(access.getS3SecretAccessKey())
                .setS3SessionToken(access.getS3SessionToken())
                .build();
    }

    public static RepositoryAccess createAccess(RepositoryLocation location, RepositorySecrets secrets) {
        return RepositoryAccess.newBuilder()
                .setLocation(location.getLocation())
                .setRepositoryId(location.getRepositoryId())
                .setS3Endpoint(location.getS3Endpoint())
                .setS3Region(location.getS3Region())
                .setKey(secrets.getKey())
                .setS3AccessKeyId(secrets.getS3AccessKeyId())
                .setS3SecretAccessKey(secrets.getS3SecretAccessKey())
                .setS3SessionToken(secrets.getS3SessionToken())
                .build();
    }
}

package io.shardfence.protocol;

import io.shardfence.protocol.wire.BackupEvent;
import io.shardfence.protocol.wire.BackupSummary;
import io.shardfence.protocol.wire.KnownRepository;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.RepositoryJobState;
import io.shardfence.protocol.wire.RepositoryLocation;
import io.shardfence.protocol.wire.RepositorySecrets;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Separates the secrets of a {@link RepositoryAccess} from the part that may be logged. */
public final class Repositories {
    public static final String ENDPOINT_SEPARATOR = "?endpoint=";

    /** One task makes requests for this many shards. For 4,000, one server would take minutes. */
    public static final int GROUP_SHARD_COUNT = 32;

    /** Begins the reason of a prune that has found the newest backups damaged. */
    public static final String NO_INTACT_BACKUP = "no backup to keep is intact";

    private static final Pattern NEWEST_DAMAGE = Pattern.compile("the newest backup, ([^ ,]+), is damaged");

    /** The limit of a text in a command. */
    private static final int MAX_KNOWN_LOCATION_LENGTH = 1_024;

    private Repositories() {}

    public static int countGroups(int shardCount) {
        return (shardCount + GROUP_SHARD_COUNT - 1) / GROUP_SHARD_COUNT;
    }

    /**
     * Returns why {@code backup} is not intact even if all its files are. This and the check of those files together decide whether a
     * backup counts: for the exit code of a command, for a prune, for the schedule and as the cluster's last backup.
     */
    public static Optional<String> findDefect(BackupSummary backup) {
        if (backup.getHasEmptyLayer()) {
            return Optional.of("backup " + backup.getBackup()
                    + " was published without its rows; the next `shardfence backup` is a full one");
        } else if (backup.getUnconfirmedShardsCount() > 0) {
            return Optional.of(
                    "backup " + backup.getBackup() + " may lack rows of shards "
                            + backup.getUnconfirmedShardsList()
                            + ", which no second replica has confirmed; once they have two live replicas, the next `shardfence backup` uploads them again");
        }
        return Optional.empty();
    }

    /** A job whose failure contains the result withdraws {@code backupId} as the recovery point. */
    public static String formatNewestDamage(String backupId) {
        return "the newest backup, " + backupId + ", is damaged";
    }

    /**
     * Returns the backup that a job in {@code state} has found damaged if it is rejected with {@code reason}, or the empty string. That is
     * the one of {@link #formatNewestDamage}, or else the one whose files a verification or a merge reads.
     */
    public static String getDamagedBackupId(RepositoryJobState state, String reason) {
        Matcher newest = NEWEST_DAMAGE.matcher(reason);
        if (newest.find()) {
            return newest.group(1);
        }
        return state.hasVerify()
                ? state.getVerify().getBackup().getBackup()
                : state.getMerge().getBackupId();
    }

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

    /** Returns what the cluster records of a repository that it uses. */
    public static KnownRepository describeRepository(RepositoryLocation repository) {
        String location = formatLocation(repository.getLocation(), repository.getS3Endpoint());
        return KnownRepository.newBuilder()
                .setLocation(location.substring(Math.max(0, location.length() - MAX_KNOWN_LOCATION_LENGTH)))
                .setRepositoryId(repository.getRepositoryId())
                .build();
    }

    /** Returns the id of the command that records {@code event}. COMMIT and ABANDON share one, so only the first of them is OK. */
    public static String getEventId(String backupId, BackupEvent event) {
        return backupId
                + switch (event) {
                    case BACKUP_EVENT_BEGIN -> "-begin";
                    case BACKUP_EVENT_FINISH -> "-finish";
                    default -> "-decision";
                };
    }

    /** Returns {@code location} as in {@code allowed_repositories}. {@code endpoint} is empty for AWS, and for a directory. */
    public static String formatLocation(String location, String endpoint) {
        return endpoint.isEmpty() ? location : location + ENDPOINT_SEPARATOR + endpoint.replaceFirst("/+$", "");
    }
}

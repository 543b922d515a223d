package io.shardfence.backup.job;

import io.shardfence.api.backup.Failures;
import io.shardfence.backup.repository.Repository;
import io.shardfence.protocol.Repositories;
import io.shardfence.protocol.wire.KnownRepository;
import io.shardfence.protocol.wire.RepositoryAccess;
import io.shardfence.protocol.wire.StatusReply;
import java.io.IOException;
import java.util.Optional;

/**
 * Decides whether a backup may use or create the repository at a location. Without its mount, a directory looks like a
 * location that was never used, so the cluster records the id of each repository. See journal/bugs/vanished-repository.md.
 *
 * @param acceptsNewRepository the operator has stated that the recorded repository is not expected at the location
 * @param acceptsUnencrypted a repository may be created without a key
 */
public record BackupDestination(RepositoryAccess access, boolean acceptsNewRepository, boolean acceptsUnencrypted) {
    /** Creates nothing if it refuses the location. */
    public Repository openRepository(StatusReply status) throws IOException {
        Optional<String> foundId = Repository.findRepositoryId(access);
        String location = Repositories.describeRepository(Repositories.getLocation(access))
                .getLocation();
        for (KnownRepository known : status.getRepositoriesList()) {
            if (!acceptsNewRepository
                    && known.getLocation().equals(location)
                    && !foundId.equals(Optional.of(known.getRepositoryId()))) {
                throw Failures.createRejected("this cluster has used repository " + known.getRepositoryId() + " at "
                        + location + ", where the command now finds "
                        + foundId.map(id -> "repository " + id).orElse("none")
                        + "; is a mount missing? To go on without the earlier backups, pass --new-repository");
            }
        }
        if (foundId.isPresent()) {
            return requireOwnRepository(Repository.open(access), status);
        } else if (access.getKey().isEmpty() && !acceptsUnencrypted) {
            throw new IllegalArgumentException("the cluster has credentials, so a new repository at " + location
                    + " needs --key-file, or --unencrypted");
        }
        return requireOwnRepository(Repository.openOrCreate(access, status.getClusterId()), status);
    }

    private static Repository requireOwnRepository(Repository repository, StatusReply status) {
        if (!status.getClusterId().equals(repository.getClusterId())) {
            repository.close();
            throw Failures.createRejected(repository.getAccess().getLocation() + " holds the backups of cluster "
                    + repository.getClusterId() + ", not of " + status.getClusterId() + "; choose another repository");
        }
        return repository;
    }
}

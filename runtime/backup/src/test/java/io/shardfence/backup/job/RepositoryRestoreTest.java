package io.shardfence.backup.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RepositoryRestoreTest {
    @Test
    void sliceIsOfferedToEveryServerBeginningWithThatOfItsSlot() {
        assertThat(RepositoryRestore.listCandidates(List.of(1, 2, 3, 4, 5), 7)).containsExactly(3, 4, 5, 1, 2);
    }
}

package io.shardfence.coordinator.query;

import io.shardfence.coordinator.context.QueryTask;
import io.shardfence.protocol.wire.AdminReply;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers all waiting calls of one query without arguments by one run of its task. A call shares only a run that begins after it has
 * joined, so its reply is as recent as one of its own. Otherwise each hedge of a slow query would make all of them slower.
 */
final class SharedQuery {
    private final Supplier<QueryTask> createTask;
    private @Nullable Run unstartedRun;

    SharedQuery(Supplier<QueryTask> createTask) {
        this.createTask = createTask;
    }

    /** Any of the calls that share the result may run its steps, so one that times out delays no other. */
    QueryTask joinNextRun() {
        if (unstartedRun == null) {
            unstartedRun = new Run();
        }
        return unstartedRun;
    }

    private final class Run implements QueryTask {
        private @Nullable QueryTask task;
        private @Nullable AdminReply reply;

        @Override
        public AdminReply.@Nullable Builder runStep() {
            if (task == null) {
                unstartedRun = null;
                task = createTask.get();
            }
            if (reply == null) {
                AdminReply.Builder result = task.runStep();
                reply = result == null ? null : result.build();
            }
            return reply == null ? null : reply.toBuilder();
        }
    }
}

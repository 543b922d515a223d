package io.shardfence.cli.hold;

import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A command and its descendants, including those whose parent has exited. A daemon, which has been an orphan in another
 * session for {@link #DAEMON_DELAY} without an interrupt, is not part of it.
 */
final class ProcessTree {
    private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    /** A signal to the process group can end a tool's parent before the JVM has turned that signal into an interrupt. */
    private static final Duration DAEMON_DELAY = Duration.ofSeconds(1);

    private static final int PR_SET_CHILD_SUBREAPER = 36;
    private static final int WNOHANG = 1;

    private final Set<ProcessHandle> earlierChildren =
            ProcessHandle.current().children().collect(Collectors.toSet());
    private final Set<ProcessHandle> members = new LinkedHashSet<>();
    private final Set<ProcessHandle> daemons = new HashSet<>();
    /** When each orphan was first seen in another session. */
    private final Map<ProcessHandle, Long> detachTimesNs = new HashMap<>();

    private final Consumer<String> notices;
    private final Duration daemonDelay;
    private final Process root;
    private boolean isTerminating;

    private ProcessTree(ProcessBuilder builder, Consumer<String> notices, Duration daemonDelay) throws IOException {
        this.daemonDelay = daemonDelay;
        this.notices = notices;
        root = builder.start();
    }

    /** Returns the command's exit code, or if interrupted ends the tree and throws. Either way, none of its processes is left. */
    static int runCommand(ProcessBuilder builder, Consumer<String> notices) throws IOException, InterruptedException {
        return runCommand(builder, notices, DAEMON_DELAY);
    }

    static int runCommand(ProcessBuilder builder, Consumer<String> notices, Duration daemonDelay)
            throws IOException, InterruptedException {
        setSubreaper(true);
        try {
            return new ProcessTree(builder, notices, daemonDelay).awaitExit();
        } finally {
            setSubreaper(false);
        }
    }

    /** A subreaper becomes the parent of its orphaned descendants. */
    private static void setSubreaper(boolean enabled) throws IOException {
        if (callLibc("prctl", PR_SET_CHILD_SUBREAPER, enabled ? 1L : 0L, 0L, 0L, 0L) != 0) {
            throw new IOException("prctl(PR_SET_CHILD_SUBREAPER) failed, so the command's processes cannot be tracked");
        }
    }

    private int awaitExit() throws InterruptedException {
        try {
            while (!root.waitFor(1, TimeUnit.SECONDS)) {
                reapOrphans();
                refreshDaemons();
            }
            for (int pollCount = 0; refreshMembers(); pollCount++) {
                if (pollCount == DAEMON_DELAY.dividedBy(POLL_INTERVAL)) {
                    notices.accept("The hold stays until the command's background processes exit: " + formatMembers());
                }
                Thread.sleep(POLL_INTERVAL.toMillis());
            }
            return root.exitValue();
        } catch (InterruptedException e) {
            terminateMembers();
            throw e;
        }
    }

    private void terminateMembers() {
        isTerminating = true;
        members.add(root.toHandle());
        refreshMembers();
        members.forEach(ProcessHandle::destroy);
        long deadlineNs = System.nanoTime() + TERMINATION_TIMEOUT.toNanos();
        while (refreshMembers() && System.nanoTime() - deadlineNs < 0) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        if (!members.isEmpty()) {
            notices.accept("Sending SIGKILL. The hold stays until these processes exit: " + formatMembers());
        }
        while (refreshMembers()) {
            members.forEach(ProcessHandle::destroyForcibly);
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    /** Returns whether any process is left. One that exits during the scan stays a member, so its children are found next time. */
    private boolean refreshMembers() {
        reapOrphans();
        if (!isTerminating) {
            members.clear();
            refreshDaemons();
        }
        members.removeIf(process -> !process.isAlive());
        listOrphans().filter(orphan -> !daemons.contains(orphan)).forEach(members::add);
        members.addAll(members.stream().flatMap(ProcessHandle::descendants).toList());
        return !members.isEmpty();
    }

    private void refreshDaemons() {
        int session = callLibc("getsid", 0);
        Set<ProcessHandle> detachedOrphans = listOrphans()
                .filter(orphan -> callLibc("getsid", (int) orphan.pid()) != session)
                .collect(Collectors.toSet());
        detachTimesNs.keySet().retainAll(detachedOrphans);
        daemons.retainAll(detachedOrphans);
        long nowNs = System.nanoTime();
        for (ProcessHandle orphan : detachedOrphans) {
            if (nowNs - detachTimesNs.computeIfAbsent(orphan, unused -> nowNs) >= daemonDelay.toNanos()) {
                daemons.add(orphan);
            }
        }
    }

    /** The JDK reaps only the processes that it has started, and counts a zombie as alive. */
    private void reapOrphans() {
        listOrphans().forEach(orphan -> callLibc("waitpid", (int) orphan.pid(), null, WNOHANG));
    }

    private Stream<ProcessHandle> listOrphans() {
        return ProcessHandle.current()
                .children()
                .filter(child -> child.pid() != root.pid() && !earlierChildren.contains(child));
    }

    private String formatMembers() {
        return members.stream().map(process -> String.valueOf(process.pid())).collect(Collectors.joining(", "));
    }

    private static int callLibc(String function, @Nullable Object... arguments) {
        return NativeLibrary.getInstance(Platform.C_LIBRARY_NAME)
                .getFunction(function)
                .invokeInt(arguments);
    }
}

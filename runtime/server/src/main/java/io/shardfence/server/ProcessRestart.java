package io.shardfence.server;

import com.sun.jna.Function;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import com.sun.jna.StringArray;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;

/** Starts this process again under its process id, so that a restart needs no supervisor. To the stores it is a crash. */
final class ProcessRestart {
    private static final int F_SETFD = 2;
    private static final int FD_CLOEXEC = 1;
    private static final int STANDARD_ERROR = 2;

    private ProcessRestart() {}

    /** Never returns normally. */
    static void restartProcess() throws IOException {
        NativeLibrary libc = NativeLibrary.getInstance(Platform.C_LIBRARY_NAME);
        Function execv = libc.getFunction("execv", Function.THROW_LAST_ERROR);
        // ISO 8859-1 keeps every byte, and each argument ends in a zero byte.
        String[] fields = Files.readString(Path.of("/proc/self/cmdline"), StandardCharsets.ISO_8859_1)
                .split("\0", -1);
        StringArray arguments = new StringArray(Arrays.copyOf(fields, fields.length - 1), "ISO-8859-1");
        String executable =
                Path.of(System.getProperty("java.home"), "bin", "java").toString();
        // The JDK opens files and sockets without O_CLOEXEC.
        for (String name : Objects.requireNonNull(new File("/proc/self/fd").list())) {
            int descriptor = Integer.parseInt(name);
            if (descriptor > STANDARD_ERROR) {
                libc.getFunction("fcntl").invokeInt(new Object[] {descriptor, F_SETFD, FD_CLOEXEC});
            }
        }
        execv.invokeInt(new Object[] {executable, arguments});
    }
}

package io.shardfence.config;

import com.sun.jna.LastErrorException;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.NativeLong;
import com.sun.jna.Platform;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;

/** Reads and writes a file's POSIX access ACL in the kernel's encoding. The JDK has no view of it on Linux. */
final class PosixAcls {
    private static final String ATTRIBUTE = "system.posix_acl_access";
    private static final int MAX_ATTRIBUTE_BYTES = 65_536;
    private static final int ENODATA = 61;
    private static final int EOPNOTSUPP = 95;
    private static final Libc LIBC = Native.load(
            Platform.C_LIBRARY_NAME,
            Libc.class,
            Map.of(Library.OPTION_STRING_ENCODING, System.getProperty("sun.jnu.encoding")));

    private interface Libc extends Library {
        NativeLong getxattr(String path, String name, byte[] value, NativeLong size) throws LastErrorException;

        int lsetxattr(String path, String name, byte[] value, NativeLong size, int flags) throws LastErrorException;
    }

    private PosixAcls() {}

    /** Returns an empty array if {@code path} has no ACL. */
    static byte[] readAcl(Path path) throws IOException {
        byte[] buffer = new byte[MAX_ATTRIBUTE_BYTES];
        try {
            return Arrays.copyOf(
                    buffer,
                    LIBC.getxattr(path.toString(), ATTRIBUTE, buffer, new NativeLong(buffer.length))
                            .intValue());
        } catch (LastErrorException e) {
            if (e.getErrorCode() == ENODATA || e.getErrorCode() == EOPNOTSUPP) {
                return new byte[0];
            }
            throw new IOException("cannot read the ACL of " + path + ": " + e.getMessage(), e);
        }
    }

    /** An empty {@code acl} removes the file's ACL. */
    static void writeAcl(Path path, byte[] acl) throws IOException {
        try {
            LIBC.lsetxattr(path.toString(), ATTRIBUTE, acl, new NativeLong(acl.length), 0);
        } catch (LastErrorException e) {
            throw new IOException("cannot set the ACL of " + path + ": " + e.getMessage(), e);
        }
    }

    /** As {@link #writeAcl}, but does nothing on a file system without ACLs. */
    static void writeAclIfSupported(Path path, byte[] acl) throws IOException {
        try {
            writeAcl(path, acl);
        } catch (IOException e) {
            if (!(e.getCause() instanceof LastErrorException cause && cause.getErrorCode() == EOPNOTSUPP)) {
                throw e;
            }
        }
    }
}

package io.shardfence.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** The ids under which the coordinators record a request to an HTTP backup route. Its own id may be longer than a command's. */
public final class BackupOperationIds {
    private static final Pattern SHORT_ID = Pattern.compile("[A-Za-z0-9._:-]{1,100}");

    private BackupOperationIds() {}

    /** Returns the id of the command that records the operation's arguments. */
    public static String getBeginId(String operationId) {
        return "backup-operation-" + computeDigest(operationId);
    }

    /** Returns the id of the command that records the operation's final response. */
    public static String getEndId(String operationId) {
        return getBeginId(operationId) + "-end";
    }

    /** Returns the id of the command that begins the operation's job, or sets its schedule. */
    public static String getJobId(String operationId) {
        return SHORT_ID.matcher(operationId).matches() ? "http-" + operationId : "http+" + computeDigest(operationId);
    }

    public static String computeDigest(String text) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }
}

package io.shardfence.httpapi;

/** A request or a JSON text is malformed. The message names the cause and is safe to return to the sender. */
public final class InvalidInputException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;
    private static final int MAX_QUOTED_LENGTH = 60;

    public InvalidInputException(String message) {
        super(message);
    }

    /** Returns {@code text} in quotes, shortened so that an error does not echo a large input. */
    public static String quoteInput(String text) {
        return "'" + (text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text) + "'";
    }
}

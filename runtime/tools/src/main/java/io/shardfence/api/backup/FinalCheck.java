package io.shardfence.api.backup;

/** Runs after the last row of a file, which gets its name only if this throws nothing. */
public interface FinalCheck {
    void run() throws InterruptedException;
}

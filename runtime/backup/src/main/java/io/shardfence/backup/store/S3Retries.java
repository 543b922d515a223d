package io.shardfence.backup.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.retries.api.BackoffStrategy;

/** Repeats a request for a duration. The SDK's own retries are limited by a count and a token bucket, which an outage of seconds exhausts. */
final class S3Retries {
    static final Duration DEFAULT_DURATION = Duration.ofMinutes(1);

    private static final int NOT_IMPLEMENTED = 501;
    private static final int MIN_SERVER_ERROR = 500;
    private static final Set<String> TRANSIENT_CODES = Set.of(
            "InternalError",
            "ServiceUnavailable",
            "SlowDown",
            "RequestTimeout",
            "OperationAborted",
            "ConditionalRequestConflict");
    private static final BackoffStrategy BACKOFF =
            BackoffStrategy.exponentialDelayHalfJitter(Duration.ofMillis(100), Duration.ofSeconds(8));
    private static final BackoffStrategy THROTTLING_BACKOFF =
            BackoffStrategy.exponentialDelayHalfJitter(Duration.ofSeconds(1), Duration.ofSeconds(16));

    private final Duration duration;

    S3Retries(Duration duration) {
        this.duration = duration;
    }

    static boolean isTransientCode(String errorCode) {
        return TRANSIENT_CODES.contains(errorCode);
    }

    /** Throws the last {@link SdkException} if that is permanent, or once the duration has passed. */
    <T> T sendRequest(Supplier<T> request) throws InterruptedIOException {
        long deadlineNs = System.nanoTime() + duration.toNanos();
        for (int nextAttempt = 2; ; nextAttempt++) {
            try {
                return request.get();
            } catch (SdkException e) {
                if (!isTransient(e) || System.nanoTime() - deadlineNs > 0) {
                    throw e;
                }
                boolean isThrottled = e instanceof AwsServiceException refusal && refusal.isThrottlingException();
                sleep((isThrottled ? THROTTLING_BACKOFF : BACKOFF).computeDelay(nextAttempt));
            }
        }
    }

    private static boolean isTransient(SdkException failure) {
        if (failure instanceof AwsServiceException refusal) {
            // The SDK corrects its clock from the response.
            return (refusal.statusCode() >= MIN_SERVER_ERROR && refusal.statusCode() != NOT_IMPLEMENTED)
                    || refusal.isThrottlingException()
                    || refusal.isClockSkewException()
                    || isTransientCode(String.valueOf(refusal.awsErrorDetails().errorCode()));
        }
        List<Throwable> causes = Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                .toList();
        // An XML document that does not parse was cut.
        return causes.stream().noneMatch(GeneralSecurityException.class::isInstance)
                && causes.stream()
                        .anyMatch(cause -> cause instanceof IOException
                                || cause instanceof RetryableException
                                || cause instanceof XMLStreamException);
    }

    private static void sleep(Duration delay) throws InterruptedIOException {
        try {
            Thread.sleep(delay.toMillis());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted before the retry of a request to S3");
        }
    }
}

package io.shardfence.backup.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;

/**
 * Fails a request whose response is incomplete, so that it is repeated. HttpURLConnection reports a closed connection as the end of
 * the headers or of the body, and the SDK parses an empty body as an empty listing.
 */
final class ResponseCheck implements ExecutionInterceptor {
    private static final int MIN_STATUS_CODE = 100;

    @Override
    public Optional<InputStream> modifyHttpResponseContent(
            Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
        SdkHttpResponse response = context.httpResponse();
        if (response.statusCode() < MIN_STATUS_CODE) {
            throw RetryableException.create("the status line ends inside its code, " + response.statusCode());
        }
        Optional<String> length = response.firstMatchingHeader("Content-Length");
        // A chunked body and an XML document each mark their own end.
        if (context.request() instanceof GetObjectRequest
                && response.isSuccessful()
                && length.isEmpty()
                && !response.firstMatchingHeader("Transfer-Encoding").orElse("").equalsIgnoreCase("chunked")) {
            throw RetryableException.create("the response has no Content-Length, and is not chunked");
        }
        try (InputStream input = context.responseBody().orElseGet(InputStream::nullInputStream)) {
            byte[] body = input.readAllBytes();
            if (length.isPresent() && !length.get().equals(String.valueOf(body.length))) {
                throw RetryableException.create(
                        "the response has " + body.length + " bytes, but its Content-Length is " + length.get());
            }
            return context.responseBody().map(unused -> new ByteArrayInputStream(body));
        } catch (IOException e) {
            throw RetryableException.create("cannot read the response: " + e, e);
        }
    }

    @Override
    public void afterUnmarshalling(Context.AfterUnmarshalling context, ExecutionAttributes attributes) {
        if (context.response() instanceof ListObjectsV2Response page
                && !Boolean.FALSE.equals(page.isTruncated())
                && (page.nextContinuationToken() == null
                        || page.nextContinuationToken().isEmpty())) {
            throw RetryableException.create("the listing has neither IsTruncated=false nor a NextContinuationToken");
        }
        // A batch of deletions has the status 200 even if S3 has throttled some of its keys.
        if (context.response() instanceof DeleteObjectsResponse batch
                && !batch.errors().isEmpty()
                && batch.errors().stream().allMatch(error -> S3Retries.isTransientCode(String.valueOf(error.code())))) {
            throw RetryableException.create(
                    "some keys were not deleted: " + batch.errors().get(0));
        }
    }
}

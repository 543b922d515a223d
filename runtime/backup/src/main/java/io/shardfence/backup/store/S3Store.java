package io.shardfence.backup.store;

import com.google.protobuf.ByteString;
import io.shardfence.protocol.wire.RepositoryAccess;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.BucketAlreadyOwnedByYouException;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/** The objects under one prefix of a bucket. */
final class S3Store implements ObjectStore {
    private static final int BAD_REQUEST = 400;
    private static final int NOT_FOUND = 404;
    private static final int PRECONDITION_FAILED = 412;
    private static final int RANGE_NOT_SATISFIABLE = 416;

    /** The refusals of credentials that have status 400. */
    private static final Set<String> TOKEN_CODES = Set.of("ExpiredToken", "InvalidToken");

    /** A smaller body fits into the socket's buffer, so its write succeeds and the response is read. */
    private static final int MIN_PROBED_BODY_BYTES = 16 << 10;

    private static final String PROBE_SUFFIX = ".probe";

    /** As many as one check of files uses at once. The JDK keeps 5, and each further request would open a connection. */
    private static final int MAX_IDLE_CONNECTION_COUNT = 64;

    static {
        System.getProperties().putIfAbsent("http.maxConnections", Integer.toString(MAX_IDLE_CONNECTION_COUNT));
    }

    private final RepositoryAccess access;
    private final S3Client client;
    private final S3Retries retries;
    private final String bucket;
    private final String prefix;

    S3Store(RepositoryAccess access, Duration retryDuration) {
        retries = new S3Retries(retryDuration);
        String[] components =
                (access.getLocation() + "/").substring(S3_SCHEME.length()).split("/", 2);
        bucket = components[0];
        prefix = components[1];
        this.access = access;
        client = createClient(access, /* chunksBodies= */ true);
    }

    private static S3Client createClient(RepositoryAccess access, boolean chunksBodies) {
        S3ClientBuilder builder = S3Client.builder()
                .region(Region.of(access.getS3Region()))
                // Many S3 servers refuse the SDK's trailing checksums, and all check Content-MD5.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                // HttpURLConnection drops the error document of a refusal that precedes the body, and repeats the
                // request at once.
                .serviceConfiguration(configuration ->
                        configuration.expectContinueEnabled(false).chunkedEncodingEnabled(chunksBodies))
                .addPlugin(LegacyMd5Plugin.create())
                .overrideConfiguration(overrides -> overrides
                        .addExecutionInterceptor(new ResponseCheck())
                        .retryStrategy(AwsRetryStrategy.doNotRetry()));
        if (!access.getS3Endpoint().isEmpty()) {
            builder.endpointOverride(URI.create(access.getS3Endpoint())).forcePathStyle(true);
        }
        if (!access.getS3AccessKeyId().isEmpty()) {
            builder.credentialsProvider(StaticCredentialsProvider.create(
                    access.getS3SessionToken().isEmpty()
                            ? AwsBasicCredentials.create(access.getS3AccessKeyId(), access.getS3SecretAccessKey())
                            : AwsSessionCredentials.create(
                                    access.getS3AccessKeyId(),
                                    access.getS3SecretAccessKey(),
                                    access.getS3SessionToken())));
        }
        return builder.build();
    }

    @Override
    public void createRoot() throws IOException {
        try {
            try {
                retries.sendRequest(() -> client.listObjectsV2(
                        request -> request.bucket(bucket).prefix(prefix).maxKeys(1)));
            } catch (NoSuchBucketException e) {
                retries.sendRequest(() -> client.createBucket(request -> request.bucket(bucket)));
            }
        } catch (BucketAlreadyOwnedByYouException e) {
            // A concurrent backup, or an earlier attempt of this request, has created it.
        } catch (SdkException e) {
            throw createFailure("create", "", e);
        }
    }

    @Override
    public void writeFile(String name, ByteString contents) throws IOException {
        try {
            putObject(name, contents, null);
        } catch (SdkException e) {
            throw createFailure("write", name, e);
        }
    }

    @Override
    public void createFileIfAbsent(String name, ByteString contents) throws IOException {
        try {
            putObject(name, contents, "*");
        } catch (SdkException e) {
            if (!(e instanceof S3Exception refusal && refusal.statusCode() == PRECONDITION_FAILED)) {
                throw createFailure("create", name, e);
            }
        }
    }

    @Override
    public byte @Nullable [] readRange(String name, long offset, int maxBytes) throws IOException {
        try {
            return retries.sendRequest(() -> client.getObjectAsBytes(request -> request.bucket(bucket)
                            .key(prefix + name)
                            .range("bytes=" + offset + "-" + (offset + maxBytes - 1))))
                    .asByteArrayUnsafe();
        } catch (SdkException e) {
            return switch (e instanceof S3Exception refusal ? refusal.statusCode() : 0) {
                case NOT_FOUND -> null;
                case RANGE_NOT_SATISFIABLE -> new byte[0];
                default -> throw createFailure("read", name, e);
            };
        }
    }

    @Override
    public NavigableMap<String, Long> listFilesWithPrefix(String namePrefix) throws IOException {
        NavigableMap<String, Long> sizes = new TreeMap<>();
        try {
            listPages(prefix + namePrefix, null, () -> {})
                    .forEach(page -> page.contents()
                            .forEach(object -> sizes.put(object.key().substring(prefix.length()), object.size())));
        } catch (SdkException e) {
            throw createFailure("list", namePrefix, e);
        }
        return sizes;
    }

    @Override
    public List<String> listChildren(String directory) throws IOException {
        List<String> keys = new ArrayList<>();
        try {
            for (ListObjectsV2Response page : listPages(getKeyPrefix(directory), "/", () -> {})) {
                page.contents().forEach(object -> keys.add(object.key()));
                page.commonPrefixes().forEach(child -> keys.add(child.prefix()));
            }
        } catch (SdkException e) {
            throw createFailure("list", directory, e);
        }
        return keys.stream()
                .map(key -> key.substring(getKeyPrefix(directory).length()).replace("/", ""))
                .filter(name -> !name.isEmpty())
                .sorted()
                .toList();
    }

    @Override
    public void deleteFile(String name) throws IOException {
        try {
            retries.sendRequest(
                    () -> client.deleteObject(request -> request.bucket(bucket).key(prefix + name)));
        } catch (SdkException e) {
            throw createFailure("delete", name, e);
        }
    }

    @Override
    public void deleteDirectory(String directory, Runnable onProgress) throws IOException {
        try {
            for (ListObjectsV2Response page : listPages(getKeyPrefix(directory), null, onProgress)) {
                List<ObjectIdentifier> objects = page.contents().stream()
                        .map(object ->
                                ObjectIdentifier.builder().key(object.key()).build())
                        .toList();
                List<S3Error> errors = objects.isEmpty()
                        ? List.of()
                        : retries.sendRequest(() -> client.deleteObjects(
                                        request -> request.bucket(bucket).delete(delete -> delete.objects(objects))))
                                .errors();
                if (!errors.isEmpty()) {
                    throw new IOException("cannot delete from bucket " + bucket + ": " + errors.get(0));
                }
                onProgress.run();
            }
        } catch (SdkException e) {
            throw createFailure("delete", directory, e);
        }
    }

    @Override
    public void close() {
        client.close();
    }

    /** A page of a versioned bucket can be empty although more follow, because delete markers count toward its size. */
    private List<ListObjectsV2Response> listPages(String keyPrefix, @Nullable String delimiter, Runnable onPage)
            throws IOException {
        List<ListObjectsV2Response> pages = new ArrayList<>();
        ListObjectsV2Request.Builder request =
                ListObjectsV2Request.builder().bucket(bucket).prefix(keyPrefix).delimiter(delimiter);
        while (true) {
            ListObjectsV2Response page = retries.sendRequest(() -> client.listObjectsV2(request.build()));
            pages.add(page);
            onPage.run();
            if (Boolean.FALSE.equals(page.isTruncated())) {
                return pages;
            }
            request.continuationToken(page.nextContinuationToken());
        }
    }

    private String getKeyPrefix(String directory) {
        return directory.isEmpty() ? prefix : prefix + directory + "/";
    }

    private void putObject(String name, ByteString contents, @Nullable String ifNoneMatch) throws IOException {
        String md5 = Md5Utils.md5AsBase64(contents.newInput());
        retries.sendRequest(() -> {
            try {
                return sendPut(client, name, contents, md5, ifNoneMatch);
            } catch (SdkClientException e) {
                throw contents.size() >= MIN_PROBED_BODY_BYTES && mayBeEarlyRefusal(e)
                        ? probeRefusal(name, md5).orElse(e)
                        : e;
            }
        });
    }

    private PutObjectResponse sendPut(
            S3Client sender, String name, ByteString contents, String md5, @Nullable String ifNoneMatch) {
        return sender.putObject(
                request -> request.bucket(bucket)
                        .key(prefix + name)
                        .contentMD5(md5)
                        .ifNoneMatch(ifNoneMatch),
                RequestBody.fromContentProvider(contents::newInput, contents.size(), "application/octet-stream"));
    }

    /** A server that is silent or unreachable has refused nothing, and a probe would only double the wait. */
    private static boolean mayBeEarlyRefusal(SdkClientException failure) {
        Throwable cause = Stream.<Throwable>iterate(failure, Objects::nonNull, Throwable::getCause)
                .reduce(failure, (outer, inner) -> inner);
        return cause instanceof IOException
                && !(cause instanceof InterruptedIOException || cause instanceof ConnectException);
    }

    /**
     * HttpURLConnection reads no response once the write of a body has failed, so this asks again with a body of one byte. That does
     * not match {@code md5}, so a server that permits the write answers with status 400, and stores nothing. In case it does not check,
     * the probe has a key of its own.
     */
    private Optional<SdkException> probeRefusal(String name, String md5) {
        // A chunked body takes several writes, of which the second could fail too.
        try (S3Client probeClient = createClient(access, /* chunksBodies= */ false)) {
            sendPut(probeClient, name + PROBE_SUFFIX, ByteString.copyFrom(new byte[1]), md5, null);
        } catch (SdkException e) {
            return Optional.of(e)
                    .filter(failure -> failure instanceof S3Exception refusal
                            && (refusal.statusCode() != BAD_REQUEST
                                    || TOKEN_CODES.contains(String.valueOf(
                                            refusal.awsErrorDetails().errorCode()))));
        }
        try {
            client.deleteObject(request -> request.bucket(bucket).key(prefix + name + PROBE_SUFFIX));
        } catch (SdkException e) {
            // The write can succeed without the permission to delete, and no manifest names the probe.
        }
        return Optional.empty();
    }

    private IOException createFailure(String action, String name, SdkException cause) {
        return new IOException(
                "cannot " + action + " " + S3_SCHEME + bucket + "/" + prefix + name + ": " + describeFailure(cause),
                cause);
    }

    private static String describeFailure(SdkException failure) {
        String code = failure instanceof S3Exception refusal
                ? refusal.awsErrorDetails().errorCode()
                : null;
        return (code == null ? "" : code + ": ") + failure.getMessage();
    }
}

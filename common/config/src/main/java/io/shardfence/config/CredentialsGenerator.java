package io.shardfence.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** Writes a cluster's credentials directory, with access for its owner only. */
public final class CredentialsGenerator {
    /** A name in the node certificate under which TLS clients can verify any node, also one that was added later. */
    public static final String NODE_DNS_NAME = "node.shardfence.internal";

    /** Beside the cluster file, so that copying the credentials directory to a node does not copy it. */
    public static final String CA_KEY = "ca.key";

    private static final String CLIENT_SUBJECT = "CN=shardfence-client";
    private static final int SECRET_BYTES = 32;

    /** Keeps the certificate within the JDK's limit of 32 KiB for a handshake message. */
    private static final int MAX_CERTIFICATE_HOSTS = 100;

    private CredentialsGenerator() {}

    /** Creates the directory that {@code file} names, and the CA key. Neither may exist. */
    public static void createCredentials(ClusterFile file) {
        Path directory = getCredentials(file).directory();
        Path caKeyPath = file.path().resolveSibling(CA_KEY);
        for (Path path : List.of(directory, caKeyPath)) {
            if (Files.exists(path)) {
                throw new ConfigException(path + " already exists; credentials are never overwritten");
            }
        }
        try {
            DurableFiles.createDirectories(directory);
            Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
            CertificateAuthority authority = CertificateAuthority.create(file.clusterId());
            CertificateAuthority.PemPair root = authority.issueRootCertificate();
            DurableFiles.replaceSecretFile(caKeyPath, root.key());
            DurableFiles.replaceSecretFile(directory.resolve(Credentials.CA_CERTIFICATE), root.certificate());
            writeCertificates(file, authority);
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigException("cannot create credentials in " + directory + ": " + e, e);
        }
        for (String name :
                List.of(Credentials.OPERATOR_TOKEN, Credentials.READ_ONLY_TOKEN, Credentials.RESP_PASSWORD)) {
            byte[] secret = new byte[SECRET_BYTES];
            new SecureRandom().nextBytes(secret);
            DurableFiles.replaceSecretFile(
                    directory.resolve(name), HexFormat.of().formatHex(secret) + "\n");
        }
    }

    /** Issues new node and client certificates under the same CA, for the hosts that {@code file} lists now. */
    public static void renewCertificates(ClusterFile file) {
        Credentials credentials = getCredentials(file);
        try {
            writeCertificates(file, CertificateAuthority.load(credentials, findCaKey(file)));
        } catch (IOException | GeneralSecurityException e) {
            throw new ConfigException("cannot renew the certificates in " + credentials.directory() + ": " + e, e);
        }
    }

    /** Version 0.1.0 wrote the key into the credentials directory. */
    private static Path findCaKey(ClusterFile file) {
        Path path = file.path().resolveSibling(CA_KEY);
        return Stream.of(path, getCredentials(file).directory().resolve(CA_KEY))
                .filter(Files::isReadable)
                .findFirst()
                .orElseThrow(
                        () -> new ConfigException(
                                path
                                        + " is missing or unreadable; renew the certificates in the directory that `shardfence init` wrote"));
    }

    private static Credentials getCredentials(ClusterFile file) {
        Credentials credentials = file.getCredentials();
        if (credentials == null) {
            throw new ConfigException(file.path() + " has no credentials_directory");
        }
        return credentials;
    }

    private static void writeCertificates(ClusterFile file, CertificateAuthority authority)
            throws GeneralSecurityException, IOException {
        Path directory = getCredentials(file).directory();
        Stream<String> coordinatorsFirst = file.nodes().stream()
                .sorted(Comparator.comparing(NodeEntry::role))
                .map(NodeEntry::host);
        List<String> hosts = Stream.concat(
                        Stream.of(NODE_DNS_NAME), coordinatorsFirst.distinct().limit(MAX_CERTIFICATE_HOSTS))
                .toList();
        writePair(
                directory,
                Credentials.NODE_CERTIFICATE,
                Credentials.NODE_KEY,
                authority.issueCertificate(Credentials.NODE_SUBJECT, hosts));
        writePair(
                directory,
                Credentials.CLIENT_CERTIFICATE,
                Credentials.CLIENT_KEY,
                authority.issueCertificate(CLIENT_SUBJECT, List.of()));
    }

    private static void writePair(
            Path directory, String certificateName, String keyName, CertificateAuthority.PemPair pair) {
        DurableFiles.replaceSecretFile(directory.resolve(keyName), pair.key());
        DurableFiles.replaceSecretFile(directory.resolve(certificateName), pair.certificate());
    }
}

package io.shardfence.transport;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.shardfence.config.ConfigException;
import io.shardfence.config.Credentials;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client's password or certificate. It follows changes of the credential files, so that a rotation needs no restart. */
final class ClientSecurity extends PeerSecurity {
    private static final Logger LOG = LoggerFactory.getLogger(ClientSecurity.class);
    private static final int MAX_PASSWORD_LENGTH = 8 << 10;
    private static final long POLL_INTERVAL_MS = 1_000;
    private static final List<String> FILE_NAMES = List.of(
            Credentials.CA_CERTIFICATE,
            Credentials.CLIENT_CERTIFICATE,
            Credentials.CLIENT_KEY,
            Credentials.USER_PASSWORD,
            Credentials.OPERATOR_TOKEN);

    private final Credentials credentials;
    private final ScheduledExecutorService poller =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("shardfence-credentials", true));
    private volatile @Nullable String fixedPassword;
    private volatile String password;
    /** Confined to the thread of {@link #poller}. */
    private List<ByteBuffer> loadedContents;

    private ClientSecurity(
            Credentials credentials, @Nullable String fixedPassword, List<ByteBuffer> contents, String password) {
        super(new TlsContexts(credentials, false, password.isEmpty()));
        this.credentials = credentials;
        this.fixedPassword = fixedPassword;
        this.password = password;
        loadedContents = contents;
    }

    /** {@code explicitPassword} takes precedence over the environment and the files. */
    static ClientSecurity create(Credentials credentials, @Nullable String explicitPassword) {
        String fixed = explicitPassword != null
                ? explicitPassword
                : Credentials.findProcessPassword().orElse(null);
        ClientSecurity security =
                new ClientSecurity(credentials, fixed, readContents(credentials), selectPassword(credentials, fixed));
        var unused = security.poller.scheduleWithFixedDelay(
                security::pollFiles, POLL_INTERVAL_MS, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
        return security;
    }

    /** Applies to the connections that open later. */
    synchronized void setPassword(String next) {
        password = selectPassword(credentials, next);
        fixedPassword = next;
    }

    @Override
    String getPassword() {
        return password;
    }

    @Override
    void close() {
        poller.shutdownNow();
    }

    private void pollFiles() {
        List<ByteBuffer> contents = readContents(credentials);
        if (contents.equals(loadedContents)) {
            return;
        }
        loadedContents = contents;
        try {
            String next = selectPassword(credentials, fixedPassword);
            setContexts(new TlsContexts(credentials, false, next.isEmpty()));
            synchronized (this) {
                password = fixedPassword == null ? next : password;
            }
        } catch (RuntimeException e) {
            LOG.warn("the client keeps its earlier credentials: {}", e.getMessage());
        }
    }

    /** Returns "" for the client certificate. */
    private static String selectPassword(Credentials credentials, @Nullable String fixedPassword) {
        String selected = fixedPassword != null
                ? fixedPassword
                : credentials.findUserPassword().orElse("");
        if (selected.isEmpty() && !credentials.hasFile(Credentials.CLIENT_KEY)) {
            credentials.requireToken(Credentials.OPERATOR_TOKEN, Credentials.CLIENT_KEY);
            selected = credentials.readOperatorToken();
        }
        if (selected.length() > MAX_PASSWORD_LENGTH) {
            throw new ConfigException("the password has more than " + MAX_PASSWORD_LENGTH + " characters");
        }
        return selected;
    }

    private static List<ByteBuffer> readContents(Credentials credentials) {
        List<ByteBuffer> contents = new ArrayList<>();
        for (String name : FILE_NAMES) {
            try {
                contents.add(ByteBuffer.wrap(
                        Files.readAllBytes(credentials.directory().resolve(name))));
            } catch (IOException e) {
                contents.add(ByteBuffer.allocate(0));
            }
        }
        return contents;
    }
}

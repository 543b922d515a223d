package io.shardfence.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.shardfence.config.AllowedRepositories;
import io.shardfence.config.ClusterFile;
import io.shardfence.config.ConfigException;
import io.shardfence.config.Credentials;
import io.shardfence.httpapi.BackupOperation;
import io.shardfence.httpapi.InvalidInputException;
import io.shardfence.httpapi.Json;
import io.shardfence.httpapi.ProtoBinder;
import io.shardfence.protocol.BackupOperationIds;
import io.shardfence.protocol.wire.BackupOperationRequest;
import io.shardfence.protocol.wire.Outcome;
import io.shardfence.protocol.wire.OutcomeStatus;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The command of a backup route. It runs on a thread of the node.
 *
 * @param nodeError why this node's environment cannot run the command, although another node's may
 */
record BackupProcess(
        BackupOperation operation,
        List<String> arguments,
        Optional<String> repository,
        @Nullable String nodeError) {
    private static final Logger LOG = LoggerFactory.getLogger(BackupProcess.class);
    /** Two imports may run at a time, and a node exits if its heap is exhausted. */
    private static final int HEAP_BYTES_PER_SORT_BYTE = 16;

    private static final String DIRECTORY_VARIABLE = "SHARDFENCE_FILE_DIRECTORY";
    private static final Pattern FILE_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,199}");

    /** {@code presentFields} distinguishes an absent field of {@code request} from an empty one. */
    static BackupProcess create(BackupOperation operation, BackupOperationRequest request, Set<String> presentFields) {
        List<String> arguments = new ArrayList<>(operation.getCommand());
        String directory = System.getenv().getOrDefault(DIRECTORY_VARIABLE, "");
        String nodeError = presentFields.contains("file") && directory.isEmpty()
                ? "field 'file' needs a node that was started with " + DIRECTORY_VARIABLE
                : null;
        for (String name :
                operation.getFields().stream().filter(presentFields::contains).toList()) {
            String value = request.getField(
                            BackupOperationRequest.getDescriptor().findFieldByName(name))
                    .toString();
            if (value.indexOf('\0') >= 0) {
                throw new InvalidInputException("field '" + name + "' must not contain U+0000");
            } else if (name.equals("repository") && !value.startsWith("/") && !value.startsWith("s3://")) {
                throw new InvalidInputException("field 'repository' must be an absolute path or s3://bucket/prefix");
            } else if (!name.equals("key")
                    && !name.equals("id")
                    && !Charset.defaultCharset().newEncoder().canEncode(value)) {
                nodeError = "field '" + name + "' has a character that " + Charset.defaultCharset()
                        + ", the encoding of the node's locale, lacks";
            }
            switch (name) {
                case "id", "timeout_ms" -> {}
                case "key" ->
                    arguments.add("--key-base64=" + Base64.getEncoder().encodeToString(value.getBytes(UTF_8)));
                case "max_pause_ms", "keep_within_ms", "every_ms" ->
                    arguments.add("--" + name.replace("_ms", "").replace('_', '-') + "=" + value + "ms");
                case "keys_file" -> arguments.add("--keys-file=" + resolveFile(directory, name, value));
                case "file" ->
                    arguments.add((operation == BackupOperation.EXPORT ? "--output=" : "")
                            + resolveFile(directory, name, value));
                default -> arguments.add("--" + name.replace('_', '-') + "=" + value);
            }
        }
        if (operation.isJob()) {
            arguments.add("--id=" + BackupOperationIds.getJobId(request.getId()));
        }
        if (operation == BackupOperation.IMPORT) {
            arguments.add(
                    "--sort-memory=" + ((Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SORT_BYTE) >> 20) + "MiB");
        }
        arguments.add("--json");
        return new BackupProcess(
                operation,
                arguments,
                Optional.of(request.getRepository()).filter(location -> !location.isEmpty()),
                nodeError);
    }

    /** Blocks until the command has exited. The command logs in with the caller's {@code token}. */
    Response runCommand(
            ClusterFile clusterFile, CommandRunner runner, @Nullable String token, Supplier<BackupLease> leaseFactory) {
        if (nodeError != null) {
            return Response.createError(OutcomeStatus.OUTCOME_STATUS_REJECTED, nodeError);
        }
        Optional<String> refusal = repository.flatMap(location -> findRefusal(clusterFile, location));
        if (refusal.isPresent()) {
            return Response.createError(OutcomeStatus.OUTCOME_STATUS_REJECTED, refusal.get());
        }
        LOG.info("running {} for an HTTP request", new String(Json.formatBytes(arguments), UTF_8).strip());
        Supplier<Response> command = () -> token == null
                ? runInNode(clusterFile, runner)
                : Credentials.runWithPassword(token, () -> runInNode(clusterFile, runner));
        return operation.movesRows()
                ? leaseFactory
                        .get()
                        .runCommand(command)
                        .orElseGet(() -> BackupResponses.createUnknownOutcome(
                                "the coordinators do not confirm this node as a member"))
                : command.get();
    }

    private Response runInNode(ClusterFile clusterFile, CommandRunner runner) {
        List<String> command = new ArrayList<>(arguments);
        command.add("--cluster=" + clusterFile.path());
        StringWriter output = new StringWriter();
        // The job has the notices, and the output has any error.
        int exitCode = runner.runCommand(command, new PrintWriter(output), new PrintWriter(Writer.nullWriter()));
        return createResponse(exitCode, output.toString().getBytes(UTF_8));
    }

    /** Without credentials every local user can send a request, and would use the location as the node's user. */
    private static Optional<String> findRefusal(ClusterFile initialFile, String location) {
        ClusterFile clusterFile;
        try {
            clusterFile = initialFile.readCurrentFile();
        } catch (ConfigException e) {
            return Optional.of("cannot check allowed_repositories: " + e.getMessage());
        }
        return clusterFile.allowedRepositories() == null && clusterFile.credentialsDirectory() == null
                ? Optional.of(
                        "a cluster without credentials uses a repository over HTTP only if it is within allowed_repositories in the cluster file; add "
                                + location + " there")
                : clusterFile.findRepositoryRefusal(location, AllowedRepositories.getDefaultEndpoint());
    }

    private static Response createResponse(int exitCode, byte[] output) {
        Map<?, ?> tree;
        try {
            tree = Json.parseObject(output);
        } catch (InvalidInputException e) {
            return BackupResponses.createUnknownOutcome("the command exited with code " + exitCode + " and no result");
        }
        if (exitCode == 0) {
            return Response.createJson(200, tree);
        } else if (tree.get("outcome") instanceof Map<?, ?> fields) {
            Outcome outcome =
                    ProtoBinder.STRICT.bindFields(fields, Outcome.newBuilder()).build();
            return BackupResponses.createFailure(outcome, tree);
        }
        return BackupResponses.createUnknownOutcome(String.valueOf(tree.get("error")));
    }

    private static Path resolveFile(String directory, String field, String name) {
        if (!FILE_NAME.matcher(name).matches()) {
            throw new InvalidInputException("field '" + field + "' must be a name that matches " + FILE_NAME);
        }
        return Path.of(directory, name).toAbsolutePath();
    }
}

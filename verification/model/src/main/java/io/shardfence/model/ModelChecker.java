package io.shardfence.model;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Compiles the verifiers that a list of searches needs, and runs the searches in parallel. */
public final class ModelChecker {
    /** A search at default bounds takes up to 500 MiB. */
    private static final int MAX_PARALLEL_SEARCHES = 8;

    private final Toolchain toolchain;
    private final Verifier.Limits limits;

    /** Throws {@link ModelToolException} if Spin or gcc is missing. */
    public ModelChecker() {
        this(Toolchain.findTools(), Verifier.Limits.DEFAULT);
    }

    ModelChecker(Toolchain toolchain, Verifier.Limits limits) {
        this.toolchain = toolchain;
        this.limits = limits;
    }

    /** Returns the results in the order of {@code searches}, and passes each to {@code listener} in that order. */
    public List<SearchResult> runSearches(List<Search> searches, Consumer<SearchResult> listener) {
        ExecutorService executor = Executors.newFixedThreadPool(
                Math.min(MAX_PARALLEL_SEARCHES, Runtime.getRuntime().availableProcessors()));
        try (Workspace workspace = new Workspace()) {
            try {
                return startSearches(searches, workspace, executor).stream()
                        .map(CompletableFuture::join)
                        .peek(listener)
                        .toList();
            } catch (CompletionException e) {
                throw e.getCause() instanceof RuntimeException cause ? cause : e;
            } finally {
                stopSearches(executor);
            }
        }
    }

    private List<CompletableFuture<SearchResult>> startSearches(
            List<Search> searches, Workspace workspace, ExecutorService executor) {
        Map<Specification, CompletableFuture<Verifier>> verifiers = new EnumMap<>(Specification.class);
        return searches.stream()
                .map(search -> verifiers
                        .computeIfAbsent(
                                search.specification,
                                specification -> CompletableFuture.supplyAsync(
                                        () -> compileVerifier(specification, searches, workspace), executor))
                        .thenApplyAsync(verifier -> verifier.runSearch(search), executor))
                .toList();
    }

    private Verifier compileVerifier(Specification specification, List<Search> searches, Workspace workspace) {
        List<Search> matchingSearches = searches.stream()
                .filter(search -> search.specification == specification)
                .toList();
        return new Verifier(toolchain, workspace, matchingSearches, limits);
    }

    /** After a failure, verifiers may still write to the workspace that is about to be deleted. */
    private static void stopSearches(ExecutorService executor) {
        executor.shutdownNow();
        try {
            executor.awaitTermination(10, TimeUnit.SECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}

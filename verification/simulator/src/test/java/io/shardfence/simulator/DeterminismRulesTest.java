package io.shardfence.simulator;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Forbids clocks, threads, I/O, unseeded randomness and hash-order iteration in the modules that the simulator runs. */
class DeterminismRulesTest {
    private static final String FORBIDDEN_TYPES = String.join(
            "|",
            "java\\.lang\\.(Thread|ThreadLocal|Runtime|ProcessBuilder)",
            "java\\.lang\\.ref\\..*",
            "java\\.(net|nio\\.file|nio\\.channels)\\..*",
            // A message digest is a pure function.
            "java\\.security\\.(?!MessageDigest$|NoSuchAlgorithmException$).*",
            "java\\.io\\.File.*",
            "java\\.time\\.Clock",
            "java\\.util\\.(Hash(Map|Set|table)|IdentityHashMap|WeakHashMap|Random|SplittableRandom|Timer|Date|Calendar)",
            "java\\.util\\.concurrent\\.(?!TimeUnit$).*",
            "it\\.unimi\\.dsi\\.fastutil\\..*(Object|Reference)(2[A-Za-z]+)?(?<!Linked)OpenHashSet",
            "it\\.unimi\\.dsi\\.fastutil\\.objects\\.(Object|Reference)2[A-Za-z]+(?<!Linked)OpenHashMap",
            "io\\.netty\\..*",
            "org\\.rocksdb\\..*");

    private static final String FORBIDDEN_CALLS = String.join(
            "|",
            "java\\.lang\\.System\\.(currentTimeMillis|nanoTime|identityHashCode|getenv|getProperty)\\(.*",
            "java\\.lang\\.(Strict)?Math\\.random\\(\\)",
            "java\\.time\\.[A-Za-z]+\\.(now|systemDefault)\\(.*",
            "java\\.util\\.UUID\\.randomUUID\\(\\)",
            "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
            "java\\.util\\.(Set|Map)\\.(of\\(.+|ofEntries\\(.+|copyOf\\(.+)\\)",
            "java\\.util\\.random\\.RandomGenerator\\.(getDefault|of)\\(.*",
            "java\\.util\\.stream\\.Collectors\\.to(Unmodifiable)?Set\\(\\)",
            "java\\.util\\.stream\\.Collectors\\.(to(Unmodifiable)?Map|groupingBy)\\((?!.*Supplier).*",
            ".*\\.parallel(Stream)?\\(\\)");

    private static final ArchRule TYPE_RULE =
            noClasses().should().dependOnClassesThat().haveNameMatching(FORBIDDEN_TYPES);

    private static final ArchRule CALL_RULE = noClasses()
            .should()
            .accessTargetWhere(DescribedPredicate.describe(
                    "the target is nondeterministic",
                    (JavaAccess<?> access) -> access.getTarget().getFullName().matches(FORBIDDEN_CALLS)));

    @Test
    void simulatedModulesAreDeterministic() {
        JavaClasses classes = new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .withImportOption(location -> !location.contains("/protocol/wire/"))
                .importPackages(
                        "io.shardfence.protocol",
                        "io.shardfence.transfer",
                        "io.shardfence.raft",
                        "io.shardfence.coordinator",
                        "io.shardfence.shard",
                        "io.shardfence.routing",
                        "io.shardfence.client");

        assertThat(classes.stream().map(JavaClass::getSimpleName))
                .contains("ChunkSpace", "Pacer", "RaftHost", "CoordinatorNode", "ServerNode", "ClusterClient");
        TYPE_RULE.check(classes);
        CALL_RULE.check(classes);
    }

    @Test
    void rulesRejectNondeterministicCode() {
        JavaClasses classes = new ClassFileImporter().importClasses(NondeterministicCode.class);

        assertThatThrownBy(() -> TYPE_RULE.check(classes)).hasMessageContainingAll("HashMap", "Thread");
        assertThatThrownBy(() -> CALL_RULE.check(classes))
                .hasMessageContainingAll("nanoTime", "Set.of", "Math.random", "toSet");
    }

    static final class NondeterministicCode {
        List<Object> createValues() {
            return List.of(
                    new HashMap<String, String>(),
                    Thread.currentThread(),
                    System.nanoTime(),
                    Set.of(1, 2),
                    Math.random(),
                    Collectors.toSet());
        }
    }
}

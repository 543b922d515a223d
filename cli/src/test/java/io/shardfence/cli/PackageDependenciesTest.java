package io.shardfence.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Maven orders the modules, and this orders their packages. It is here because the CLI depends on every module. */
class PackageDependenciesTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("/protocol/wire/"))
            .importPackages("io.shardfence");

    @Test
    void packagesHaveNoCycles() {
        assertThat(CLASSES.stream().map(JavaClass::getSimpleName))
                .contains("Main", "ClusterState", "ShardState", "DataDirectory", "SeededRun");

        slices().matching("io.shardfence.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    /** Each argument is a module's root package and its layers, from the lowest. Packages of one layer are independent. */
    @ParameterizedTest
    @CsvSource({
        "raft, . < log < context < replication < recovery < snapshot election < host < lost volume",
        "shard, state < context < copy scrub < load request < backup < query < node",
        "storage.rocks, database < monitor overlay < view < write < snapshot reclaim < .",
        "coordinator, state < monitor < context < space recovery volume < move < job repository < balance placement"
                + " < query < leader < request < ."
    })
    void packagesDependOnlyOnLowerLayers(String root, String layers) {
        String prefix = "io.shardfence." + root;
        Map<String, Integer> layerByPackage = new HashMap<>();
        List<String> layerList = List.of(layers.split(" < "));
        for (int index = 0; index < layerList.size(); index++) {
            for (String name : layerList.get(index).split(" ", -1)) {
                layerByPackage.put(name.equals(".") ? prefix : prefix + "." + name, index);
            }
        }
        List<JavaClass> classes = CLASSES.stream()
                .filter(type -> (type.getPackageName() + ".").startsWith(prefix + "."))
                .toList();
        assertThat(classes.stream().map(JavaClass::getPackageName).distinct())
                .as("the packages of %s, each of which needs a layer", root)
                .containsExactlyInAnyOrderElementsOf(layerByPackage.keySet());

        assertThat(classes.stream().flatMap(type -> type.getDirectDependenciesFromSelf().stream()))
                .filteredOn(dependency -> {
                    String origin = dependency.getOriginClass().getPackageName();
                    String target = dependency.getTargetClass().getPackageName();
                    return !target.equals(origin)
                            && layerByPackage.getOrDefault(target, -1) >= layerByPackage.get(origin);
                })
                .as("the dependencies on the same or a higher layer")
                .isEmpty();
    }

    @Test
    void onlyTheCommandLineDependsOnVerification() {
        String[] verification = Stream.of("bench", "checker", "fakes", "model", "recording", "simulator")
                .map(name -> "io.shardfence." + name + "..")
                .toArray(String[]::new);

        noClasses()
                .that()
                .resideOutsideOfPackages(verification)
                .and()
                .resideOutsideOfPackage("io.shardfence.cli..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(verification)
                .check(CLASSES);
    }

    @Test
    void replicatedStateDoesNotDependOnRaftOrTheNetwork() {
        noClasses()
                .that()
                .resideInAPackage("..state")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("io\\.shardfence\\.(raft\\..*|protocol\\.env\\.Network)")
                .check(CLASSES);
    }
}

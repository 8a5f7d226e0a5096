package dev.waypost.e2e;

import static com.tngtech.archunit.base.DescribedPredicate.alwaysTrue;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.waypost.client.WaypostException;
import dev.waypost.model.HeapPlan;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.waypost");

  @ParameterizedTest
  @CsvSource({
    "model, model",
    "chaos, chaos",
    "geo, model",
    "catalog, model geo",
    "engine, model geo",
    "legacy, model geo engine",
    "store, model",
    "record, model geo engine store",
    "client, model",
    "formats, model geo",
    "cluster, model geo catalog engine legacy store record",
    "server, model geo catalog engine store record cluster formats client",
    "fleet, chaos model geo catalog engine legacy formats client",
  })
  void modulesDependOneWay(String module, String allowed) {
    String[] packages =
        Stream.of((module + " " + allowed).split(" ", -1))
            .map(name -> "dev.waypost." + name + "..")
            .toArray(String[]::new);
    classes()
        .that()
        .resideInAPackage("dev.waypost." + module + "..")
        .should()
        .onlyDependOnClassesThat(
            resideInAnyPackage(packages).or(resideOutsideOfPackage("dev.waypost..")))
        .check(PRODUCT);
  }

  /// The client's exception is left out: users import it from `dev.waypost.client`, and every layer
  /// of the client throws it.
  @Test
  void packagesHaveNoCycle() {
    slices()
        .matching("dev.waypost.(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(alwaysTrue(), equivalentTo(WaypostException.class))
        .check(PRODUCT);
  }

  @Test
  void theEngineHasNoFilesSocketsThreadsOrClocks() {
    noClasses()
        .that()
        .resideInAnyPackage("dev.waypost.engine..", "dev.waypost.legacy..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.(nio\\.(file|channels)\\..*|net\\..*|io\\.File.*|lang\\.Thread|util\\.Random"
                + "|util\\.concurrent\\..*(Executor|Random|ForkJoin).*|time\\.(Clock|InstantSource))")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(Instant.class, "now")
        .check(PRODUCT);
  }

  @Test
  void onlyThePlanDividesTheHeap() {
    noClasses()
        .that()
        .doNotBelongToAnyOf(HeapPlan.class)
        .should()
        .callMethod(Runtime.class, "maxMemory")
        .check(PRODUCT);
  }

  @Test
  void theCheckerAndItsTruthShareNoLogicWithTheEngine() {
    noClasses()
        .that()
        .resideInAnyPackage("dev.waypost.fleet.check..", "dev.waypost.fleet.truth..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "dev.waypost.engine..",
            "dev.waypost.legacy..",
            "dev.waypost.geo..",
            "dev.waypost.catalog..")
        .check(PRODUCT);
  }
}

package lantern;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The server's folders are its layers. */
class LayersTest {
  private static final JavaClasses SOURCE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("/lantern/client/"))
          .importPackages("lantern");

  @Test
  void theMiddleLayersUseOnlyTheBaseAndOnlyTheNodeUsesThem() {
    var layers = layeredArchitecture().consideringOnlyDependenciesInLayers();
    layers = layers.layer("base").definedBy("lantern.base..");
    layers = layers.layer("node").definedBy("lantern.node..");
    for (String middle : List.of("replication", "storage", "slices", "edge")) {
      layers = layers.layer(middle).definedBy("lantern." + middle + "..");
      layers = layers.whereLayer(middle).mayOnlyBeAccessedByLayers("node");
    }
    layers
        .whereLayer("node")
        .mayNotBeAccessedByAnyLayer()
        .ensureAllClassesAreContainedInArchitecture()
        .check(SOURCE);
  }

  @Test
  void theRelaysPartsMeetOnlyInTheirLane() {
    usesOnly("replication.relay", "message");
    usesOnly("replication.relay", "state", "message");
    for (String part : List.of("copy", "serve", "repair")) {
      usesOnly("replication.relay", part, "message", "state");
    }
    usesOnly("replication.relay", "duty", "message", "state", "copy");
    usesOnly("replication.relay", "pull", "message", "state", "copy", "duty");
  }

  @Test
  void theEndsOfSlicesShareOnlyTheirMessages() {
    usesOnly("slices", "message");
    usesOnly("slices", "serve", "message");
    usesOnly("slices", "consume", "message");
  }

  @Test
  void thePortsPartsKnowNothingOfItsConnections() {
    usesOnly("edge.port", "wire");
    usesOnly("edge.port", "protocol", "wire");
    usesOnly("edge.port", "limits", "wire", "protocol");
    usesOnly("edge.port", "publishing", "wire", "protocol", "limits");
  }

  /** Of all that is in {@code area}, one part may use itself and the {@code others} named. */
  private static void usesOnly(String area, String part, String... others) {
    String prefix = "lantern." + area + ".";
    var allowed = Stream.concat(Stream.of(part), Stream.of(others)).map(name -> prefix + name);
    noClasses()
        .that()
        .resideInAPackage(prefix + part)
        .should()
        .dependOnClassesThat(
            resideInAPackage(prefix + ".")
                .and(resideOutsideOfPackages(allowed.toArray(String[]::new))))
        .check(SOURCE);
  }

  @Test
  void noPackagesUseEachOther() {
    slices().matching("lantern.(**)").should().beFreeOfCycles().check(SOURCE);
  }
}

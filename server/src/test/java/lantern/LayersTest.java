package lantern;

import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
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
  void noPackagesUseEachOther() {
    slices().matching("lantern.(**)").should().beFreeOfCycles().check(SOURCE);
  }
}

package lantern.base.log;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

class OneWriterTest {
  @Test
  void onlyTheLaneChangesItsLog() {
    noClasses()
        .that()
        .doNotBelongToAnyOf(Lane.class)
        .should()
        .callMethodWhere(describe("it changes a lane's log", OneWriterTest::changesALog))
        .check(
            new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("lantern"));
  }

  private static boolean changesALog(JavaMethodCall call) {
    return call.getTargetOwner().isEquivalentTo(LaneLog.class)
        && call.getTarget().getRawReturnType().isEquivalentTo(void.class);
  }
}

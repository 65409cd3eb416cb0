package lantern.sim;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class MutantsTest {
  /** Running them takes minutes, but one that a change has outdated shows at once. */
  @Test
  void eachStillFitsTheCodeAndNamesATestThatExists() throws IOException, ClassNotFoundException {
    for (var mutant : Mutant.all(Path.of("."))) {
      assertNotEquals(Files.readString(mutant.file()), mutant.brokenSource(), mutant.rule());
      if (mutant.scenario().isEmpty()) continue;
      var tests = Mutants.Scenarios.named(mutant.scenario());
      assertFalse(tests.isEmpty(), mutant.scenario() + " is missing, or marked as failing");
    }
  }
}
